package export

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/schema"
)

// Worker is a process at idle priority that runs a [JobServer].
type Worker interface {
	// Spell returns a context that lasts while the worker is fit for work. It may have ended already.
	Spell() context.Context
	// Dial starts a job. The worker gets a copy of socket, unless that is nil.
	Dial(socket syscall.RawConn) (io.ReadWriteCloser, error)
}

// Checkpoints are copies of the node's store that another process can read.
type Checkpoints interface {
	// UseCheckpoint calls read with a checkpoint of the replica that holds key. If read fails with
	// ErrNotHere, it tries a newer one. It fails with ErrNotHere if the node itself lacks the instant.
	UseCheckpoint(ctx context.Context, ts base.Timestamp, key base.Key, read func(Checkpoint) error) error
}

const (
	// A send job is so much time's worth of the governor's share. Its bytes leave in one burst,
	// so on a network that is the limit, it comes down to one slice.
	jobTime     = time.Millisecond
	maxJobBytes = 4 << 20
)

var noSpell = func() context.Context {
	ctx, end := context.WithCancel(context.Background())
	end()
	return ctx
}()

// workerSpell returns a context that lasts while work should go to the worker.
// With no live traffic to protect, the node is quicker by itself.
func (s *Service) workerSpell() context.Context {
	if s.worker == nil || s.pacer.governor.Share() < 0 {
		return noSpell
	}
	return s.worker.Spell()
}

func (s *Service) delegates() bool { return s.workerSpell().Err() == nil }

// renderInWorker is [Service.render], if the worker can do it. Otherwise b is as it was.
func (s *Service) renderInWorker(ctx context.Context, table *schema.Table, req request, b *buffer) (res result, done bool) {
	spell := s.workerSpell()
	if spell.Err() != nil {
		return result{}, false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(spell, cancel)()

	kept := len(b.frames)
	err := s.checkpoints.UseCheckpoint(ctx, req.TS, req.Span.Start, func(from Checkpoint) (err error) {
		if err := s.workerScans.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.workerScans.Release(1)
		conn, err := s.worker.Dial(nil)
		if err != nil {
			return err
		}
		err = ask(ctx, conn, &job{Render: &renderJob{from, table.Definition(), req}}, func() (err error) {
			res, err = readAnswer(conn, req, b)
			return err
		})
		switch {
		case err != nil:
			return err
		case res.NotHere:
			return ErrNotHere
		case res.Failure != "":
			s.log.Warn("the worker could not render a piece", "error", res.Failure)
			return errors.New(res.Failure)
		}
		return errors.Join(s.paceIdle(ctx, surveying, res.Surveyed), s.paceIdle(ctx, rendering, res.Tally.Size.Bytes))
	})
	if err != nil {
		s.log.Debug("rendering a piece without the worker", "error", err)
		b.frames = b.frames[:kept]
		return result{}, false
	}
	s.metrics.workerJobs.Inc()
	return res, true
}

// ask sends a job, lets read take the answer, and closes conn.
func ask(ctx context.Context, conn io.ReadWriteCloser, j *job, read func() error) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := writeMessage(conn, j); err != nil {
		return err
	}
	return read()
}

// delegate has the worker send some of a cached piece. If it cannot, the reader takes the piece over.
func (d *download) delegate(ctx context.Context, piece *fetch) error {
	s, r := d.file.service, d.reader
	if !s.delegates() {
		r.takeOver(ctx)
		return nil
	}
	j := &sendJob{
		Party: string(partyOf(ctx)), Path: piece.entry.file.path, Layout: piece.entry.layout,
		From: progress{Offset: r.offset, At: piece.at, Skip: piece.skip}, End: min(r.end, piece.end.Load()), Compress: d.compress,
	}
	j.Budget = min(max(int64(s.pacer.governor.Share()*float64(jobTime)/nanosPerByte[toClient]), sendBytes), maxJobBytes)
	left := j.End - r.offset
	if d.compress {
		left = min(left, piece.entry.len()-piece.skip)
	}
	if err := s.charge(ctx, toClient, min(j.Budget, left)); err != nil {
		return err
	}

	res := sendResult{Reached: j.From}
	err := d.write(ctx, func() error {
		return d.lender.Lend(func(socket syscall.RawConn, chunked bool) (int64, error) {
			j.Chunked = chunked
			conn, err := s.worker.Dial(socket)
			if err != nil {
				res.Failure = err.Error()
				return 0, nil //nolint:nilerr // nothing was sent, so the node can carry on
			}
			// If the answer is lost, nobody knows what the client has had.
			if err = ask(ctx, conn, &job{Send: j}, func() error { return readMessage(conn, &res) }); err == nil && res.Torn {
				err = errors.New(res.Failure)
			}
			return res.Wire, err
		})
	})
	if err != nil {
		return err
	}
	s.count(toClient, res.Wire)
	s.metrics.workerJobs.Inc()
	if r.sentFromCache(piece, res.Reached); res.Failure != "" {
		s.log.Debug("the worker could not send a piece", "error", res.Failure)
		r.takeOver(ctx)
	}
	return s.paceIdle(ctx, unpacking, res.Unpacked)
}

package export

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/governor"
	"github.com/quarrytide/tidemark/internal/idle"
	"github.com/quarrytide/tidemark/internal/schema"
)

// Worker is a process at idle priority that runs a [JobServer].
type Worker interface {
	// Spell returns a context that lasts while the worker is fit for work. It may have ended already.
	Spell() context.Context
	// Dial starts a job. The worker is lent socket, unless that is nil.
	Dial(socket syscall.Conn) (idle.Job, error)
}

// Checkpoints are copies of the node's store that another process can read.
type Checkpoints interface {
	// UseCheckpoint calls read with a checkpoint of the replica that holds key. If read fails with
	// ErrNotHere, it tries a newer one. It fails with ErrNotHere if the node itself lacks the instant.
	UseCheckpoint(ctx context.Context, ts base.Timestamp, key base.Key, read func(Checkpoint) error) error
}

const (
	// A send job is so much time's worth of the governor's share. The worker spreads it over
	// that time, so the network sees no burst. Shorter jobs would cost the node as much as sending.
	jobTime     = 10 * time.Millisecond
	maxJobBytes = 4 << 20
	// maxSendJobs bounds the worker's memory and descriptors. The node itself sends to any further clients.
	maxSendJobs = 128
)

// workerSpell returns a context that lasts while work should go to the worker.
// The node is quicker by itself, and on a busy machine gentler too.
func (s *Service) workerSpell() context.Context {
	if s.worker == nil || s.pacer.governor.Share() < 0 || !s.alwaysWorker && !s.pacer.governor.Delicate() {
		return idle.NoSpell()
	}
	return s.worker.Spell()
}

// delegates reports whether the worker should do the sending. Its writes are too large for a narrow link.
func (s *Service) delegates() bool {
	return s.workerSpell().Err() == nil && (s.alwaysWorker || s.writeBytes() == sendBytes)
}

// renderInWorker is [Service.render], for as long as a spell lasts. After an error b is as it was.
func (s *Service) renderInWorker(ctx, spell context.Context, table *schema.Table, req request, b *buffer) (res result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(spell, cancel)()

	rewind := b.mark()
	err = s.checkpoints.UseCheckpoint(ctx, req.TS, req.From, func(from Checkpoint) (err error) {
		if err := s.workerScans.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.workerScans.Release(1)
		conn, err := s.worker.Dial(nil)
		if err != nil {
			return err
		}
		err = ask(ctx, conn, &job{Render: &renderJob{from, table.Definition(), req}}, func() (err error) {
			if err := writeIndex(conn, req); err != nil {
				return err
			}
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
		return errors.Join(s.paceIdle(ctx, surveying, res.Surveyed), s.paceIdle(ctx, rendering, res.Holds.Shape.Total))
	})
	if err != nil {
		rewind()
		return result{}, err
	}
	s.metrics.workerJobs.Inc()
	return res, nil
}

// ask sends a job, lets finish do the rest of the exchange, and closes conn.
func ask(ctx context.Context, conn io.ReadWriteCloser, j *job, finish func() error) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := writeMessage(conn, j); err != nil {
		return err
	}
	return finish()
}

// delegate has the worker send some of a cached piece. If it cannot, the reader takes the piece over.
func (d *download) delegate(ctx context.Context, piece *fetch) error {
	s, r := d.file.service, d.reader
	j := &sendJob{
		Party: string(partyOf(ctx)), Path: piece.entry.file.path, Layout: piece.entry.layout,
		From: progress{Offset: r.offset, At: piece.at, Skip: piece.skip}, End: min(r.end, piece.end.Load()), Compress: d.compress,
	}
	j.Budget, j.Spread = s.sendBudget()
	left := j.End - r.offset
	if d.compress {
		left = min(left, piece.entry.layout.Len()-piece.skip)
	}
	if err := s.charge(ctx, toClient, min(j.Budget, left)); err != nil {
		return err
	}
	if !s.delegates() {
		r.takeOver(ctx)
		return nil
	}
	res, err := d.lend(ctx, j)
	if err != nil {
		return err
	}
	s.count(toClient, res.Wire)
	if r.sentFromCache(piece, res.Reached); res.Failure == "" {
		s.metrics.workerJobs.Inc()
	} else {
		s.fellBack("sending", errors.New(res.Failure))
		r.takeOver(ctx)
	}
	return s.paceIdle(ctx, unpacking, res.Unpacked)
}

// sendBudget returns how many bytes a send job may have, and over how long.
func (s *Service) sendBudget() (budget int64, spread time.Duration) {
	perJobTime := s.pacer.governor.Share() * float64(jobTime) / float64(governor.SendCost)
	budget = min(max(int64(perJobTime), sendBytes), maxJobBytes)
	return budget, time.Duration(float64(jobTime) * float64(budget) / max(perJobTime, sendBytes))
}

// onSocket is [Lender.Lend], if the export is still active.
func (d *download) onSocket(ctx context.Context, write func(socket Socket, chunked bool) (int64, error)) (err error) {
	if d.begun {
		_, _, err = d.file.service.active(d.file.export.ID)
	} else {
		err = d.write(ctx, d.client, nil)
	}
	if err != nil {
		return err
	}
	return d.lender.Lend(write)
}

// lend runs a job on the client's socket. What the client has no room for, the node writes afterwards.
// So a stalled client holds nothing in the worker, and a stalled worker is never taken for an idle client.
func (d *download) lend(ctx context.Context, j *sendJob) (res sendResult, err error) {
	s := d.file.service
	err = d.onSocket(ctx, func(socket Socket, chunked bool) (_ int64, err error) {
		j.Chunked = chunked
		if res, err = s.sendInWorker(ctx, j, socket); err == nil && res.Rest != nil {
			err = d.write(ctx, socket, res.Rest)
		} else if res.Reached.Offset > j.From.Offset {
			d.watch.served()
		}
		return res.Wire, err
	})
	return res, err
}

// sendInWorker fails only if the download cannot go on, as when nobody knows what the client has had.
func (s *Service) sendInWorker(ctx context.Context, j *sendJob, socket Socket) (res sendResult, err error) {
	if !s.workerSends.TryAcquire(1) {
		return sendResult{Reached: j.From, Failure: "the worker has too many clients"}, nil
	}
	defer s.workerSends.Release(1)
	conn, err := s.worker.Dial(socket)
	if err != nil {
		return sendResult{Reached: j.From, Failure: err.Error()}, nil //nolint:nilerr // nothing was sent
	}
	if err = ask(ctx, conn, &job{Send: j}, func() error { return readMessage(conn, &res) }); err == nil {
		if res.Torn {
			err = errors.New(res.Failure)
		}
		return res, err
	}
	sent, recalled := conn.Recalled()
	if !recalled || ctx.Err() != nil {
		return res, err
	}
	if res = (sendResult{Reached: progress{Offset: j.From.Offset + sent}}); res.Reached.Offset < j.End {
		res.Failure = "the worker is starved or dead"
	}
	if !j.Compress {
		res.Wire = sent
	}
	return res, nil
}

// fellBack notes work that was meant for the worker. No client would notice if that were all of it.
func (s *Service) fellBack(work string, cause error) {
	s.metrics.fallbacks.Inc()
	s.log.Debug(work+" a piece without the worker", "error", cause)
}

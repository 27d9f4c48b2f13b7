package export

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/idle"
	"github.com/quarrytide/tidemark/internal/patch"
)

// A client that takes patches is sent a piece's frames as they lie in the cache, headers and all. So the kernel
// sends them from its own memory, and neither the node nor the worker reads them. Two things stand in for the check
// that reading would make: the frames have been written or checked lately, and such a client checks each piece itself.
// If that fails it asks again without patches, and then the frames are read.

const (
	// gatherBytes is the length below which copying a stretch is cheaper than a packet of its own.
	gatherBytes = 32 << 10
	// The worker cuts a job's budget into about so many writes.
	writesPerJob = 8
)

// verbatim is a cached piece with its file open, so that it outlasts its place in the cache.
type verbatim struct {
	obtained
	file *os.File
}

// sendVerbatim sends a piece whose text is so many bytes long.
func (d *download) sendVerbatim(ctx context.Context, piece *verbatim, textBytes int64) error {
	total := piece.entry.layout.Len()
	err := d.onSocket(ctx, func(socket Socket, _ bool) (sent int64, err error) {
		// The node writes what the worker leaves of a job, so it is the node that waits for a slow client.
		for paid := int64(0); sent < total && err == nil; {
			var n int64
			if sent < paid {
				err = d.onClientTime(ctx, func() (err error) {
					n, err = copyLayout(socket, piece.file, piece.entry.layout, sent, min(sent+sendBytes, paid))
					return err
				})
			} else {
				n, paid, err = d.payAndDelegate(ctx, socket, piece.entry, sent)
			}
			d.file.service.count(toClient, n)
			d.countSent(textBytes*(sent+n)/total - textBytes*sent/total)
			sent += n
		}
		return sent, err
	})
	if errors.Is(err, errDamaged) {
		piece.cache.dropUnreadable(ctx, piece.entry, err)
	}
	return err
}

// payAndDelegate waits for leave to send some of e's frames from an offset, and returns where those end.
// If it can, it has the worker send them, and returns how many that has sent.
func (d *download) payAndDelegate(ctx context.Context, socket Socket, e *entry, from int64) (sent, end int64, err error) {
	s := d.file.service
	j := &sendJob{Party: string(partyOf(ctx)), Path: e.file.path, Layout: e.layout, From: progress{Offset: from}, Budget: int64(s.writeBytes()), Verbatim: true}
	delegating := s.delegates()
	if delegating {
		j.Budget, j.Spread = s.sendBudget()
	}
	j.End = min(from+j.Budget, e.layout.Len())
	if err := s.charge(ctx, toClient, j.End-from); err != nil || !delegating || !s.delegates() {
		return 0, j.End, err
	}
	if _, _, err := s.active(d.file.export.ID); err != nil {
		return 0, j.End, err
	}
	res, err := s.sendInWorker(ctx, j, socket)
	switch {
	case err != nil:
	case res.Failure != "":
		s.fellBack("sending", errors.New(res.Failure))
	default:
		s.metrics.workerJobs.Inc()
	}
	if res.Wire > 0 {
		d.watch.served()
	}
	return res.Wire, j.End, err
}

// sendVerbatim is [JobServer.send] for a verbatim job. It stops early if the client is slow.
func (w *JobServer) sendVerbatim(j *sendJob, file *os.File, loan *idle.Loan, res *sendResult) error {
	lane, step := w.laneOf(j), min(max(j.Budget/writesPerJob, sendBytes), 2*sendBytes)
	for began := time.Now(); res.Reached.Offset < j.End; {
		j.keepPace(began, res.Wire)
		lane.Lock() // so only one of a party's jobs waits for the CPU
		w.yield()
		lane.Unlock()
		if !loan.Take() {
			return errors.New("the node has taken the socket back")
		}
		n, err := copyLayout(loan.Socket, file, j.Layout, res.Reached.Offset, min(res.Reached.Offset+step, j.End))
		res.Reached.Offset, res.Wire = res.Reached.Offset+n, res.Wire+n
		if slow := errors.Is(err, os.ErrDeadlineExceeded); err != nil && !slow && !errors.Is(err, errDamaged) {
			res.Torn = true
			return err
		} else if loan.Put(res.Wire); slow {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// copyLayout writes the bytes of a layout from start up to end. It moves the file's position.
// The count is right even if it fails, and the error is errDamaged if the file lacks some of them.
func copyLayout(to io.Writer, file *os.File, layout patch.Layout, start, end int64) (sent int64, err error) {
	window := spareWindows.Get().(*[windowBytes]byte)
	defer spareWindows.Put(window)
	gathered := window[:0]
	flush := func() error {
		if len(gathered) == 0 {
			return nil
		}
		n, err := to.Write(gathered)
		sent, gathered = sent+int64(n), gathered[:0]
		return err
	}
	for _, s := range layout.Cut(start, end) {
		if s.Len() >= gatherBytes || len(gathered)+gatherBytes > cap(gathered) {
			if err := flush(); err != nil {
				return sent, err
			}
		}
		if s.Len() >= gatherBytes {
			n, err := copyStretch(to, file, s)
			if sent += n; err != nil {
				return sent, err
			}
			continue
		}
		room := gathered[len(gathered):][:s.Len()]
		if _, err := file.ReadAt(room, s.Start); err != nil {
			return sent, errors.Join(errDamaged, err)
		}
		gathered = gathered[:len(gathered)+len(room)]
	}
	err = flush()
	return sent, err
}

// copyStretch uses sendfile if to is a TCP connection.
func copyStretch(to io.Writer, file *os.File, s patch.Stretch) (int64, error) {
	if _, err := file.Seek(s.Start, io.SeekStart); err != nil {
		return 0, errors.Join(errDamaged, err)
	}
	n, err := io.CopyN(to, file, s.Len())
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = errors.Join(errDamaged, err)
	}
	return n, err
}

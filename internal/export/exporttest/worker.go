package exporttest

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/governor"
	"github.com/quarrytide/tidemark/internal/iofunc"
)

// Worker is a node's [export.Worker], run in goroutines. It is also the governor, with a fixed share.
type Worker struct {
	Jobs atomic.Int64
	// Flaky makes it unfit for work, or unable to take a job, now and then.
	Flaky atomic.Bool
	// Dying makes it write half of a job's first slice to the client, and go without an answer.
	Dying atomic.Bool

	server *export.JobServer
	share  float64

	mu     sync.Mutex
	random *rand.Rand
}

func newWorker(n *Node, share float64) *Worker {
	scan := func(_ export.Checkpoint, ts base.Timestamp, span base.Span, read func(export.Rows) error) error {
		return n.Scan(ts, span, read)
	}
	return &Worker{share: share, server: must(export.NewJobServer(scan, func() {})), random: rand.New(rand.NewPCG(3, 4))}
}

// Wait implements [export.Governor].
func (*Worker) Wait(context.Context, governor.Party, time.Duration) error { return nil }

// WaitToSend implements [export.Governor].
func (*Worker) WaitToSend(context.Context, governor.Party, time.Duration) error { return nil }

// Share implements [export.Governor].
func (w *Worker) Share() float64 { return w.share }

// UseCheckpoint implements [export.Checkpoints].
func (*Worker) UseCheckpoint(_ context.Context, _ base.Timestamp, _ base.Key, read func(export.Checkpoint) error) error {
	return read(export.Checkpoint{})
}

func (w *Worker) falters() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Flaky.Load() && w.random.IntN(8) == 0
}

// Spell implements [export.Worker].
func (w *Worker) Spell() context.Context {
	if !w.falters() {
		return context.Background()
	}
	ctx, end := context.WithCancel(context.Background())
	end()
	return ctx
}

// Dial implements [export.Worker].
func (w *Worker) Dial(socket syscall.RawConn) (io.ReadWriteCloser, error) {
	if w.falters() {
		return nil, errors.New("the worker is starting")
	}
	w.Jobs.Add(1)
	ours, theirs := net.Pipe()
	client := iofunc.Writer(func(p []byte) (int, error) {
		if w.Dying.Load() {
			return 0, errors.Join(writeAll(socket, p[:len(p)/2]), theirs.Close(), io.ErrClosedPipe)
		}
		return len(p), writeAll(socket, p)
	})
	go func() {
		defer theirs.Close()
		w.server.Serve(theirs, client)
	}()
	return ours, nil
}

func writeAll(socket syscall.RawConn, p []byte) (err error) {
	closed := socket.Write(func(fd uintptr) (done bool) {
		for len(p) > 0 && err == nil {
			var n int
			if n, err = syscall.Write(int(fd), p); errors.Is(err, syscall.EAGAIN) {
				err = nil
				return false
			}
			p = p[max(n, 0):]
		}
		return true
	})
	return errors.Join(closed, err)
}

package exporttest

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/governor"
	"github.com/quarrytide/tidemark/internal/idle"
	"github.com/quarrytide/tidemark/internal/must"
)

// Worker is a node's [export.Worker], run in goroutines. It is also the governor, with a fixed share.
type Worker struct {
	Jobs atomic.Int64
	// Sends counts the times that leave was asked to send.
	Sends atomic.Int64
	// NarrowLink has the governor ask for small writes.
	NarrowLink atomic.Bool
	// Slow has the governor say that the disk is slow, and DiskBytes counts the leave that was then asked for it.
	Slow      atomic.Bool
	DiskBytes atomic.Int64
	// Flaky makes it unfit for work, unable to take a job, or lose one between two writes, now and then.
	Flaky atomic.Bool
	// Dying makes it write half of a job's first slice to the client, and go without an answer.
	Dying atomic.Bool
	// Frozen keeps it from starting on its jobs while it is locked.
	Frozen sync.RWMutex
	// Open counts the jobs that it has not finished.
	Open atomic.Int64

	server *export.JobServer
	share  float64

	mu     sync.Mutex
	random *rand.Rand
}

// NewWorker returns a worker that reads a node's rows without a checkpoint.
func NewWorker(n export.Source, share float64) *Worker {
	scan := func(_ export.Checkpoint, ts base.Timestamp, span base.Span, read func(export.Rows) error) error {
		return n.Scan(ts, span, read)
	}
	return &Worker{share: share, server: must.Get(export.NewJobServer(scan, func() {})), random: rand.New(rand.NewPCG(3, 4))}
}

// Wait implements [export.Governor].
func (*Worker) Wait(context.Context, governor.Party, time.Duration) error { return nil }

// WaitToSend implements [export.Governor].
func (w *Worker) WaitToSend(context.Context, governor.Party, int64) error {
	w.Sends.Add(1)
	return nil
}

// Share implements [export.Governor].
func (w *Worker) Share() float64 { return w.share }

// Delicate implements [export.Governor].
func (*Worker) Delicate() bool { return true }

// WriteBytes implements [export.Governor].
func (w *Worker) WriteBytes() int {
	if w.NarrowLink.Load() {
		return 8 << 10
	}
	return math.MaxInt
}

// SlowDisk implements [export.Governor].
func (w *Worker) SlowDisk() bool { return w.Slow.Load() }

// WaitForDisk implements [export.Governor].
func (w *Worker) WaitForDisk(_ context.Context, bytes int64) error {
	w.DiskBytes.Add(bytes)
	return nil
}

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
	return idle.NoSpell()
}

// Dial implements [export.Worker].
func (w *Worker) Dial(socket syscall.Conn) (idle.Job, error) {
	if w.falters() {
		return nil, errors.New("the worker is starting")
	}
	ours, theirs := net.Pipe()
	j := &job{Conn: ours, worker: w}
	var loan *idle.Loan
	if socket != nil {
		file := must.Get(socket.(*net.TCPConn).File())
		defer file.Close()
		if loan = (&idle.Loan{Socket: must.Get(net.FileConn(file)), Baton: j}); w.Dying.Load() {
			loan.Socket = dying{loan.Socket, theirs}
		}
	}
	w.Jobs.Add(1)
	w.Open.Add(1)
	go func() {
		defer w.Open.Add(-1)
		defer theirs.Close()
		if loan != nil {
			defer loan.Socket.Close()
		}
		w.Frozen.RLock()
		w.Frozen.RUnlock() //nolint:staticcheck // it only waits
		w.server.Serve(theirs, loan)
	}()
	return j, nil
}

// job is both an [idle.Job] and its baton.
type job struct {
	net.Conn
	worker *Worker

	mu             sync.Mutex
	mark           int64
	held, recalled bool
}

func (j *job) Take() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.held = !j.recalled
	return j.held
}

func (j *job) Put(mark int64) {
	j.mu.Lock()
	j.mark, j.held = mark, false
	j.mu.Unlock()
	if j.worker.falters() {
		_ = j.Close()
	}
}

func (j *job) Close() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.recalled = !j.held
	return j.Conn.Close()
}

func (j *job) Recalled() (mark int64, ok bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.mark, j.recalled
}

type dying struct {
	net.Conn
	job io.Closer
}

func (d dying) Write(p []byte) (int, error) {
	n, err := d.Conn.Write(p[:len(p)/2])
	return n, errors.Join(err, d.job.Close(), io.ErrClosedPipe)
}

package localcluster

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

const (
	// maxParcels bounds what is under way on all connections, and windowBytes what is on one, in one direction.
	maxParcels, windowBytes = 1 << 16, 4 << 20
	// leeway is how early a packet may be delivered, so that one wake-up serves several.
	leeway = 100 * time.Microsecond
)

// delayLine holds up the bytes of many connections for one fixed time. They fall due in the order
// in which they came, so one queue and one exact timer serve them all.
type delayLine struct {
	delay   time.Duration
	packets chan packet

	mu    sync.Mutex
	taken latency.Histogram
}

// packet is what one read took from a connection.
type packet struct {
	data []byte
	sent time.Time
	to   *delayedWriter
}

func newDelayLine(delay time.Duration) *delayLine {
	return &delayLine{delay: delay, packets: make(chan packet, maxParcels)}
}

// run hands each packet to its connection when it is due. It never waits for a connection.
func (l *delayLine) run(ctx context.Context) {
	alarm, _ := wait.NewAlarm() // without an exact timer it is late, which the measured delay shows
	defer alarm.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case p := <-l.packets:
			if left := l.delay - time.Since(p.sent); left > leeway {
				alarm.Sleep(left)
			}
			p.to.arrive(p)
		}
	}
}

// delayedWriter is one direction of a connection.
type delayedWriter struct {
	ctx    context.Context
	line   *delayLine
	window *semaphore.Weighted
	wake   chan struct{}

	mu      sync.Mutex
	arrived []packet
}

func (l *delayLine) writer(ctx context.Context) *delayedWriter {
	return &delayedWriter{ctx: ctx, line: l, window: semaphore.NewWeighted(windowBytes), wake: make(chan struct{}, 1)}
}

// Write takes at most windowBytes, and waits only while that much is under way.
func (w *delayedWriter) Write(p []byte) (int, error) {
	if err := w.window.Acquire(w.ctx, int64(len(p))); err != nil || len(p) == 0 {
		return 0, err
	}
	select {
	case w.line.packets <- packet{bytes.Clone(p), time.Now(), w}:
		return len(p), nil
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}

// drain returns once all that was written has been delivered, or never will be.
func (w *delayedWriter) drain() { _ = w.window.Acquire(w.ctx, windowBytes) }

func (w *delayedWriter) arrive(p packet) {
	w.mu.Lock()
	w.arrived = append(w.arrived, p)
	w.mu.Unlock()
	wait.Signal(w.wake)
}

// deliver writes what arrives to dst, until that fails or the context ends.
func (w *delayedWriter) deliver(dst io.Writer) {
	var batch []packet
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-w.wake:
		}
		clear(batch)
		w.mu.Lock()
		batch, w.arrived = w.arrived, batch[:0]
		w.mu.Unlock()

		for _, p := range batch {
			w.line.mu.Lock()
			w.line.taken.Add(time.Since(p.sent))
			w.line.mu.Unlock()
			if _, err := dst.Write(p.data); err != nil {
				return
			}
			w.window.Release(int64(len(p.data)))
		}
	}
}

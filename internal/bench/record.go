package bench

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// The fields of the types in this file are exported for encoding/gob. Their times count from
// the start of the load on the worker that recorded them, and are comparable only within it.

// change is what a write does to its row. Within one timestamp, changes apply in this order.
type change uint8

const (
	put    change = iota // Value is the new revision
	add                  // Value is added to the balance
	remove               // there is no Value
)

// write is one operation of an acknowledged transaction.
type write struct {
	ID     int64
	Value  int64
	TS     base.Timestamp // 0 for what an earlier run left in the table
	Acked  time.Duration
	Worker uint16
	Change change
}

// read is one answered point read.
type read struct {
	ID      int64
	Hash    uint64 // of the row's JSON
	Version base.Timestamp
	Sent    time.Duration
	Worker  uint16
	Found   bool
}

// chunks is a long list that grows without being copied, which would stall the load.
type chunks[T any] [][]T

func (c *chunks[T]) append(v T) {
	const chunkLen = 1 << 14
	if len(*c) == 0 || len((*c)[len(*c)-1]) >= chunkLen {
		*c = append(*c, make([]T, 0, chunkLen))
	}
	last := &(*c)[len(*c)-1]
	*last = append(*last, v)
}

// window is what happened to the requests that were due in one window of time.
type window struct {
	Latency     [streams]histogram
	ExportBytes int64
}

// record is everything that a worker saw.
type record struct {
	Writes   chunks[write]
	Reads    chunks[read]
	Windows  []*window
	Copies   []Copy
	Lateness histogram        // of the load generator itself
	Errors   map[string]int64 // how many requests failed, by cause

	Unsettled  int64 // transactions whose outcome was never learnt
	Misordered int64 // transactions whose timestamp is not above all acknowledged before they were sent
}

func (r *record) window(i int) *window {
	for len(r.Windows) <= i {
		r.Windows = append(r.Windows, new(window))
	}
	return r.Windows[i]
}

func (r *record) countError(cause string, n int64) {
	if r.Errors == nil {
		r.Errors = map[string]int64{}
	}
	r.Errors[cause] += n
}

func (r *record) merge(o *record) {
	r.Writes = append(r.Writes, o.Writes...)
	r.Reads = append(r.Reads, o.Reads...)
	r.Copies = append(r.Copies, o.Copies...)
	for i, theirs := range o.Windows {
		ours := r.window(i)
		ours.ExportBytes += theirs.ExportBytes
		for s := range ours.Latency {
			ours.Latency[s].merge(&theirs.Latency[s])
		}
	}
	r.Lateness.merge(&o.Lateness)
	for cause, n := range o.Errors {
		r.countError(cause, n)
	}
	r.Unsettled += o.Unsettled
	r.Misordered += o.Misordered
}

// recorder fills in a record from many goroutines.
type recorder struct {
	start  time.Time // of the load
	length time.Duration
	newest atomic.Uint64 // the highest timestamp acknowledged so far

	mu sync.Mutex
	record
}

func (r *recorder) now() time.Duration { return time.Since(r.start) }

func (r *recorder) windowAt(t time.Duration) *window { return r.window(int(t / r.length)) }

func (r *recorder) newestAcked() base.Timestamp { return base.Timestamp(r.newest.Load()) }

// update calls f with the lock held.
func (r *recorder) update(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// committed records a transaction that was sent when floor was the newest acknowledged.
func (r *recorder) committed(writes []write, ts, floor base.Timestamp) {
	acked := r.now()
	r.update(func() {
		for _, w := range writes {
			w.TS, w.Acked = ts, acked
			r.Writes.append(w)
		}
		r.newest.Store(max(r.newest.Load(), uint64(ts)))
		if ts <= floor {
			r.Misordered++
		}
	})
}

// succeeded records the latency of a request that has just been answered.
func (r *recorder) succeeded(s stream, due time.Duration) {
	latency := r.now() - due
	r.update(func() { r.windowAt(due).Latency[s].add(latency) })
}

func (r *recorder) failed(s stream, due time.Duration, cause string) {
	r.update(func() {
		r.windowAt(due).Latency[s].fail()
		r.countError(s.String()+": "+cause, 1)
	})
}

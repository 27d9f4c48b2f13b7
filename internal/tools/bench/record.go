package bench

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/latency"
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
	Table  uint8
	Change change
}

// read is one answered point read.
type read struct {
	ID      int64
	Hash    uint64 // of the row's JSON
	Version base.Timestamp
	Sent    time.Duration
	Worker  uint16
	Table   uint8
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

// delivery is what the partners received in one window of time.
type delivery struct {
	ExportBytes int64 // uncompressed
	WireBytes   int64
}

// record is everything that a worker saw.
type record struct {
	Writes    chunks[write]
	Reads     chunks[read]
	Latency   [streams]latency.Series
	Delivered []delivery       // by window
	Readings  map[int]readings // by worker
	Copies    []Copy
	Lateness  latency.Histogram          // of the load generator itself
	Queued    [streams]latency.Histogram // from when a request was due until a sender took it
	Errors    map[string]int64           // how many requests failed, by cause

	Unsettled  int64 // transactions whose outcome was never learnt
	Misordered int64 // transactions whose timestamp is not above all acknowledged before they were sent
}

// deliver adds to a window's delivery, and returns the sum.
func (r *record) deliver(window int, d delivery) delivery {
	for len(r.Delivered) <= window {
		r.Delivered = append(r.Delivered, delivery{})
	}
	sum := &r.Delivered[window]
	sum.ExportBytes, sum.WireBytes = sum.ExportBytes+d.ExportBytes, sum.WireBytes+d.WireBytes
	return *sum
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
	for i, d := range o.Delivered {
		r.deliver(i, d)
	}
	for s := range r.Latency {
		r.Latency[s].Merge(&o.Latency[s])
		r.Queued[s].Merge(&o.Queued[s])
	}
	maps.Copy(r.Readings, o.Readings)
	r.Lateness.Merge(&o.Lateness)
	for cause, n := range o.Errors {
		r.countError(cause, n)
	}
	r.Unsettled += o.Unsettled
	r.Misordered += o.Misordered
}

// recorder fills in a record from many goroutines.
type recorder struct {
	start  time.Time // of the load
	window time.Duration
	newest atomic.Uint64 // the highest timestamp acknowledged so far

	mu sync.Mutex
	record
}

func newRecorder(window time.Duration) *recorder {
	r := &recorder{window: window, record: record{Readings: map[int]readings{}}}
	for s := range r.Latency {
		r.Latency[s] = latency.NewSeries(window)
	}
	return r
}

func (r *recorder) now() time.Duration { return time.Since(r.start) }

func (r *recorder) step() time.Duration { return r.window / latency.StepsPerWindow }

// received records bytes that a partner has just been given.
func (r *recorder) received(d delivery) {
	i := int(r.now() / r.window)
	r.update(func() { r.deliver(i, d) })
}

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
	took := r.now() - due
	r.update(func() { r.Latency[s].At(due).Add(took) })
}

func (r *recorder) failed(s stream, due time.Duration, cause string) {
	r.update(func() {
		r.Latency[s].At(due).Fail()
		r.countError(s.String()+": "+cause, 1)
	})
}

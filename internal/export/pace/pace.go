// Package pace counts the work that exports do, by kind, and holds it to the pace that the node's governor allows.
package pace

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Governor says when background work may go on.
type Governor interface {
	Wait(ctx context.Context, consumer governor.Consumer, cost time.Duration) error
	// Store is Wait for work that writes to the disk.
	Store(ctx context.Context, consumer governor.Consumer, cost time.Duration) error
	Send(ctx context.Context, consumer governor.Consumer, bytes int64, write func(from, to int64) error) error
	// Limited reports whether there is live traffic to make way for.
	Limited() bool
	// SharesCores reports whether that traffic may run on the node's cores.
	SharesCores() bool
}

// Work is something that exports spend a node's CPU, disk or network on.
type Work uint8

// The kinds of work.
const (
	Rendering  Work = iota
	Formatting      // scanning rows and making their text, which is then packed as columns
	Scanning        // rows, which another node renders
	Passing         // over rows that are later than the instant; it is charged, and not counted
	Sorting         // stored rows, which are checked against their totals first
	Packing         // them into a sorted batch; it is charged, and not counted
	Compacting      // the same as columns
	Inheriting      // rows of the standing copy; it is charged by the row, and not counted
	Filtering       // the rows of a sorted batch
	Standing        // stored rows, which are measured for the standing copy
	Measuring       // a slice's rows, as NDJSON
	Encoding        // stored rows as a part, and checking them
	Beginning       // a piece, whose calls, scan and file cost the same however small it is; it is charged by the piece, and not counted
	Comparing
	Inspecting
	Unpacking
	FromCache
	ToCache
	ToPeer
	ToClient
	workKinds
)

// nanosPerByte is about what each kind of work costs a core.
var nanosPerByte = [workKinds]float64{
	Rendering: 6, Formatting: 2.5, Scanning: 3, Passing: 1, Comparing: 2, Inspecting: 1, Unpacking: 1.5, FromCache: 0.3, ToCache: 0.7,
	Sorting: 5, Packing: 1, Filtering: 1, Measuring: 1.5, Encoding: 7, Standing: 6, Inheriting: 10, Compacting: 15, Beginning: float64(time.Millisecond),
	ToPeer: float64(governor.SendCost), ToClient: float64(governor.SendCost),
}

// batchBytes is the amount of cache traffic that takes about as long as rendering a block.
const batchBytes = 256 << 10

// Pacer counts each kind of work, and asks the governor for room to do it.
type Pacer struct {
	governor Governor
	counters [workKinds]prometheus.Counter
	batches  [workKinds]atomic.Int64 // bytes that have not been paced yet
	wire     atomic.Int64            // bytes sent to clients
	tasks    sync.Map                // has each *task that is followed

	mu       sync.Mutex
	lastWire int64
	lastAt   time.Time
	rate     int64
}

// New returns a pacer that counts in m.
func New(g Governor, m *metrics.Set) *Pacer {
	return &Pacer{governor: g, counters: [workKinds]prometheus.Counter{
		Rendering: m.Rendered, Formatting: m.Rendered, Scanning: m.Scanned, Comparing: m.Compared, Inspecting: m.Inspected, Unpacking: m.Unpacked,
		Sorting: m.Sorted, Filtering: m.Filtered, Measuring: m.Measured, Encoding: m.Encoded, Standing: m.Standing,
		FromCache: m.CacheRead, ToCache: m.CacheWritten, ToPeer: m.ToPeers, ToClient: m.ToClients,
	}}
}

// Limited reports whether there is live traffic to make way for.
func (p *Pacer) Limited() bool { return p.governor.Limited() }

// SharesCores reports whether that traffic may run on the node's cores.
func (p *Pacer) SharesCores() bool { return p.governor.SharesCores() }

// GiveWay lets live requests run in the middle of a slice of work, which should call it every 50 to 100 µs. It costs far less than asking the governor.
func (p *Pacer) GiveWay() {
	if p.governor.SharesCores() {
		wait.GiveWay()
	}
}

type consumerKey struct{}

// WithConsumer returns a context under which the work done for a client is charged to a consumer, which may change as the work goes on.
func WithConsumer(ctx context.Context, consumer func() governor.Consumer) context.Context {
	return context.WithValue(ctx, consumerKey{}, consumer)
}

// Send divides a transfer to a client or a peer into parts, and calls write for each part once the governor allows it.
func (p *Pacer) Send(ctx context.Context, w Work, bytes int64, write func(from, to int64) error) error {
	defer Waiting(ctx)()
	return p.governor.Send(ctx, w.consumer(ctx), bytes, func(from, to int64) error {
		p.count(w, to-from)
		return write(from, to)
	})
}

// Wait accounts for one slice of work, and waits until there is room for it.
func (p *Pacer) Wait(ctx context.Context, w Work, bytes int) error {
	p.count(w, int64(bytes))
	return p.Charge(ctx, w, int64(bytes))
}

// WaitBatched is [Pacer.Wait] for work that is done for everyone, in bits that take
// far less time than waiting for a turn does. Whoever fills a batch waits for all of it.
func (p *Pacer) WaitBatched(ctx context.Context, w Work, bytes int) error {
	if p.batches[w].Add(int64(bytes)) < batchBytes {
		return context.Cause(ctx)
	}
	return p.Wait(ctx, w, int(p.batches[w].Swap(0)))
}

// Meter paces one goroutine's work on many short rows.
type Meter struct {
	pacer   *Pacer
	work    Work
	unpaced int
}

// A meter calls [Pacer.GiveWay] every meterStep bytes, and [Pacer.Wait] every meterSlice.
const meterStep, meterSlice = 16 << 10, 64 << 10

// NewMeter returns a meter for one kind of work.
func (p *Pacer) NewMeter(w Work) Meter { return Meter{pacer: p, work: w} }

// Add accounts for more work, and waits if that completes a slice.
func (m *Meter) Add(ctx context.Context, bytes int) error {
	m.unpaced += bytes
	if m.unpaced >= meterSlice {
		bytes, m.unpaced = m.unpaced, 0
		return m.pacer.Wait(ctx, m.work, bytes)
	}
	if m.unpaced%meterStep < bytes {
		m.pacer.GiveWay()
	}
	return nil
}

// Finish accounts for the rest of the work.
func (m *Meter) Finish(ctx context.Context) error { return m.pacer.WaitBatched(ctx, m.work, m.unpaced) }

// Flush counts the work in unfilled batches, and does not wait for it.
func (p *Pacer) Flush() {
	for w := range workKinds {
		if bytes := p.batches[w].Swap(0); bytes > 0 {
			p.count(w, bytes)
		}
	}
}

func (p *Pacer) count(w Work, bytes int64) {
	if p.counters[w] != nil {
		p.counters[w].Add(float64(bytes))
	}
	if w == ToClient {
		p.wire.Add(bytes)
	}
}

// Charge waits for the governor, and counts nothing. No lock may be held.
func (p *Pacer) Charge(ctx context.Context, w Work, bytes int64) error {
	if err := context.Cause(ctx); err != nil || bytes == 0 {
		return err
	}
	defer Waiting(ctx)()
	cost := time.Duration(nanosPerByte[w] * float64(bytes))
	if w == ToCache {
		return p.governor.Store(ctx, w.consumer(ctx), cost)
	}
	return p.governor.Wait(ctx, w.consumer(ctx), cost)
}

// consumer returns the consumer that the work is charged to. That is the client's, unless the work serves all clients.
func (w Work) consumer(ctx context.Context) governor.Consumer {
	if now, known := ctx.Value(consumerKey{}).(func() governor.Consumer); known {
		if consumer := now(); consumer == governor.StandIn || w == ToClient || w == Inspecting || w == Unpacking {
			return consumer
		}
	}
	return governor.Everyone
}

// WireRate returns the bytes a second that this node has lately sent to clients.
func (p *Pacer) WireRate() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if since := time.Since(p.lastAt); since >= time.Second {
		wire := p.wire.Load()
		p.rate, p.lastWire, p.lastAt = int64(float64(wire-p.lastWire)/since.Seconds()), wire, time.Now()
	}
	return p.rate
}

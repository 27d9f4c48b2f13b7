package ranges

import (
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

//msgp:vartuple Pin

// Pin is an instant that this range preserves.
//
// It is armed while its timestamp still lies ahead of the oracle, so the range has it
// before any later write exists. It is sealed once the oracle has passed it, and is
// ready when the writes that were prepared by then are all applied or aborted.
type Pin struct {
	TS      base.Timestamp
	Sealed  bool
	Barrier uint64 // the last prepare before the seal
	Ready   bool

	// Segments have the totals of the writes at or below TS.
	// They become the instant's pieces, in the store, when the pin is ready.
	Segments []Segment
	Section  base.Extent // once ready: the range's span and totals at that moment

	// Cuts has the pin's segments cut as they grow, and the range's own dated (see [Segment]) when they are cut.
	Cuts bool
	// Revision is the lowest of its segments'. The instant's own is no lower.
	Revision base.Revision
}

func (r *Range) pin(ts base.Timestamp) *Pin {
	if i := slices.IndexFunc(r.state.Pins, func(p Pin) bool { return p.TS == ts }); i >= 0 {
		return &r.state.Pins[i]
	}
	return nil
}

func (r *Range) arm(c *Command) Result {
	ts := c.Arm
	if r.pin(ts) != nil {
		return Result{}
	}
	// A delayed copy must not bring back a pin that has ended, nor arm one too late.
	if ts <= r.state.LastArmed || ts <= r.state.HighestWrite {
		return Result{Status: Refused}
	}
	r.state.LastArmed, r.state.OneShelf, r.state.CountsDropped = ts, c.OneShelf, c.CountsDropped
	r.state.Undo = r.state.Undo || c.Undo
	r.written.Begin(ts, base.Extent{Span: r.span(), Totals: sumOf(r.state.Segments)})
	r.state.Pins = append(r.state.Pins, Pin{TS: ts, Segments: slices.Clone(r.state.Segments), Cuts: c.Cuts, Revision: lowestRevision(r.state.Segments)})
	r.pinsChanged()
	return Result{}
}

func (r *Range) seal(ts base.Timestamp) {
	if p := r.pin(ts); p != nil && !p.Sealed {
		p.Sealed, p.Barrier = true, r.state.Prepares
		r.state.LastSeal = max(r.state.LastSeal, ts)
		r.readyPins()
	}
}

// sealed returns the answer to a seal, if there is one yet.
func (r *Range) sealed(ts base.Timestamp) (Result, bool) {
	switch p := r.pin(ts); {
	case p == nil:
		return Result{Status: Refused}, true
	case p.Ready:
		return Result{Section: p.Section}, true
	}
	return Result{}, false
}

// countForPins adds a write to the totals of the instants that it belongs to.
func (r *Range) countForPins(key base.Key, ts base.Timestamp, changeAt func(base.Revision) base.Totals) {
	for i := len(r.state.Pins) - 1; i >= 0 && r.state.Pins[i].TS >= ts; i-- {
		p := &r.state.Pins[i]
		if p.Ready {
			panic("a write at " + ts.String() + " came after the instant " + p.TS.String() + " was complete")
		}
		j := segmentOf(p.Segments, key)
		p.Segments[j].Totals.Add(changeAt(p.Segments[j].Revision))
		if p.Cuts && p.Segments[j].outgrows(r.state.SegmentBytes) {
			r.halvePiece(p, j)
		}
	}
}

// halvePiece cuts one of a pin's segments by the rows that the pin sees so far. A bulk load can put any number of them there before the pin is ready.
func (r *Range) halvePiece(p *Pin, i int) {
	whole, span := p.Segments[i], extentOf(p.Segments, i, r.span().End).Span
	var left base.Totals
	var at base.Key
	// Its error only says that the key has been found, or that rows are missing.
	_ = Instant{ts: p.TS, places: r.table, buckets: r.state.Buckets}.Scan(r.store, span, func(row schema.Row) error {
		if whole.isHalvedBy(left) {
			at = base.RowKey(span.Start.Table(), r.table.AppendKey(nil, row))
			return errEnough
		}
		left.Add(r.columns.At(whole.Revision).MeasureStored(row))
		return nil
	})
	// Rows are missing only in a replay, if this pin's history was deleted ahead of the saved state. The pin then ends later in the log, and nobody reads its pieces.
	if at != "" {
		p.Segments = cut(p.Segments, i, at, left, 0)
	}
}

var errEnough = errors.New("the scan has gone far enough")

// readyPins completes the sealed pins that no prepared write can join any more.
func (r *Range) readyPins() {
	for i := range r.state.Pins {
		p := &r.state.Pins[i]
		if p.Ready || !p.Sealed || r.awaitsPrepared(p) {
			continue
		}
		pieces := make([]base.Extent, len(p.Segments))
		for j := range pieces {
			pieces[j] = extentOf(p.Segments, j, r.span().End)
		}
		r.storePieces(p.TS, pieces)
		p.Section = base.Extent{Span: r.span(), Totals: sumOf(p.Segments), Revision: p.Revision}
		p.Ready, p.Segments = true, nil
		r.pinsChanged()
		// Scans read the store, not the write buffer. If every range saved itself now, live requests would feel it.
		r.saveBeforeScan = true
	}
}

func (r *Range) awaitsPrepared(p *Pin) bool {
	for _, txn := range r.prepared {
		if txn.Serial <= p.Barrier && txn.TS <= p.TS {
			return true
		}
	}
	return false
}

func (r *Range) unpin(ended []base.Timestamp) {
	r.state.Pins = slices.DeleteFunc(r.state.Pins, func(p Pin) bool {
		if !slices.Contains(ended, p.TS) {
			return false
		}
		r.dropPieces(p)
		return true
	})
	r.dropUnseenBuckets()
	r.pinsChanged()
}

package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A range that holds nothing may be frozen. It then never changes again, so any of its replicas can say what its successor must inherit.
// The successor is a new range, which has the keys of one frozen range or of several neighbours. See journal/retiring-ranges.md.

// RetiringSince is the first version at which ranges are retired.
const RetiringSince base.Version = 6

// Freeze stops a range for good, if it has no row, lock, outcome or history.
type Freeze struct {
	Range base.RangeID
	// Pins are those that the meta group had finished and still needed here, when its ceiling was Ceiling. Any other below that has ended.
	Pins    []base.Timestamp
	Ceiling base.Timestamp
}

// isEmpty reports whether the range holds nothing but outcomes, and may be retired once those have expired.
// Keys at which no row has ever been deleted are waiting for their first.
func (r *Range) isEmpty() bool {
	s := &r.state
	return !s.Spared && !s.Closed && s.HighestDelete != 0 && len(r.prepared)+len(r.decisions)+len(s.Buckets)+len(s.Owed) == 0 &&
		!slices.ContainsFunc(s.Segments, hasRows)
}

func hasRows(s Segment) bool { return s.Totals.Rows > 0 }

// outcomesUntil returns the time at which the last outcome is dropped.
func (r *Range) outcomesUntil() (until base.Time) {
	for e := range r.epochs {
		end := e + 2
		if e&lastingMark != 0 {
			end = e&^lastingMark + 2*lastingEpochs
		}
		until = max(until, base.Time(end)*base.Time(epochLength), r.state.KeepUntil)
	}
	return until
}

// epochsIn returns those of the range's epochs that have an outcome in a span.
func (r *Range) epochsIn(span base.Span) []Epoch {
	return filter(r.state.Epochs, func(e Epoch) (has bool) {
		outcomes := within(e.prefix(), span)
		r.store.Scan(outcomes.Start, outcomes.End, func(_, _ []byte) bool {
			has = true
			return false
		})
		return has
	})
}

// divideForRetiring leaves each half of a split only what keeps it from being retired.
func (r *Range) divideForRetiring(s *Split, left, right *State) {
	if s.DivideOutcomes {
		left.Epochs, right.Epochs = r.epochsIn(left.Descriptor.Span), r.epochsIn(right.Descriptor.Span)
	}
	right.Spared = right.Spared || s.OnPurpose && !slices.ContainsFunc(right.Segments, hasRows)
}

func (r *Range) freeze(f *Freeze) statemachine.Outcome {
	var ended []base.Timestamp
	for _, p := range r.state.Pins {
		if !slices.Contains(f.Pins, p.TS) {
			ended = append(ended, p.TS)
		}
	}
	if f.Range != r.state.Descriptor.ID || !r.isEmpty() || r.outcomesUntil() != 0 || len(ended) > 0 && slices.Max(ended) >= f.Ceiling {
		return r.answer(Result{Status: Refused})
	}
	r.unpin(ended)
	r.state.Descriptor.Frozen = true
	r.state.Descriptor.Generation++
	out := r.answer(Result{})
	out.Redescribed = true
	return out
}

// Remains is all that a successor inherits from frozen ranges.
type Remains struct {
	Now, Veto                   base.Time
	HighestWrite, HighestDelete base.Timestamp
	LastArmed, LastSeal         base.Timestamp
	Pins                        []PinRemains
}

// PinRemains is an instant that sees no row among the retired keys.
type PinRemains struct {
	TS       base.Timestamp
	Revision base.Revision
	// Pieces are those that start among the keys, and belong to a section with rows elsewhere. Nobody asks for the pieces of an empty section.
	Pieces []base.Extent
}

// Remains is only for a frozen range. It returns a function that completes them from a view of the store, which is as for an [Instant].
func (r *Range) Remains() func(statemachine.Scanner) Remains {
	s := r.state
	return func(view statemachine.Scanner) Remains {
		remains := Remains{s.Now, s.Veto, s.HighestWrite, s.HighestDelete, s.LastArmed, s.LastSeal, nil}
		for _, p := range s.Pins {
			pin := PinRemains{TS: p.TS, Revision: p.Revision}
			if inherited := p.Section.Span == (base.Span{}); inherited || p.Section.Totals.Rows > 0 {
				pin.Pieces = Instant{Span: s.Descriptor.Span, ts: p.TS}.Pieces(view, s.Descriptor.Span)
			}
			remains.Pins = append(remains.Pins, pin)
		}
		return remains
	}
}

// Join adds the remains of the next range. It reports false, and adds nothing, unless both have the same pins.
func (r *Remains) Join(next Remains) bool {
	if !slices.EqualFunc(r.Pins, next.Pins, func(a, b PinRemains) bool { return a.TS == b.TS }) {
		return false
	}
	r.Now, r.Veto = max(r.Now, next.Now), max(r.Veto, next.Veto)
	r.HighestWrite, r.HighestDelete = max(r.HighestWrite, next.HighestWrite), max(r.HighestDelete, next.HighestDelete)
	r.LastArmed, r.LastSeal = max(r.LastArmed, next.LastArmed), max(r.LastSeal, next.LastSeal)
	for i, p := range next.Pins {
		r.Pins[i] = PinRemains{p.TS, min(r.Pins[i].Revision, p.Revision), slices.Concat(r.Pins[i].Pieces, p.Pieces)}
	}
	return true
}

// Successor returns the state with which every replica of a successor begins, at some revision of its table, and its records in key order.
func (r *Remains) Successor(d base.Descriptor, table *schema.Table, revision base.Revision, segmentBytes int64) (state []byte, records []statemachine.Record) {
	s := State{
		Descriptor: d, Table: table.First(), Changes: table.History()[:revision], SegmentBytes: segmentBytes,
		Segments: []Segment{{Start: d.Span.Start, Revision: revision, Erased: table.LastDrop(revision), Versions: firstSum(RetiringSince)}},
		Now:      r.Now, Veto: r.Veto, HighestWrite: r.HighestWrite, HighestDelete: r.HighestDelete, LastArmed: r.LastArmed, LastSeal: r.LastSeal,
		OneShelf: true, CountsDropped: true, Undo: true,
	}
	for _, p := range r.Pins {
		s.Pins = append(s.Pins, Pin{TS: p.TS, Sealed: true, Ready: true, Cuts: true, Revision: p.Revision})
		if len(p.Pieces) > 0 {
			records = append(records, runOf(p.TS, p.Pieces))
		}
	}
	return statemachine.Encode(nil, &s), records
}

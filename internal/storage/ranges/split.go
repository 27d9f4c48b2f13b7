package ranges

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// split gives the keys from at onwards to a new range. No row or history moves, since both are
// filed by row key: only the state and the lists of pieces are divided.
func (r *Range) split(at base.Key, id base.RangeID) (Result, *statemachine.Child) {
	if at == r.span().Start {
		return Result{}, nil
	}
	if slices.ContainsFunc(r.state.Pins, func(p Pin) bool { return !p.Ready }) {
		return Result{Status: Refused}, nil
	}
	r.inheritAll() // previews do not survive the division of the locks
	r.boundaryAt(at)
	r.dividePieces(at)
	whole := r.gather()
	whole.Descriptor.Generation++
	whole.Splits++

	right := whole.part(base.Span{Start: at, End: r.span().End})
	right.Descriptor.ID = id
	right.Buckets = slices.Clone(right.Buckets)
	for i := range right.Buckets {
		right.Buckets[i].Bytes = 0
	}
	r.index(whole.part(base.Span{Start: r.span().Start, End: at}))
	r.save = true
	return Result{}, &statemachine.Child{Descriptor: right.Descriptor, State: statemachine.Encode(nil, &right)}
}

// part returns the state of some of the range's keys. span must begin at a segment.
func (s State) part(span base.Span) State {
	s.Descriptor.Span = span
	s.Segments = filter(s.Segments, func(seg Segment) bool { return span.Contains(seg.Start) })
	s.Decisions = filter(s.Decisions, func(d Decision) bool { return span.Contains(d.Anchor) })
	s.Claims = filter(s.Claims, func(c Claim) bool { return span.Contains(c.Key) })

	prepared := s.Prepared
	s.Prepared = nil
	for _, txn := range prepared {
		if part := txn.only(func(w Write) bool { return span.Contains(w.Key) }); len(part.Writes) > 0 {
			s.Prepared = append(s.Prepared, part)
		}
	}
	return s
}

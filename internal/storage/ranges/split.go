package ranges

import (
	"math/bits"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// split gives the keys from at onwards to a new range. No row or history moves, since both are
// filed by row key: only the state and the lists of pieces are divided.
func (r *Range) split(at base.Key, s *Split) (Result, *statemachine.Child) {
	if at == r.span().Start {
		return Result{}, nil
	}
	if slices.ContainsFunc(r.state.Pins, func(p Pin) bool { return !p.Ready }) || base.Founding(s.Founding) != r.state.Descriptor.Founding {
		return Result{Status: Refused}, nil
	}
	r.inheritAll() // previews do not survive the division of the locks
	r.boundaryAt(at)
	r.dividePieces(at)
	whole := r.gather()
	whole.Descriptor.Generation++

	left, right := whole.part(base.Span{Start: r.span().Start, End: at}), whole.part(base.Span{Start: at, End: r.span().End})
	right.Descriptor.ID = s.Right
	r.divideForRetiring(s, &left, &right)
	if s.DivideHistory {
		left.Buckets, right.Buckets = r.divideBuckets(&left, &right)
	} else {
		right.Buckets = slices.Clone(right.Buckets)
		for i := range right.Buckets {
			b := &right.Buckets[i]
			b.Bytes, b.Cells, b.Undone = 0, 0, 0
		}
	}
	// The left half goes on owning its shelves unless the right has a share of one.
	right.Splits++
	if !s.DivideHistory || slices.ContainsFunc(right.Buckets, func(b Bucket) bool { return whole.owns(b.Shelf) }) {
		left.Splits++
	}
	r.index(left)
	r.pruneFollowers()
	r.save = true
	return Result{}, &statemachine.Child{Descriptor: right.Descriptor, State: statemachine.Encode(nil, &right)}
}

// measuredSegments bounds, in segments, the history that a split reads to find how many bytes of it go to the right half.
const measuredSegments = 2

// divideBuckets returns the buckets in which each half has a version. Any other would cost that half a deletion for nothing.
// Where there is too much to measure, a bucket's bytes are shared out as the halves' current rows are. Those of undone versions go with the lengths of their records.
func (r *Range) divideBuckets(left, right *State) (lefts, rights []Bucket) {
	type found struct {
		left, right, unmeasured bool
		rightBytes, rightCells  int64 // of whole versions, and of the other records
	}
	buckets := r.state.Buckets
	all, halves := make([]found, len(buckets)), make([]statemachine.Interval, 0, 2*len(buckets))
	for _, b := range buckets {
		halves = append(halves, b.Within(left.Descriptor.Span), b.Within(right.Descriptor.Span))
	}
	allowance := measuredSegments * r.state.SegmentBytes
	statemachine.ScanEach(r.store, halves, func(i int, key, value []byte) bool {
		f := &all[i/2]
		if i%2 == 0 {
			f.left = true
			return false
		}
		f.right, f.unmeasured = true, allowance <= 0
		switch {
		case f.unmeasured:
		case kindOf(value) == plainRow:
			row := decodeVersion(value).Row
			bytes := r.heldBytes(buckets[i/2], row, r.columns.MeasureStored(row).In[base.NDJSON].Bytes)
			f.rightBytes, allowance = f.rightBytes+bytes, allowance-bytes
		default:
			f.rightCells, allowance = f.rightCells+int64(len(value)), allowance-int64(len(key)+len(value))
		}
		return f.left && !f.unmeasured
	})

	const parts = 1024
	rightParts := parts * (1 + sumOf(right.Segments).In[base.NDJSON].Bytes) / (2 + sumOf(r.state.Segments).In[base.NDJSON].Bytes)
	for i, b := range buckets {
		f, moved := all[i], b
		share := func(measured, total int64) int64 {
			switch {
			case f.right && !f.left:
				return total
			case f.unmeasured:
				measured = max(measured, total*rightParts/parts)
			}
			return min(measured, total)
		}
		moved.Cells = share(f.rightCells, b.Cells)
		moved.Undone = scaled(b.Undone, moved.Cells, b.Cells)
		moved.Bytes = share(f.rightBytes, b.Bytes-b.Undone) + moved.Undone
		if f.right {
			rights = append(rights, moved)
		}
		b.Bytes, b.Cells, b.Undone = b.Bytes-moved.Bytes, b.Cells-moved.Cells, b.Undone-moved.Undone
		// After an earlier estimate, it may count bytes that are another range's.
		if f.left || b.Bytes > 0 {
			lefts = append(lefts, b)
		}
	}
	return lefts, rights
}

// scaled returns n × part / whole, without overflow. part is at most whole.
func scaled(n, part, whole int64) int64 {
	high, low := bits.Mul64(uint64(n), uint64(part))
	quotient, _ := bits.Div64(high, low, uint64(max(whole, 1)))
	return int64(quotient)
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

package statemachine

import (
	"slices"
	"strings"
)

// Overlaps reports whether two intervals have a key in common, provided that neither is empty.
func (in Interval) Overlaps(other Interval) bool { return in.Start < other.End && other.Start < in.End }

// Without returns the parts of some intervals that lie in none of some others.
func Without(intervals, others []Interval) (rest []Interval) {
	others = slices.SortedFunc(slices.Values(others), byStart)
	for _, in := range intervals {
		for _, other := range others {
			if other.End <= other.Start || other.End <= in.Start || in.End <= other.Start {
				continue
			}
			if in.Start < other.Start {
				rest = append(rest, Interval{Start: in.Start, End: other.Start})
			}
			in.Start = other.End
		}
		if in.Start < in.End {
			rest = append(rest, in)
		}
	}
	return rest
}

// Union returns the keys of some intervals as the fewest intervals, in order.
func Union(intervals []Interval) (union []Interval) {
	for _, in := range slices.SortedFunc(slices.Values(intervals), byStart) {
		if last := len(union) - 1; last >= 0 && in.Start <= union[last].End {
			union[last].End = max(union[last].End, in.End)
		} else if in.Start < in.End {
			union = append(union, in)
		}
	}
	return union
}

func byStart(a, b Interval) int { return strings.Compare(a.Start, b.Start) }

package store

import (
	"math"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// deletion is an interval that has been deleted, and whose room may not have been given back.
type deletion struct {
	statemachine.Interval
	most int64 // the bytes that it can have covered; records that are written into it later are not deleted
}

// unmeasured returns deletions that are so new that whatever lies in their intervals is taken to be deleted.
func unmeasured(intervals []statemachine.Interval) []deletion {
	deleted := make([]deletion, len(intervals))
	for i, in := range intervals {
		deleted[i] = deletion{in, math.MaxInt64}
	}
	return deleted
}

// covered estimates how much of the store's files some deletions cover. Where they overlap, it counts that once. It sorts them.
func (s *Store) covered(deleted []deletion) (bytes int64) {
	slices.SortFunc(deleted, func(a, b deletion) int { return strings.Compare(a.Start, b.Start) })
	counted := ""
	for _, d := range deleted {
		d.Start = max(d.Start, counted)
		if d.Start >= d.End {
			continue
		}
		size := s.share(d.Interval)
		bytes += min(size, d.most)
		if size <= d.most { // otherwise a newer deletion inside it may cover the rest
			counted = d.End
		}
	}
	return bytes
}

// share is like [Store.estimate], which counts every block that an interval touches. For many small intervals that adds up
// to more than the store has, so their shares leave out the blocks that hold their ends, and are right on average.
// A large one keeps them, since it is better to put off the end of an instant than to end it for nothing.
func (s *Store) share(in statemachine.Interval) int64 {
	const large = 8
	touched, ends := s.estimate(in), s.estimate(statemachine.Interval{Start: in.End, End: in.End})
	if touched >= large*ends {
		return touched
	}
	return max(touched-ends, 0)
}

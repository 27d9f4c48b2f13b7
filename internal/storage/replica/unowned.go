package replica

import (
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// DeleteUnowned deletes the parts of some intervals that no replica needs, and returns the rest.
// A bad block has keys of several replicas, or of several epochs, and hides whatever lies between those too.
func (h *Host) DeleteUnowned(intervals []statemachine.Interval) (needed []statemachine.Interval) {
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	replicas := h.Replicas()
	for _, r := range replicas { // so that none saves records where it has had none
		r.mu.Lock()
		defer r.mu.Unlock()
	}
	if !slices.Equal(replicas, h.Replicas()) { // one has split meanwhile
		return intervals
	}
	owned := []statemachine.Interval{record.WholeSpace(statemachine.StateSpace), record.WholeSpace(statemachine.TombstoneSpace)}
	owned = slices.AppendSeq(owned, h.savedIntervals)
	unowned, buffer := statemachine.Without(intervals, owned), h.Store.NewBuffer()
	for _, in := range unowned {
		h.disowned.Store(true)
		buffer.DeleteRange(in.Start, in.End)
	}
	buffer.Commit()
	return statemachine.Without(intervals, unowned)
}

// savedIntervals yields the parts of the store that the saved states own, whether or not their replicas run.
func (h *Host) savedIntervals(yield func(statemachine.Interval) bool) {
	for id, rec := range h.disk().Records(0, math.MaxUint64) {
		for _, in := range h.open(id, rec).machine.Intervals() {
			if !yield(in) {
				return
			}
		}
	}
}

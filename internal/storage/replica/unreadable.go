package replica

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A lookup of a key that has no record can fail too, if a file's filter cannot rule out its bad block. No command that has been logged
// can be left out, so one such lookup that fails on every member would stop the range. A damaged leader therefore tries it first.

// cannotLookUp reports whether a command would stall the replica so.
func (r *Replica) cannotLookUp(command []byte) bool {
	h := r.host
	if !h.Damaged || h.LooksUp == nil || r.rangeID == base.MetaRange || !r.Leads() {
		return false
	}
	return slices.ContainsFunc(h.LooksUp(command), func(key string) bool { _, err := r.Get(key); return err != nil })
}

// mendSoon has a leader that could not read a key mend itself. A damaged node leads only if no sound one can, so nobody else would answer.
func (r *Replica) mendSoon(key string) {
	h := r.host
	if !r.Leads() {
		return
	}
	if _, resting := h.mendingSoon.LoadOrStore(r.rangeID, nil); resting {
		return
	}
	h.steps.Push(func() { // which does not run once the host has closed
		h.running.Go(func() {
			defer h.mendingSoon.Delete(r.rangeID)
			h.MendWithin([]statemachine.Interval{statemachine.Only(key)})
			if _, err := h.Store.NewBuffer().TryGet(key); err != nil {
				_ = wait.For(h.ctx, 2*mend.LongestPause) // each try stops the range for a while
			}
		})
	})
}

package replica

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A lookup of a key that has no record can fail too, if a file's filter cannot rule out its bad block. No command that has been logged
// can be left out, so one such lookup that fails on every member would stop the range. A damaged leader therefore tries it first.

// cannotLookUp reports whether a command would stall the replica so. The replica then tries to mend itself, once for each key.
func (r *Replica) cannotLookUp(command []byte) bool {
	h := r.host
	if !h.Damaged || h.LooksUp == nil || r.rangeID == base.MetaRange || !r.Leads() {
		return false
	}
	for _, key := range h.LooksUp(command) {
		if _, err := r.Get(key); err == nil {
			continue
		}
		if _, tried := h.unreadable.LoadOrStore(key, nil); !tried {
			h.steps.Push(func() { h.running.Go(func() { h.MendWithin([]statemachine.Interval{statemachine.Only(key)}) }) })
		}
		return true
	}
	return false
}

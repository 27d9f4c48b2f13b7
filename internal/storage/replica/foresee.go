package replica

import "github.com/quarrytide/tidemark/internal/storage/statemachine"

// Foresee calls f with the machine as it would be if all of the log were committed, which may never come true.
// It saves the replica and copies its state, so it is not for a node that is serving.
func (r *Replica) Foresee(f func(statemachine.Machine)) {
	r.Inspect(func(m statemachine.Machine) {
		if last, _ := r.host.Log.Group(r.rangeID).LastIndex(); last > r.applied.Index {
			if r.saved < r.applied.Index {
				r.saveIfRoom()
			}
			for _, saved := range r.host.disk().Records(r.rangeID, r.rangeID+1) {
				if ahead, _ := r.guessReplay(saved, last, r.host.Store.NewBuffer()); ahead != nil {
					m = ahead
				}
			}
		}
		f(m)
	})
}

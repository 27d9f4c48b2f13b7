package replica

import (
	"testing"
	"time"
)

// Raft hears of most applied entries only in its next round, which may be a tick away.
func TestAReadThatWaitsForASlowSplitDoesNotWaitForATickToo(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "k a"))
		time.Sleep(2 * tick)
		const slowly = tick / 10
		began := time.Now()
		leader.Propose([]byte("split m"), true, func([]byte, error) { time.Sleep(slowly) })
		time.Sleep(slowly / 2)
		r.check(confirm(leader))
		if took := time.Since(began); took != slowly {
			t.Errorf("the read took %v, where the split took %v", took, slowly)
		}
	})
}

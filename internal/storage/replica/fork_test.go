package replica

import (
	"context"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// An operator vouches for a disk that has gone back. Only node 1 then has the first writes.
func TestAWitnessKeepsItsCommittedEntriesFromALeaderThatLacksThem(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.crash(3)
		image := r.image(2)
		for range 3 {
			r.check(propose(r.leader("k", 1), "k 1"))
		}
		r.isolate(1)
		r.putBack(2, image)
		r.start(3)
		r.vouch(2, 3)
		leader := r.leader("k", 2, 3)
		r.check(propose(leader, "k 2"))

		r.heal()
		for range 5 {
			r.check(propose(leader, "k ."))
			time.Sleep(time.Second)
		}
		witness := r.host(1).Holding("k")
		must.Equal(t, "the witness's value", value(witness, "k"), "111")
		must.Equal(t, "the members that count as caught up", len(leader.CaughtUp()), 2)
		must.Equal(t, "the witness's answer to a read", confirm(witness), ErrNotLeader)

		if _, err := leader.ship(witness.id, func(context.Context, int) error { return nil }); err == nil {
			t.Error("the witness has taken a snapshot")
		}
		r.host(1).Remove(witness)
		must.Equal(t, "its value after a snapshot and a removal", value(r.host(1).Holding("k"), "k"), "111")
	})
}

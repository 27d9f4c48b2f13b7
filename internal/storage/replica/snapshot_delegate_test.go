package replica

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheSurvivorsShareTheSnapshotsOfARepair(t *testing.T) {
	for name, c := range map[string]struct {
		befall  func(*rig)
		senders int
	}{
		"a node is dead":              {func(r *rig) { r.crash(3) }, 2},
		"the follower is stopping":    {func(r *rig) { r.crash(3); r.host(2).leaving.Store(true) }, 1},
		"the follower has no slot":    {func(r *rig) { r.crash(3); takeSlots(r.host(2)) }, 1},
		"the replicas are only moved": {func(*rig) {}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 4, 3, func(t *testing.T, r *rig) {
				r.check(propose(r.leader("b", 1), "split m"))
				r.awaitWhole(r.leader("x", 1), 0)
				c.befall(r)
				for _, key := range []base.Key{"b", "x"} {
					leader := r.leader(key, 1)
					r.check(propose(leader, string(key)+" 1"))
					r.check(leader.AddVoter(t.Context(), 4, 3))
					r.check(propose(leader, string(key)+" 2"))
					r.awaitValue(4, key, "12")
				}
				time.Sleep(time.Second)
				senders := 0
				for _, id := range []base.NodeID{1, 2} {
					senders += int(min(r.host(id).SnapshotBytes(), 1))
				}
				must.Equal(t, "the nodes that have sent one", senders, c.senders)
				r.awaitWhole(r.leader("b", 1), 2)
			})
		})
	}
}

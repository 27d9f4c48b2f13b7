package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/confchange"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// Node 4 takes the place of node 3. Only the leader learns that the last change is committed, and its disk is then lost.
func TestALeaverIsKeptUntilTheOthersKnowThatItHasLeft(t *testing.T) {
	for name, swap := range map[string]bool{"a swap": true, "a removal": false} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 4, 3, func(t *testing.T, r *rig) {
				leader, leaver := r.leader("k", 1), r.host(3).Holding("k")
				changes := []raftpb.ConfChangeSingle{confchange.Removal(leaver.ID())}
				if swap {
					newcomer := base.NewReplicaID(base.FirstGeneration+1, 4)
					r.check(leader.change(t.Context(), leader.Descriptor(), raftpb.ConfChangeAddLearnerNode, newcomer))
					r.await("the copy", func() bool { return len(leader.CaughtUp()) == 4 })
					changes = append(changes, confchange.Promotion(newcomer))
				} else {
					r.check(addVoter(leader, 4))
				}
				r.check(leader.beginJoint(t.Context(), leader.Descriptor(), changes...))
				r.check(propose(leader, "k 1"))
				r.awaitValue(4, "k", "1")

				before := leader.Progress()
				r.lose(func(from, _ base.NodeID, m *wire.Message) bool { return from == 1 && m.Commit > before })
				r.check(leader.endJoint(t.Context(), leader.Descriptor()))
				removeIfSafe := func() {
					if r.host(3).HaveReached(leader.Descriptor()) {
						r.host(3).Remove(leaver)
					}
				}
				removeIfSafe()
				r.crash(1)
				r.reads(r.leader("k", 2, 4), "k", "1")

				time.Sleep(time.Second)
				removeIfSafe()
				must.Equal(t, "whether the leaver is kept in the end", r.host(3).Holding("k") != nil, false)
				r.check(propose(r.leader("k", 2, 4), "k 2"))
			})
		})
	}
}

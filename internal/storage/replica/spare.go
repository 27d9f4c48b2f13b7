package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// defers keeps an append for a follower that no majority needs, until the next tick, and joins it to the one before.
// To Raft that is only a slow network. Nothing hurries it when the other follower is slow, so this shows only the most that could be saved.
func (g *group) defers(m *raftpb.Message) bool {
	members := g.Descriptor().Replicas
	place := func(id base.ReplicaID) int {
		return slices.IndexFunc(members, func(r base.Replica) bool { return r.ID == id })
	}
	if len(m.Entries) == 0 || (place(base.ReplicaID(m.To))-place(g.id)+len(members))%len(members) <= len(members)/2 {
		return false
	}
	for i := range g.deferred {
		if d := &g.deferred[i]; d.To == m.To && d.Term == m.Term && d.Index+uint64(len(d.Entries)) == m.Index {
			d.Entries, d.Commit = append(d.Entries, m.Entries...), m.Commit
			return true
		}
	}
	m.Entries = slices.Clip(m.Entries)
	g.deferred = append(g.deferred, *m)
	return true
}

func (g *group) sendDeferred() {
	for i := range g.deferred {
		m := &g.deferred[i]
		g.withholdCommit(m)
		g.stepper.out.addOn(g.laneOf(m), g.rangeID, plain, g.stamp(m))
	}
	g.deferred = nil
}

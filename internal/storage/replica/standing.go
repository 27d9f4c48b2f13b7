package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrytide/tidemark/internal/base"
)

// Standing is how a range's members stand, as its leader sees them. It is empty on any other replica.
type Standing struct {
	CaughtUp []base.ReplicaID // alive and confirmed, with nearly all of the log; the leader is one
	Behind   []base.NodeID    // with a voter that is known to have much to get or to apply, or is not confirmed
}

// CaughtUp returns, on a leader, the members that are alive, confirmed and close behind it, itself included.
func (r *Replica) CaughtUp() []base.ReplicaID { return r.host.Standings([]*Replica{r})[0].CaughtUp }

// Standings returns the standing of each of some replicas' ranges.
func (h *Host) Standings(replicas []*Replica) []Standing {
	found := make(chan []Standing, 1)
	h.steps.Push(func() {
		all := make([]Standing, len(replicas))
		for i, r := range replicas {
			if r.group != nil && r.group.leading {
				r.group.eachCaughtUp(func(id base.ReplicaID, _ tracker.Progress) { all[i].CaughtUp = append(all[i].CaughtUp, id) })
				all[i].Behind = r.group.behind()
			}
		}
		found <- all
	})
	select {
	case all := <-found:
		return all
	case <-h.ctx.Done():
		return make([]Standing, len(replicas))
	}
}

func (g *group) eachCaughtUp(visit func(base.ReplicaID, tracker.Progress)) {
	g.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, p tracker.Progress) {
		id := base.ReplicaID(raftID)
		near := p.State == tracker.StateReplicate && p.Match+closeEnough >= g.hard.Commit
		if id == g.id || near && g.host.Network.Alive(id.Node()) && !g.isMissing(id) && g.isConfirmed(g.peer(id)) && !g.isOut(id) {
			visit(id, p)
		}
	})
}

func (g *group) saidUnconfirmed(id base.ReplicaID) bool {
	p := g.peer(id)
	return p != nil && p.run != 0 || id == g.id && !g.Confirmed()
}

// behind gives a follower the benefit of the doubt while a new leader is finding its place.
func (g *group) behind() (nodes []base.NodeID) {
	g.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, p tracker.Progress) {
		id, has := base.ReplicaID(raftID), p.Match
		if id == g.id || p.IsLearner {
			return
		}
		if p.State == tracker.StateProbe {
			has = p.Next - 1
		}
		ready, heard := g.ready[id]
		slow := heard && !ready && !g.sleep.asleep // a sleeping group's last news may be old
		if slow || g.saidUnconfirmed(id) || has+closeEnough < g.hard.Commit || g.isSendingSnapshot(id) || !g.host.Network.Alive(id.Node()) {
			nodes = append(nodes, id.Node())
		}
	})
	return nodes
}

// Needed lists the nodes that vote beside this one in a group with an unconfirmed voter, where a majority may not be a quorum.
func (h *Host) Needed() []base.NodeID {
	nodes := map[base.NodeID]bool{}
	err := h.inRaft(func() {
		for _, g := range h.raft.groups {
			d := g.Descriptor()
			if own, member := d.On(h.Node); !member || own.Learner ||
				!slices.ContainsFunc(d.Replicas, func(m base.Replica) bool { return !m.Learner && g.saidUnconfirmed(m.ID) }) {
				continue
			}
			for _, m := range d.Replicas {
				if !m.Learner && m.ID != g.id {
					nodes[m.ID.Node()] = true
				}
			}
		}
	})
	if err != nil {
		return nil
	}
	return slices.Sorted(maps.Keys(nodes))
}

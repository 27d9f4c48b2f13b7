package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// A range with a few writes a second never sleeps, and its heartbeats would cost more than its writes. So a node that is healthy says so
// to its peers at each tick, once for all their groups. A group that has nothing to settle, and whose nodes say that, is steady: it takes only one tick in steadyTicks.
// When a node falls silent, its groups take every tick again. Like sleep, this can delay an election, but not affect its safety.
const (
	steadyTicks = 4
	// healthyTime is how long a node's word stands.
	healthyTime = tick + tick/2
)

// neighbour is a node that shares a group with this one.
type neighbour struct {
	node         base.NodeID
	healthyUntil time.Duration
	awake        bool // one of their groups is, at this tick
}

func (s *stepper) neighbour(node base.NodeID) *neighbour {
	for i := range s.neighbours {
		if s.neighbours[i].node == node {
			return &s.neighbours[i]
		}
	}
	s.neighbours = append(s.neighbours, neighbour{node: node})
	return &s.neighbours[len(s.neighbours)-1]
}

// sendNodeHeartbeats ends a tick. A node is healthy if its answers to heartbeats would have nothing to report about the node as a whole.
func (s *stepper) sendNodeHeartbeats(diskStalled bool) {
	healthy := !diskStalled && !s.host.leaving.Load() && s.host.Store.Backpressure() == store.NoBackpressure
	for i, n := range s.neighbours {
		s.neighbours[i].awake = false
		if n.awake && healthy {
			s.out.Add(0, wire.NodeHeartbeat, &raftpb.Message{From: uint64(s.host.Node), To: uint64(n.node)})
		}
	}
}

// skipsTick reports whether a group that is awake is steady, and this is not its turn. The meta group never is, since its followers are read.
func (g *group) skipsTick(diskStalled bool) bool {
	s := g.stepper
	for _, p := range g.peers {
		if p.id != g.id {
			s.neighbour(p.id.Node()).awake = true
		}
	}
	switch {
	case diskStalled || g.rangeID == base.MetaRange || !g.Confirmed() || g.host.leaving.Load():
		return false
	case g.leading:
		return (uint64(s.ticks)+uint64(g.rangeID))%steadyTicks != 0 && g.leadsSteadily()
	}
	leader := g.promise.leader
	return g.deposed == 0 && leader != 0 && leader == g.Leadership().Node &&
		s.now-g.promise.since < steadyTicks*tick+tick/2 && s.now < s.neighbour(leader).healthyUntil
}

// promisedAt returns when a follower last heard from its leader. The word of the leader's node stands for the heartbeats that it may have left out.
func (g *group) promisedAt() time.Duration {
	p := g.promise
	if p.leader == 0 || g.rangeID == base.MetaRange {
		return p.since
	}
	return max(p.since, min(g.stepper.neighbour(p.leader).healthyUntil-healthyTime, p.since+(steadyTicks-1)*tick))
}

func (g *group) leadsSteadily() bool {
	d := g.descriptor.Load()
	needsHeartbeats := func(p *peer) bool {
		return p.id != g.id && (p.trusted != g.lastIndex || p.run != 0 || !g.ready[p.id] || g.isMissing(p.id) || g.stepper.now >= g.stepper.neighbour(p.id.Node()).healthyUntil)
	}
	return len(g.peers) == len(d.Replicas) && !slices.ContainsFunc(g.peers, needsHeartbeats) &&
		len(g.limited)+len(g.heavyUntil) == 0 && !d.IsJoint() && g.raft.BasicStatus().LeadTransferee == raft.None
}

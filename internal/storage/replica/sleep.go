package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

const (
	idleTicks     = 20 // before a leader puts its group to sleep
	livenessTicks = 3  // between a sleeping group's looks at which nodes are alive
)

// sleep lets an idle group stop ticking, so that thousands of them cost nothing.
// Any request or message wakes it. Sleep can delay an election, but not affect its safety.
type sleep struct {
	asleep bool
	idle   int           // ticks since anything happened
	behind []base.NodeID // followers that were down, and not caught up, when it began
}

func (g *group) wake() {
	g.sleep.asleep, g.sleep.idle = false, 0
	g.touch()
}

// wakeForRequest wakes the group for a request. A follower also wakes its leader: if that
// does not answer, the follower's timer runs out in the ordinary way.
func (g *group) wakeForRequest() {
	if g.sleep.asleep && !g.leading {
		g.stepper.out.Add(g.rangeID, wire.WakeUp, g.stamp(&raftpb.Message{From: uint64(g.id), To: g.raft.BasicStatus().Lead}))
	}
	g.wake()
}

// wakeIfNeeded wakes a sleeping group if its leader has gone, or a lagging follower has returned.
func (g *group) wakeIfNeeded() {
	alive := g.host.Network.Alive
	switch {
	case g.stepper.ticks%livenessTicks != 0:
	case g.leading && (g.host.leaving.Load() || g.stepper.storeHangs || slices.ContainsFunc(g.sleep.behind, alive)):
		g.wake()
	case !g.leading && !alive(g.promise.leader):
		g.wakeForRequest()
	}
}

// fallAsleep puts an idle leader and its followers to sleep, if they have nothing left to agree on.
func (g *group) fallAsleep() bool {
	g.sleep.idle++
	if g.sleep.idle < idleTicks || g.host.leaving.Load() {
		return false
	}
	status := g.raft.BasicStatus()
	var level []uint64
	var behind []base.NodeID
	settled := status.Applied == status.Commit && status.LeadTransferee == raft.None && !g.survives() && !g.Descriptor().IsJoint()
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		switch node := base.ReplicaID(id).Node(); {
		case !g.isConfirmed(g.peer(base.ReplicaID(id))) && g.hasHeard(g.peer(base.ReplicaID(id)), heardTime):
			settled = false
		case p.Match == status.Commit:
			level = append(level, id)
		case p.Match < status.Commit && !g.host.Network.Alive(node):
			behind = append(behind, node)
		default:
			settled = false
		}
	})
	if !settled {
		return false
	}
	for _, id := range level {
		if id != status.ID {
			g.stepper.out.Add(g.rangeID, wire.SleepNotice, &raftpb.Message{
				Type: raftpb.MsgHeartbeat, From: status.ID, To: id, Term: status.Term, Commit: status.Commit,
			})
		}
	}
	g.sleep = sleep{asleep: true, behind: behind}
	return true
}

func (g *group) followToSleep(m *wire.Message) {
	if status := g.raft.BasicStatus(); status.Lead == m.From && status.Term == m.Term && g.Confirmed() {
		g.sleep.asleep = true
	}
}

// WakeOthers wakes the members of some ranges whose replicas on this node are missing or out of date, as after a start on an old disk. A sleeping leader would never find that out.
func (h *Host) WakeOthers(behind []base.Descriptor) {
	h.steps.Push(func() {
		for _, d := range behind {
			for _, member := range d.Replicas {
				if member.ID.Node() != h.Node { // it speaks as no member, and so vouches for nothing
					h.raft.out.Add(d.ID, wire.WakeUp, &raftpb.Message{From: uint64(observerID(h.Node)), To: uint64(member.ID)})
				}
			}
		}
	})
}

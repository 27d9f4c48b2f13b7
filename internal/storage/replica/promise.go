package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

const (
	tick          = 100 * time.Millisecond
	electionTicks = 7
	promiseTime   = 550 * time.Millisecond
)

// promise keeps a follower that has heard from its leader from voting for another for promiseTime, so that one member with
// a bad link cannot depose a working leader. No answer depends on it. A replica starts with a promise that names no leader.
type promise struct {
	leader     base.NodeID
	since      time.Duration
	campaigned bool // to replace that leader
}

// transferContext marks the vote requests of a replica that its leader invited to take over.
const transferContext = "CampaignTransfer"

func (g *group) mayVote(m *wire.Message) bool {
	switch candidate := base.ReplicaID(m.From).Node(); {
	case string(m.Context) == transferContext:
		return true
	case candidate == g.promise.leader:
	case g.stepper.now-g.promisedAt() < promiseTime:
		return false
	case g.sleep.asleep && g.host.Network.Alive(g.promise.leader):
		return false // its silence means nothing
	}
	// Raft's own check counts ticks, which stand still while a group sleeps. A leader ignores this.
	_ = g.raft.ForgetLeader()
	return true
}

// replaceDeadLeader stands for election as soon as the promise allows, if the leader's node
// is known to be gone. Replicas take turns, so as not to split the vote.
func (g *group) replaceDeadLeader() {
	p := &g.promise
	if p.leader == 0 || p.campaigned || g.stepper.now-g.promisedAt() < promiseTime+tick/2 || g.host.Network.Alive(p.leader) {
		return
	}
	wait := promiseTime + tick/2
	for _, r := range g.Descriptor().Replicas {
		if r.ID < g.id && r.ID.Node() != p.leader {
			wait += tick
		}
	}
	if g.stepper.now-g.promisedAt() >= wait && g.raft.BasicStatus().Lead != raft.None {
		p.campaigned = true
		_ = g.raft.Campaign() // a learner declines
	}
}

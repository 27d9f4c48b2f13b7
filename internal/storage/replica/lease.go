package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrytide/tidemark/internal/base"
)

// A leader may answer reads by itself for leaseTime after it sent a heartbeat that a majority
// acknowledged. That is safe because a follower that has heard from a leader votes for nobody
// else for promiseTime, and does not stand itself any sooner. The gap between the two allows
// for clocks that run a fifth apart.
const (
	tick          = 100 * time.Millisecond
	electionTicks = 7
	promiseTime   = 550 * time.Millisecond
	leaseTime     = 450 * time.Millisecond

	renewAfter = 150 * time.Millisecond
	// keepLease is how long after the last read the lease goes on being renewed.
	keepLease = 5 * time.Second
)

// lease is a leader's record of confirming, with a majority, that it leads.
type lease struct {
	termStart  uint64 // the index of this term's first entry
	structural uint64 // the index of the last structural command
	// forfeited is set once the leader has invited another replica to take over. That one
	// may do so whenever the invitation arrives, promises or not, so there is no lease
	// for the rest of the term, and every read asks a majority.
	forfeited bool

	asking []chan error // reads that need a round which has not begun
	rounds []round      // oldest first
	serial uint64
	lastAt time.Duration
}

// round is one exchange of heartbeats.
type round struct {
	serial  uint64
	sentAt  time.Duration
	needs   uint64 // the index to apply first; zero until a majority has answered
	readers []chan error
}

func (g *group) wantsLease() bool {
	last := time.Duration(g.lastRead.Load())
	return last != 0 && g.stepper.now-last < keepLease
}

func (g *group) askForLease() {
	l := &g.lease
	renew := g.wantsLease() && !l.forfeited && g.stepper.now-l.lastAt >= renewAfter
	if len(l.asking) == 0 && !renew {
		return
	}
	if g.raft.BasicStatus().RaftState != raft.StateLeader {
		return // deposed in this round: Raft would pass the serial to a leader that has its own
	}
	l.serial++
	l.rounds = append(l.rounds, round{serial: l.serial, sentAt: g.stepper.now, readers: l.asking})
	l.asking, l.lastAt = nil, g.stepper.now
	g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, l.serial))
}

// acknowledged notes the rounds that a majority has answered. An answer counts for earlier
// rounds too: Raft forgets those that are open when the leader becomes the only voter.
//
// A read need not wait for all that is committed, since this leader has answered none of what it
// has not applied. It must wait for earlier terms, and for a split, whose other half
// could otherwise elect a leader and take writes while this range still answered for it.
func (l *lease) acknowledged(states []raft.ReadState) {
	for _, s := range states {
		serial := binary.BigEndian.Uint64(s.RequestCtx)
		for i := range l.rounds {
			if r := &l.rounds[i]; r.serial <= serial && r.needs == 0 {
				r.needs = max(l.termStart, min(s.Index, l.structural))
			}
		}
	}
}

func (g *group) grantLease() {
	l := &g.lease
	for len(l.rounds) > 0 && l.rounds[0].needs != 0 && l.rounds[0].needs <= g.appliedIndex {
		if !l.forfeited {
			g.leaseUntil.Store(int64(l.rounds[0].sentAt + leaseTime))
		}
		answer(l.rounds[0].readers, nil)
		l.rounds = slices.Delete(l.rounds, 0, 1)
	}
}

func (g *group) dropLease() {
	g.leaseUntil.Store(0)
	for _, r := range g.lease.rounds {
		answer(r.readers, ErrNotLeader)
	}
	answer(g.lease.asking, ErrNotLeader)
	g.lease.rounds, g.lease.asking = nil, nil
}

func answer(readers []chan error, err error) {
	for _, reader := range readers {
		reader <- err
	}
}

// promise is a follower's side of the lease. A replica that has just started may have
// made a promise before it stopped, so it starts with a promise that names no leader.
type promise struct {
	leader     base.NodeID
	since      time.Duration
	campaigned bool // to replace that leader
}

// transferContext marks the vote requests of a replica that its leader invited to take over.
const transferContext = "CampaignTransfer"

func (g *group) mayVote(m *message) bool {
	switch candidate := base.ReplicaID(m.From).Node(); {
	case string(m.Context) == transferContext:
		return true
	case candidate == g.promise.leader:
	case g.stepper.now-g.promise.since < promiseTime:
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
	if p.leader == 0 || p.campaigned || g.stepper.now-p.since < promiseTime+tick/2 || g.host.Network.Alive(p.leader) {
		return
	}
	wait := promiseTime + tick/2
	for _, r := range g.Descriptor().Replicas {
		if r.ID < g.id && r.ID.Node() != p.leader {
			wait += tick
		}
	}
	if g.stepper.now-p.since >= wait && g.raft.BasicStatus().Lead != raft.None {
		p.campaigned = true
		_ = g.raft.Campaign() // a learner declines
	}
}

package replica

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// A commit waits for the followers' logs, not for them to apply, so in a bulk load they can fall half a minute behind.
// A range that then splits has no majority, and takes no writes, until they come to the split. So while no majority
// applies promptly, a leader keeps each command of bulkBytes or more waiting, for throttleTime at most.
// It does the same while its own store or a follower's has no room for history, since such commands can outrun the ending of an instant.
// A flood of small commands can too, so they wait while a store is choked, unless they are structural, as the end of an instant is.
const (
	bulkBytes    = 64 << 10
	throttleTime = 2 * time.Second
)

// throttled is a command that waits.
type throttled struct {
	since  time.Duration
	large  bool
	submit func() // proposes it, or fails it if the replica no longer leads
}

// throttles reports whether large commands must wait, or else whether small ones must.
func (g *group) throttles(large bool) bool {
	if !g.leading {
		return false
	}
	worst := g.pinch()
	for id, pinch := range g.pinched {
		if pinch > worst && g.follows(id) {
			worst = pinch
		}
	}
	return worst == store.Choked || large && (worst == store.Pinched || g.outrunsFollowers())
}

func (g *group) pinch() store.Pinch {
	if g.rangeID == base.MetaRange {
		return store.Easy
	}
	return g.host.Store.Pinch()
}

// follows reports whether a replica is still a member, and on a node that answers.
func (g *group) follows(id base.ReplicaID) bool {
	return g.host.Network.Alive(id.Node()) && !g.isMissing(id) &&
		slices.ContainsFunc(g.Descriptor().Replicas, func(member base.Replica) bool { return member.ID == id })
}

// The kinds of a follower's answer to a heartbeat, by its store's pinch.
var (
	promptAnswers  = []wire.Kind{store.Easy: wire.Plain, store.Pinched: wire.SoftLimit, store.Choked: wire.HardLimit}
	laggingAnswers = []wire.Kind{store.Easy: wire.Lagging, store.Pinched: wire.SoftLimitLagging, store.Choked: wire.HardLimitLagging}
)

func answerKind(lags bool, pinch store.Pinch) wire.Kind {
	if lags {
		return laggingAnswers[pinch]
	}
	return promptAnswers[pinch]
}

// noteCondition takes the kind of a follower's answer to a heartbeat.
func (g *group) noteCondition(id base.ReplicaID, k wire.Kind) {
	g.ready[id] = !slices.Contains(laggingAnswers, k)
	if pinch := max(slices.Index(promptAnswers, k), slices.Index(laggingAnswers, k)); pinch <= int(store.Easy) {
		delete(g.pinched, id)
	} else if g.pinched == nil {
		g.pinched = map[base.ReplicaID]store.Pinch{id: store.Pinch(pinch)}
	} else {
		g.pinched[id] = store.Pinch(pinch)
	}
}

// outrunsFollowers reports whether the group's majority includes a voter that is slow to apply.
func (g *group) outrunsFollowers() bool {
	d, anySlow := g.Descriptor(), false
	prompt := d.HasQuorum(func(node base.NodeID) bool {
		member, _ := d.On(node)
		switch ready, heard := g.ready[member.ID]; {
		case member.ID == g.id:
		case !g.host.Network.Alive(node) || g.isMissing(member.ID):
			return false
		case heard && !ready:
			anySlow = true
			return false
		}
		return true
	})
	return anySlow && !prompt
}

// unthrottle submits the commands that need wait no longer.
func (g *group) unthrottle() {
	if len(g.throttled) == 0 {
		return
	}
	all, largeWait, smallWait := g.throttled, g.throttles(true), g.throttles(false)
	g.throttled = nil
	for _, c := range all {
		if !g.halted() && g.stepper.now-c.since < throttleTime && (smallWait || c.large && largeWait) {
			g.throttled = append(g.throttled, c)
		} else {
			c.submit()
		}
	}
}

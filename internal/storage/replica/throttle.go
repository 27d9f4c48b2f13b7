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
// A flood of small commands can too, so they wait while a store is at its hard limit, unless they are structural, as the end of an instant is.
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
	worst := g.backpressure()
	for id, backpressure := range g.limited {
		if backpressure > worst && g.follows(id) {
			worst = backpressure
		}
	}
	return worst == store.HardLimit || large && (worst == store.SoftLimit || g.outrunsFollowers())
}

func (g *group) backpressure() store.Backpressure {
	if g.rangeID == base.MetaRange {
		return store.NoBackpressure
	}
	return g.host.Store.Backpressure()
}

// follows reports whether a replica is still a member, and on a node that answers.
func (g *group) follows(id base.ReplicaID) bool {
	return g.host.Network.Alive(id.Node()) && !g.isMissing(id) &&
		slices.ContainsFunc(g.Descriptor().Replicas, func(member base.Replica) bool { return member.ID == id })
}

// The kinds of a follower's answer to a heartbeat, by its store's backpressure.
var (
	promptAnswers  = []wire.Kind{store.NoBackpressure: wire.Plain, store.SoftLimit: wire.SoftLimit, store.HardLimit: wire.HardLimit}
	laggingAnswers = []wire.Kind{store.NoBackpressure: wire.Lagging, store.SoftLimit: wire.SoftLimitLagging, store.HardLimit: wire.HardLimitLagging}
)

func answerKind(lags bool, backpressure store.Backpressure) wire.Kind {
	if lags {
		return laggingAnswers[backpressure]
	}
	return promptAnswers[backpressure]
}

// noteCondition takes the kind of a follower's answer to a heartbeat.
func (g *group) noteCondition(id base.ReplicaID, k wire.Kind) {
	g.ready[id] = !slices.Contains(laggingAnswers, k)
	if backpressure := max(slices.Index(promptAnswers, k), slices.Index(laggingAnswers, k)); backpressure <= int(store.NoBackpressure) {
		delete(g.limited, id)
	} else if g.limited == nil {
		g.limited = map[base.ReplicaID]store.Backpressure{id: store.Backpressure(backpressure)}
	} else {
		g.limited[id] = store.Backpressure(backpressure)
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

package replica

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A commit waits for the followers' logs, not for them to apply, so in a bulk load they can fall half a minute behind.
// A range that then splits has no majority, and takes no writes, until they come to the split. So while no majority
// applies promptly, a leader keeps each command of bulkBytes or more waiting, for throttleTime at most.
// It does the same while its own store or a follower's has no room for history, since such commands can outrun the ending of an instant.
const (
	bulkBytes    = 64 << 10
	throttleTime = 2 * time.Second
)

// throttled is a command that waits.
type throttled struct {
	since  time.Duration
	submit func() // proposes it, or fails it if the replica no longer leads
}

// throttles reports whether large commands must wait.
func (g *group) throttles() bool {
	return g.leading && (g.outrunsFollowers() || g.isPinched() || slices.ContainsFunc(g.pinched, g.follows))
}

func (g *group) isPinched() bool { return g.rangeID != base.MetaRange && g.host.Store.Pinched() }

// follows reports whether a replica is still a member, and on a node that answers.
func (g *group) follows(id base.ReplicaID) bool {
	return g.host.Network.Alive(id.Node()) && !g.isMissing(id) &&
		slices.ContainsFunc(g.Descriptor().Replicas, func(member base.Replica) bool { return member.ID == id })
}

func (g *group) notePinch(id base.ReplicaID, is bool) {
	if g.pinched = slices.DeleteFunc(g.pinched, func(other base.ReplicaID) bool { return other == id }); is {
		g.pinched = append(g.pinched, id)
	}
}

// answerKind returns the kind of a follower's answer to a heartbeat.
func answerKind(lags, isPinched bool) kind {
	switch {
	case lags && isPinched:
		return pinchedLagging
	case lags:
		return lagging
	case isPinched:
		return pinched
	}
	return plain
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
	for len(g.throttled) > 0 && (g.halted() || g.stepper.now-g.throttled[0].since >= throttleTime || !g.throttles()) {
		next := g.throttled[0]
		g.throttled[0], g.throttled = throttled{}, g.throttled[1:]
		next.submit()
	}
}

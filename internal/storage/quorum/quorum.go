// Package quorum says which of a Raft group's voters are enough to elect a leader or to commit an entry.
//
// A replica cannot tell a restart from the return of an old image of its disk. So it starts unconfirmed, and is
// confirmed once it holds a committed entry that was proposed after it started. A quorum is a majority of confirmed
// voters, or any set that shares two voters with every majority, so that one forgetful disk can hide nothing.
// At least one of the shared voters must not be [MaybeRolledBack], so two disks that are known to have gone back hide nothing either.
//
// The rule is safe only if every change of voters is a joint change, and only while one disk of a group at most
// has gone back without being confirmed since. This package's tests search a model of it exhaustively.
package quorum

import "github.com/quarrytide/tidemark/internal/base"

// State is how a voter takes part in one election, or in the commit of one entry.
type State uint8

const (
	// Silent is a voter that has not agreed.
	Silent State = iota
	// MaybeRolledBack is one that has agreed, and is unconfirmed, and whose disk has been shown to have gone back or has yet to be checked.
	MaybeRolledBack
	// Unconfirmed is one that has agreed, but may have forgotten what it did before it started.
	Unconfirmed
	// Confirmed is one that has agreed, and has forgotten nothing that matters.
	Confirmed
)

// Reached reports whether a range's voters are a quorum. During a joint change, those from before it and those from after it must both be.
func Reached(d base.Descriptor, state func(base.NodeID) State) bool {
	if d.Tied {
		state = withTieBreakers(d, state)
	}
	return isQuorum(d, votesBefore, state) && isQuorum(d, votesAfter, state)
}

// withTieBreakers counts the joining and the leaving voter as confirmed if both have agreed. Any quorum that
// has none of the others in common with this one then has both, and one of the two remembers.
func withTieBreakers(d base.Descriptor, state func(base.NodeID) State) func(base.NodeID) State {
	breaksTies := func(r base.Replica) bool { return r.Joining || r.Leaving }
	agreed := count(d, breaksTies, func(n base.NodeID) bool { return state(n) != Silent })
	if agreed < 2 || count(d, breaksTies, func(n base.NodeID) bool { return state(n) > MaybeRolledBack }) == 0 {
		return state
	}
	return func(node base.NodeID) State {
		if member, _ := d.On(node); breaksTies(member) {
			return Confirmed
		}
		return state(node)
	}
}

// NeedsToRestart reports whether a range's voters could not confirm each other without some of them.
func NeedsToRestart(d base.Descriptor, absent func(base.NodeID) bool) bool {
	return !Reached(d, func(node base.NodeID) State {
		if absent(node) {
			return Silent
		}
		return Unconfirmed
	})
}

// Pair is the two voters of a group, of which one has been expelled and will never count again.
type Pair struct{ Survivor, Expelled base.NodeID }

// ReachedBy is [Reached] as the survivor of a pair counts it. That replica was in every quorum of the pair, so if it is confirmed
// it speaks for both. No other replica may count so, since the survivor might have forgotten its answer by then.
func ReachedBy(p Pair, d base.Descriptor, state func(base.NodeID) State) bool {
	enough := func(votes side) bool {
		return isQuorum(d, votes, state) || state(p.Survivor) == Confirmed && p.is(d, votes)
	}
	return enough(votesBefore) && enough(votesAfter)
}

// Votes reports whether the pair is a range's voters, before or after its joint change if it is in one.
func (p Pair) Votes(d base.Descriptor) bool { return p.is(d, votesBefore) || p.is(d, votesAfter) }

func (p Pair) is(d base.Descriptor, votes side) bool {
	return count(d, votes, anyNode) == 2 && count(d, votes, func(n base.NodeID) bool { return n == p.Survivor || n == p.Expelled }) == 2
}

// HasPair reports whether a range has two voters, before or after its joint change if it is in one.
func HasPair(d base.Descriptor) bool {
	return count(d, votesBefore, anyNode) == 2 || count(d, votesAfter, anyNode) == 2
}

// side picks the voters from before a joint change, or those from after it. They are the same at other times.
type side func(base.Replica) bool

func votesBefore(r base.Replica) bool { return !r.Learner && !r.Joining }
func votesAfter(r base.Replica) bool  { return !r.Learner && !r.Leaving }

func anyNode(base.NodeID) bool { return true }

func count(d base.Descriptor, votes side, counts func(base.NodeID) bool) (n int) {
	for _, r := range d.Replicas {
		if votes(r) && counts(r.ID.Node()) {
			n++
		}
	}
	return n
}

func isQuorum(d base.Descriptor, votes side, state func(base.NodeID) State) bool {
	voters := count(d, votes, anyNode)
	majority := voters/2 + 1
	if count(d, votes, func(n base.NodeID) bool { return state(n) == Confirmed }) >= majority {
		return true
	}
	agreed := count(d, votes, func(n base.NodeID) bool { return state(n) != Silent })
	current := count(d, votes, func(n base.NodeID) bool { return state(n) > MaybeRolledBack })
	return agreed >= voters-majority+2 && current > voters-majority || voters == 1 && agreed == 1 // a lone voter has no witness to wait for
}

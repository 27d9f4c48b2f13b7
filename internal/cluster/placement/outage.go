package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// Liveness says which nodes are up, and which of their replicas count.
type Liveness struct {
	Up          map[base.NodeID]bool
	Unconfirmed map[base.NodeID]map[base.RangeID]bool
	Expelled    map[base.Expulsion]bool
	WentBack    map[base.NodeID]bool           // their disks have been shown to have gone back
	Stateless   map[base.NodeID][]base.RangeID // their saved states are lost
}

// State returns how a node's replica of a range would take part in a vote.
func (l Liveness) State(d base.Descriptor, node base.NodeID) quorum.State {
	switch {
	case !l.Up[node] || l.isExpelled(d, node):
		return quorum.Silent
	case l.Unconfirmed[node][d.ID] && l.WentBack[node]:
		return quorum.MaybeRolledBack
	case l.Unconfirmed[node][d.ID]:
		return quorum.Unconfirmed
	}
	return quorum.Confirmed
}

func (l Liveness) states(d base.Descriptor) func(base.NodeID) quorum.State {
	return func(node base.NodeID) quorum.State { return l.State(d, node) }
}

func (l Liveness) isExpelled(d base.Descriptor, node base.NodeID) bool {
	if len(l.Expelled) == 0 {
		return false
	}
	member, _ := d.On(node)
	return l.Expelled[base.Expulsion{Range: d.ID, Replica: member.ID}]
}

// Serves reports whether a range has the voters that it needs.
func (l Liveness) Serves(d base.Descriptor) bool { return quorum.Reached(d, l.states(d)) }

// survivorOf returns the voter that could go on without a range's one silent voter, having been in every quorum with it.
func (l Liveness) survivorOf(d base.Descriptor) (quorum.Pair, bool) {
	if !quorum.HasPair(d) || l.Serves(d) {
		return quorum.Pair{}, false
	}
	for _, survivor := range d.Replicas {
		for _, other := range d.Replicas {
			pair := quorum.Pair{Survivor: survivor.ID.Node(), Expelled: other.ID.Node()}
			if l.State(d, pair.Expelled) == quorum.Silent && quorum.ReachedBy(pair, d, l.states(d)) {
				return pair, true
			}
		}
	}
	return quorum.Pair{}, false
}

// Outage says what a range that cannot serve is waiting for. Starting the absent nodes with their data always helps.
type Outage struct {
	Absent []base.NodeID // its voters that are down, in order
	// Vouch says that it can do without those nodes, given the operator's word that no disk has gone back.
	Vouch bool
	// GiveUp says that it can do without the absent node, given the operator's word that it will never run again, and any other that it needs.
	GiveUp bool
	// WentBack has its voters whose disks have gone back, in order, if there are several.
	WentBack []base.NodeID
	// LostState has its voters that have lost their saved states, if the others that are up are no majority.
	LostState []base.NodeID
}

// Explain describes the outage of a range that cannot serve.
func (l Liveness) Explain(d base.Descriptor) (o Outage) {
	for _, member := range d.Replicas {
		if node := member.ID.Node(); !member.Learner && !l.Up[node] {
			o.Absent = append(o.Absent, node)
		} else if !member.Learner && l.State(d, node) == quorum.MaybeRolledBack {
			o.WentBack = append(o.WentBack, node)
		}
	}
	slices.Sort(o.Absent)
	slices.Sort(o.WentBack)
	if len(o.WentBack) > 1 {
		return o
	}
	o.WentBack = nil
	o.LostState = l.lostStates(d)
	if o.LostState != nil {
		return o
	}
	vouched := Liveness{Up: l.Up, Expelled: l.Expelled}
	_, survives := l.survivorOf(d)
	_, wouldSurvive := vouched.survivorOf(d)
	o.Vouch = !l.Serves(d) && !survives && (vouched.Serves(d) || wouldSurvive)
	o.GiveUp = wouldSurvive && d.ID == base.MetaRange // for any other range, the meta group decides by itself
	return o
}

func (l Liveness) lostStates(d base.Descriptor) (voters []base.NodeID) {
	for _, member := range d.Replicas {
		if node := member.ID.Node(); !member.Learner && slices.Contains(l.Stateless[node], d.ID) {
			voters = append(voters, node)
		}
	}
	if d.HasQuorum(func(node base.NodeID) bool { return l.Up[node] && !slices.Contains(voters, node) }) {
		return nil
	}
	return voters
}

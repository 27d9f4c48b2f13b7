package replica

import (
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// The confirmed survivor of a pair has every committed entry, so it may go on once its partner can never count again.
// It elects itself, and commits changes of members, but takes no command and confirms no read until its partner is no longer a voter.

// everyNode stands for any partner in [group.excludedPartners].
const everyNode base.NodeID = 0

// rolledBackDisk is added to the nodes that an answer excludes as partners, if its sender counts as [quorum.MaybeRolledBack].
const rolledBackDisk base.NodeID = math.MaxUint32

// expulsions is what a host has been told of the replicas that will never count again. It belongs to the stepper.
type expulsions struct {
	known    bool
	cleared  bool                              // see [Host.Clear]
	expelled map[base.RangeID][]base.ReplicaID // in the order of the expulsions
	givenUp  []base.NodeID
}

// SetExpulsions passes on the catalog's last table and its expulsions, in their order. They must be those of some moment since the host started.
// An expulsion must stay in the list for as long as its replica exists.
func (h *Host) SetExpulsions(lastTable base.TableID, expelled []base.Expulsion) {
	if last := h.lastExpulsions.Swap(new(slices.Clone(expelled))); last != nil && slices.Equal(*last, expelled) {
		return
	}
	byRange := map[base.RangeID][]base.ReplicaID{}
	for _, e := range expelled {
		byRange[e.Range] = append(byRange[e.Range], e.Replica)
	}
	h.steps.Push(func() {
		s := &h.raft
		if !s.expulsions.known {
			s.trust.addTablesAfter(lastTable)
		}
		s.noteExpulsions(func(r *expulsions) { r.known, r.expelled = true, byRange })
	})
}

// GiveUp takes an operator's word that another node will never run again. If the meta group was a pair with that node, and its replica
// here is confirmed, that goes on as a lone voter. The meta group can then find new partners for the other ranges' survivors.
func (h *Host) GiveUp(node base.NodeID) {
	_ = h.inRaft(func() { // fails only when the host stops
		if node != h.Node && !slices.Contains(h.raft.expulsions.givenUp, node) {
			h.raft.noteExpulsions(func(r *expulsions) { r.givenUp = append(r.givenUp, node) })
		}
	})
}

// TakeBack undoes [Host.GiveUp], as a restart would. A change of members that has followed from it stands.
func (h *Host) TakeBack(node base.NodeID) {
	_ = h.inRaft(func() { // fails only when the host stops
		h.raft.expulsions.givenUp = slices.DeleteFunc(h.raft.expulsions.givenUp, func(other base.NodeID) bool { return other == node })
	})
}

// Clear says that no storage node has seen this one's log go further than it does, or will still hear an earlier run. So no survivor here
// has had a new partner and forgotten that, and each may count beside its expelled one, which confirms it.
func (h *Host) Clear() {
	h.steps.Push(func() { h.raft.expulsions.cleared = true })
}

// Holds reports whether this node still has a replica that was expelled.
func (h *Host) Holds(e base.Expulsion) bool {
	r := h.Replica(e.Range)
	return r != nil && r.id == e.Replica
}

// noteExpulsions wakes the replicas that have become survivors. One that leads steps down first, since it
// would otherwise acknowledge the commands under way, which only its own disk has.
func (s *stepper) noteExpulsions(change func(*expulsions)) {
	var others []*group
	for _, g := range s.groups {
		if !g.survives() {
			others = append(others, g)
		}
	}
	change(&s.expulsions)
	for _, g := range slices.DeleteFunc(others, func(g *group) bool { return !g.survives() }) {
		if g.leading {
			g.stepDown()
		}
		g.publishReadState()
		g.failPending(math.MaxUint64, ErrUnknown)
		g.wake()
	}
}

// isOut reports whether a member will never count again.
func (g *group) isOut(id base.ReplicaID) bool {
	if g.rangeID == base.MetaRange {
		return slices.Contains(g.stepper.expulsions.givenUp, id.Node())
	}
	return slices.Contains(g.stepper.expulsions.expelled[g.rangeID], id)
}

// pair returns the pair of which this replica is the survivor, and its partner, or nil.
// It takes no advantage of an expulsion that follows its own, since its partner may have gone on without it.
func (g *group) pair() (quorum.Pair, *peer) {
	r := &g.stepper.expulsions
	out := r.expelled[g.rangeID]
	if len(out) == 0 && (g.rangeID != base.MetaRange || len(r.givenUp) == 0) {
		return quorum.Pair{}, nil
	}
	d, own := g.Descriptor(), slices.Index(out, g.id)
	for _, member := range d.Replicas {
		pair := quorum.Pair{Survivor: g.host.Node, Expelled: member.ID.Node()}
		if (own < 0 && g.isOut(member.ID) || own >= 0 && slices.Contains(out[:own], member.ID)) && pair.Votes(d) {
			return pair, g.peer(member.ID)
		}
	}
	return quorum.Pair{}, nil
}

// ignoredPartner returns the partner that a survivor does not hear, and answers for, or nil. It hears one that can confirm it.
func (g *group) ignoredPartner() *peer {
	if _, partner := g.pair(); partner != nil && (!g.stepper.expulsions.cleared || g.Confirmed()) {
		return partner
	}
	return nil
}

func (g *group) survives() bool {
	_, partner := g.pair()
	return partner != nil
}

// expelledPartner returns the partner of a replica that is the survivor of a pair, or zero.
func (r *Replica) expelledPartner() base.ReplicaID {
	found := make(chan base.ReplicaID, 1)
	_ = r.withGroup(func(g *group) { // fails only when the host stops
		if _, partner := g.pair(); partner != nil {
			found <- partner.id
		}
	})
	select {
	case id := <-found:
		return id
	default:
		return 0
	}
}

// excludedPartners returns the nodes with which this replica must not count as a pair while it is unconfirmed. It may have gone on
// without an expelled partner and forgotten that, and only the meta group would know. The meta group's own members are never expelled.
func (g *group) excludedPartners() (nodes []base.NodeID) {
	r := &g.stepper.expulsions
	if g.host.MaybeRolledBack != nil && g.host.MaybeRolledBack(g.rangeID) {
		nodes = append(nodes, rolledBackDisk)
	}
	if !r.known && g.rangeID != base.MetaRange {
		return append(nodes, everyNode)
	}
	if r.cleared {
		return nodes
	}
	d := g.Descriptor()
	for _, id := range r.expelled[g.rangeID] {
		if member, _ := d.On(id.Node()); member.ID <= id { // or else that node has a later replica
			nodes = append(nodes, id.Node())
		}
	}
	return nodes
}

// whileUnconfirmed returns how an unconfirmed member's answer counts.
func (g *group) whileUnconfirmed(p *peer) quorum.State {
	d, excludes := g.Descriptor(), p.excludes
	if p.id == g.id {
		excludes = g.excludedPartners()
	}
	for _, node := range excludes {
		if node == everyNode && quorum.HasPair(d) || (quorum.Pair{Survivor: p.id.Node(), Expelled: node}).Votes(d) {
			return quorum.Silent
		}
	}
	if slices.Contains(excludes, rolledBackDisk) {
		return quorum.MaybeRolledBack
	}
	return quorum.Unconfirmed
}

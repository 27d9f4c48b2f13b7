package node

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// A cluster that starts at new addresses may be a copy, whose original can run too. So it begins a new lineage, with a random name,
// and nodes of different lineages refuse each other. A member that was not moved with it takes up that lineage only at its own start,
// by its own --join.
//
// The moved nodes agree on the name by proposals. A node saves its proposal before a round of questions. It makes that firm after a round in
// which a majority had moved and all of those showed it, and acts on it after one in which they all showed it firm. Only a firm proposal
// binds a node. A node stays in the old lineage only after a round in which nobody, itself included, had a proposal.
// Of two nodes that hear each other, the one that decides later has therefore seen what the other decided, or was about to.

// lineage decides, for one round of a starting member's questions, whose answers count and in which lineage it will run.
type lineage struct {
	id        folder.Identity // as it was before the round
	join      []string
	witnessed func(base.NodeID) uint64
	fresh     uint32 // the name to propose if nobody has one
}

// newLineageName never returns zero, which is the lineage of every new cluster.
func newLineageName() uint32 { return 1 + rand.Uint32N(math.MaxUint32) }

func (t peerInfo) descendsFrom(lineage uint32) bool { return slices.Contains(t.Ancestors, lineage) }

// sort returns the answers that count, and the addresses of those that are left out for their lineage.
// kept is nil if the store is claimed by a copy and its original, or by two copies, and must not start.
func (l lineage) sort(answers map[string]peerInfo) (kept map[string]peerInfo, apart []string) {
	kept, later := map[string]peerInfo{}, map[string]peerInfo{}
	served, diverged := false, false
	for addr, t := range answers {
		switch {
		case t.Cluster != l.id.Cluster:
		case t.Lineage == l.id.Lineage:
			kept[addr], served = t, served || t.Serving
		case t.descendsFrom(l.id.Lineage) && (l.id.Moving || slices.Contains(l.join, addr)) && l.isAwaitedBy(t):
			// A storage node that moves with its cluster takes a forgotten run for lost writes, and objects.
			movesWith := l.id.Moving && l.id.Role == meta.StorageNode
			later[addr], diverged = t, diverged || !movesWith && t.hasRunWithout(l.witnessed(t.Node))
		default:
			apart = append(apart, addr)
		}
	}
	latest := l.latest(slices.Collect(maps.Values(later)))
	for _, t := range later {
		// It is asked to join a copy, but the original serves, or has run with it since, or another copy asks too.
		if served || diverged || t.Lineage != latest.Lineage && !latest.descendsFrom(t.Lineage) {
			return nil, slices.AppendSeq(apart, maps.Keys(later))
		}
	}
	maps.Copy(kept, later)
	return kept, apart
}

// latest returns whichever has moved most often, of the store and some peers.
func (l lineage) latest(peers []peerInfo) peerInfo {
	all := append([]peerInfo{l.self()}, peers...)
	return slices.MaxFunc(all, func(a, b peerInfo) int { return len(a.Ancestors) - len(b.Ancestors) })
}

func (l lineage) self() peerInfo {
	id := l.id
	return peerInfo{Node: id.Node, Role: id.Role, Moving: id.Moving, Lineage: id.Lineage, Ancestors: id.Ancestors, Proposal: id.Proposal, Firm: id.Firm}
}

// isAwaitedBy reports whether a peer has this store for a member, and not a copy of it.
func (l lineage) isAwaitedBy(t peerInfo) bool {
	return slices.ContainsFunc(t.Members, func(m meta.Node) bool {
		return m.Token == l.id.Token && (m.Addr == l.id.Addr || m.Moves < l.id.Moves)
	})
}

// choice is where a store stands after a round.
type choice struct {
	lineage   uint32
	ancestors []uint32
	proposal  uint32
	firm      bool
	final     bool // it may run in that lineage
}

// next makes the choice that follows the answers of some fellows. Until the store has been vouched for, only its proposal can change.
func (l lineage) next(fellows []peerInfo, members []meta.Node, empty []base.NodeID, vouched bool) choice {
	c := choice{lineage: l.id.Lineage, ancestors: l.id.Ancestors, proposal: l.id.Proposal, firm: l.id.Firm}
	if latest := l.latest(fellows); latest.Lineage != c.lineage {
		if !vouched {
			return c
		}
		// If that lineage is on the move itself, the store goes on as one of its members would.
		passing := slices.ContainsFunc(fellows, func(t peerInfo) bool { return t.Lineage == latest.Lineage && t.Moving })
		return choice{lineage: latest.Lineage, ancestors: latest.Ancestors, final: !passing}
	}
	n := count(append([]peerInfo{l.self()}, fellows...), members, empty)
	// Silent nodes may have acted on a firm proposal. One that stays apart can be replaced, but two may share a range.
	binding := len(n.firm) > 0 && n.unheard > 1
	if binding && !n.serving && n.stayed < n.moved+n.unheard { // so it is too late for those that stayed, which follow as if they had been silent
		n.stayed, n.unheard = 0, n.stayed+n.unheard
	}
	switch {
	case l.id.Role != meta.StorageNode && n.moved > 0 && !n.serving: // nobody waits to hear what it decides, so it decides last
	case n.stayed > 0 || n.moved == 0:
		// These are moves of single nodes, unless a proposal succeeds before its maker hears of those that stayed.
		c.proposal, c.firm, c.final = 0, false, vouched && (len(n.proposals) == 0 || n.serving || n.stayed >= n.moved+n.unheard)
	case !l.id.Moving || l.id.Role != meta.StorageNode: // it waits for what the moved nodes decide
	case n.moved <= n.unheard: // too few to tell yet
	case len(n.proposals) == 0:
		c.proposal = l.fresh
	case len(n.proposals) < n.moved || slices.Min(n.proposals) != slices.Max(n.proposals):
		if best := n.best(); best != c.proposal && (!c.firm || !binding) {
			c.proposal, c.firm = best, false
		}
	case vouched && len(n.firm) == n.moved:
		return choice{lineage: c.proposal, ancestors: append(slices.Clone(c.ancestors), c.lineage), final: true}
	case vouched:
		c.firm = true
	}
	return c
}

// census counts the storage nodes by what a round has shown of them. It leaves out those that hold nothing, unless they move or serve.
type census struct {
	moved, stayed, unheard int
	serving                bool
	proposals, firm        []uint32
}

// best returns the proposal that the moved nodes gather round.
func (n census) best() uint32 {
	if len(n.firm) > 0 {
		return slices.Min(n.firm)
	}
	return slices.Min(n.proposals)
}

func count(heard []peerInfo, members []meta.Node, empty []base.NodeID) (n census) {
	for _, t := range heard {
		switch {
		case t.Role != meta.StorageNode:
		case t.Moving:
			if n.moved++; t.Proposal != 0 {
				n.proposals = append(n.proposals, t.Proposal)
			}
			if t.Firm {
				n.firm = append(n.firm, t.Proposal)
			}
		case t.Serving || !slices.Contains(empty, t.Node):
			n.stayed, n.serving = n.stayed+1, n.serving || t.Serving
		}
	}
	for _, m := range meta.StorageNode.Among(members) {
		if !m.Lost && !slices.Contains(empty, m.ID) && !slices.ContainsFunc(heard, func(t peerInfo) bool { return t.Node == m.ID }) {
			n.unheard++
		}
	}
	return n
}

// applyTo reports whether the choice changes an identity. members are saved with a final one.
func (c choice) applyTo(id *folder.Identity, members []meta.Node) (changed bool) {
	changed = id.Lineage != c.lineage || id.Proposal != c.proposal || id.Firm != c.firm || c.final && (id.Moving || !slices.Equal(members, id.Members))
	if id.Lineage, id.Ancestors, id.Proposal, id.Firm = c.lineage, c.ancestors, c.proposal, c.firm; c.final {
		id.Moving, id.Members = false, members
	}
	return changed
}

// saveChoice writes only if there is news, so that an ordinary start needs no room on the disk.
func (n *Node) saveChoice(c choice, members []meta.Node) error {
	if !c.applyTo(new(n.folder.Identity()), members) {
		return nil
	}
	return n.folder.Update(func(id *folder.Identity) { c.applyTo(id, members) })
}

// withinLineage returns the answers that a store may act on while it is no member. If it replaces
// another, it stays in that one's lineage unless --join names a later one.
func withinLineage(answers map[string]peerInfo, id folder.Identity, join []string) map[string]peerInfo {
	answers = maps.Clone(answers)
	maps.DeleteFunc(answers, func(addr string, t peerInfo) bool {
		return t.Lineage != id.Lineage && (!t.descendsFrom(id.Lineage) || !slices.Contains(join, addr))
	})
	return answers
}

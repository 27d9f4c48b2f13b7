package identity

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A cluster whose storage nodes have all changed their addresses may be a clone, whose original can run too. So it takes a new lineage.
// Its first storage node names that lineage alone, and the others follow. Nothing is saved until then, so a move that is given up leaves no trace.

// settleAddress decides whether a node at a new address has moved by itself, or with its whole cluster.
func (r round) settleAddress() *Decision {
	if !r.Moving || r.storage.any(isServing) {
		return nil
	}
	if !r.isStorage() {
		return wait("this export node has a new address, and no storage node of its cluster serves")
	}
	awaited, silent := r.awaited(), r.silent()
	isAwaited := func(p heard) bool {
		return slices.ContainsFunc(awaited, func(m meta.Node) bool { return m.ID == p.Node })
	}
	stayed := r.storage.where(isAwaited).any(func(p heard) bool { return !p.Moving })
	switch {
	case stayed && (len(silent) == 0 || r.Vouched):
		return nil
	case len(silent) > 0:
		return wait("this node has a new address, so it waits until the cluster serves or every storage node has answered. It has not heard from %s. "+
			"Start those nodes, with a --join that names this one, or run 'tidemark nodes give-up' for each that is gone for good", describe(silent))
	case len(awaited) > 0 && awaited[0].ID != r.Node:
		return wait("the whole cluster has moved, and node %d has yet to name its new lineage", awaited[0].ID)
	case r.storage.where(isAwaited).any(func(p heard) bool { return !p.Reached }):
		return wait("the whole cluster has moved, and not every node is reached at its --advertise yet")
	}
	return r.beginLineage()
}

// earlierMoversSince is the first version in which a lineage has more than its last move.
const earlierMoversSince = 5

// moves returns the movers of the last few moves, in order.
func (l Lineage) moves() [][]Mover { return append(slices.Clone(l.Earlier), l.Movers) }

func (r round) beginLineage() *Decision {
	roster := r.roster()
	lineage := Lineage{Name: r.Fresh, Ancestors: append(slices.Clone(r.Lineage.Ancestors), r.Lineage.Name)}
	if r.Version >= earlierMoversSince && len(r.Lineage.Ancestors) > 0 {
		lineage.Earlier = r.Lineage.moves()
	}
	movers := append(group{{Report: r.Report}}, r.storage.where(func(p heard) bool { return p.Moving && p.Reached })...)
	roster.Members = slices.Clone(roster.Members)
	for i, m := range roster.Members {
		if at := slices.IndexFunc(movers, func(p heard) bool { return p.Node == m.ID }); at >= 0 {
			roster.Members[i].Addr, roster.Members[i].Moves = movers[at].Addr, m.Moves+1
			lineage.Movers = append(lineage.Movers, Mover{m.ID, movers[at].Seq})
		}
	}
	return &Decision{Action: Move, Why: "every storage node has a new address, so the cluster parts from any original", Lineage: lineage, Roster: &roster}
}

// sleptThroughMove reports whether a peer's cluster moved without this node only because that held nothing, and the node has not heard of the original since.
func (r round) sleptThroughMove(p heard) bool {
	moves, missed := p.Lineage.moves(), len(p.Lineage.Ancestors)-slices.Index(p.Lineage.Ancestors, r.Lineage.Name)
	if missed > len(moves) {
		return false
	}
	moves = moves[len(moves)-missed:] // the first parted from this node's lineage, and only its Seqs compare with the node's marks
	return r.Moving && slices.Contains(p.Empty, r.Node) && !p.Roster.entry(r.Token).Lost &&
		!slices.ContainsFunc(moves[0], func(m Mover) bool { return r.Marks[m.Node] > m.Seq }) &&
		!slices.ContainsFunc(slices.Concat(moves...), func(m Mover) bool { return m.Node == r.Node })
}

// followMove takes a node into a later lineage of its cluster, if that expects it at its new address, or is all that its --join names.
// A storage node goes only with the very log that the move took along, or with one from before the move, since the original may have given the same terms to other entries.
func (r round) followMove() *Decision {
	joins := func(p heard) bool { return slices.Contains(r.Join, p.at) }
	stays := r.kin.any(func(p heard) bool { return joins(p) && !p.Moving && p.isStorage() })
	later := r.others.where(func(p heard) bool {
		return slices.Contains(p.Lineage.Ancestors, r.Lineage.Name) && p.Node != r.Node && (r.Moving && p.Roster.hasAt(r.Token, r.Addr) || joins(p) && !stays)
	})
	if len(later) == 0 {
		return nil
	}
	p := slices.MaxFunc(later, func(a, b heard) int { return len(a.Lineage.Ancestors) - len(b.Lineage.Ancestors) })
	switch {
	case later.any(func(o heard) bool {
		return o.Lineage.Name != p.Lineage.Name && !slices.Contains(p.Lineage.Ancestors, o.Lineage.Name)
	}):
		return wait("this node's --join names two clones of its cluster, so take one of them out")
	case !p.Roster.Has(r.Token) || r.isStorage() && !slices.Contains(p.Lineage.Movers, Mover{r.Node, r.Seq}) && !r.sleptThroughMove(p):
		return wait("the cluster at %s was moved or copied without this folder. To add this node to it, move the folder aside and start the node without", p.Addr)
	case !r.isStorage() && later.any(func(o heard) bool { return o.isStorage() && o.hasForgotten(r.Marks[o.Node]) }):
		return r.yieldToClone(later)
	case !r.Reached && r.Moving:
		return wait("its peers do not reach it at its --advertise, %s, which may be mistyped or lead to another process", r.Addr)
	}
	return &Decision{Action: Move, Why: "this node follows its cluster, which has moved", Lineage: p.Lineage, Roster: &p.Roster}
}

// yieldToClone keeps an export node out of a cluster that was copied before the node's last writes. That may be a rollback, so it is treated as one.
// The node keeps its lineage, since the runs that it knows are the original's, and only its empty successor joins.
func (r round) yieldToClone(clone group) *Decision {
	v := wait("the cluster that --join names was copied from older folders than this node has seen, %s", leftBehind)
	v.Refuted = r.refute(clone)
	if len(v.Refuted) == 0 {
		if serving := clone.where(isServing).where(isStorage); len(serving) > 0 {
			v.Successor = serving[0].at
		}
	}
	return v
}

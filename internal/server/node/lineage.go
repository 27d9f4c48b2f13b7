package node

import (
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// A cluster that starts at new addresses may be a copy, whose original can run too. So it begins a new lineage, and nodes of
// different lineages refuse each other. A member that was not moved with it takes up that lineage only at its own start, by its own --join.

// lineage decides whose answers count for a starting member, and in which lineage it will run.
type lineage struct {
	id        folder.Identity
	join      []string
	witnessed func(base.NodeID) uint64
	latest    uint32 // among the answers that have counted
}

// sort returns the answers that count, and the addresses of those that are left out for their lineage.
// kept is nil if the store is claimed by both a copy and its original, and must not start.
func (l *lineage) sort(answers map[string]peerInfo) (kept map[string]peerInfo, apart []string) {
	kept, later := map[string]peerInfo{}, map[string]peerInfo{}
	served, diverged := false, false
	for addr, t := range answers {
		switch {
		case t.Cluster != l.id.Cluster:
		case t.Lineage == l.id.Lineage:
			kept[addr], served = t, served || t.Serving
		case t.Lineage > l.id.Lineage && (l.id.Moving || slices.Contains(l.join, addr)) && l.isAwaitedBy(t):
			// A storage node that moves with its cluster takes a forgotten run for lost writes, and objects.
			movesWith := l.id.Moving && l.id.Role == meta.StorageNode
			later[addr], diverged = t, diverged || !movesWith && t.hasRunWithout(l.witnessed(t.Node))
		default:
			apart = append(apart, addr)
		}
	}
	if len(later) > 0 && (served || diverged) { // it is asked to join a copy, but the original serves, or has run with it since
		return nil, slices.AppendSeq(apart, maps.Keys(later))
	}
	for addr, t := range later {
		kept[addr], l.latest = t, max(l.latest, t.Lineage)
	}
	return kept, apart
}

// isAwaitedBy reports whether a peer has this store for a member, and not a copy of it.
func (l *lineage) isAwaitedBy(t peerInfo) bool {
	return slices.ContainsFunc(t.Members, func(m meta.Node) bool {
		return m.Token == l.id.Token && (m.Addr == l.id.Addr || m.Moves < l.id.Moves)
	})
}

// next returns the lineage in which to run, given the fellows that have vouched for the store. It is a new one if all of
// those that may hold replicas have just moved, and each of them comes to the same number. Too few of them cannot tell yet.
func (l *lineage) next(fellows []peerInfo, members []meta.Node, empty []base.NodeID) (number uint32, known bool) {
	if l.latest > l.id.Lineage {
		return l.latest, true
	}
	var moved []base.NodeID
	for _, t := range append(slices.Clone(fellows), peerInfo{Node: l.id.Node, Role: l.id.Role, Moving: l.id.Moving}) {
		switch {
		case t.Role != meta.StorageNode:
		case t.Moving:
			moved = append(moved, t.Node)
		case t.Serving || !slices.Contains(empty, t.Node):
			return l.id.Lineage, true
		}
	}
	if len(moved) == 0 {
		return l.id.Lineage, true
	}
	if !slices.Contains(moved, l.id.Node) { // they may yet hear a node that stayed, so it waits for their number
		return l.id.Lineage, false
	}
	unheard := slices.DeleteFunc(meta.StorageNode.Among(members), func(m meta.Node) bool {
		return m.Lost || slices.Contains(moved, m.ID) || slices.Contains(empty, m.ID)
	})
	return l.id.Lineage + 1, len(moved) > len(unheard)
}

// settle records what a start has found out. It writes only if there is news, so that an ordinary start needs no room on the disk.
func (n *Node) settle(lineage uint32, members []meta.Node) error {
	if id := n.folder.Identity(); !id.Moving && id.Lineage == lineage && slices.Equal(members, id.Members) {
		return nil
	}
	return n.folder.Update(func(id *folder.Identity) { id.Moving, id.Lineage, id.Members = false, lineage, members })
}

// withinLineage returns the answers that a store may act on while it is no member. If it replaces
// another, it stays in that one's lineage unless --join names a later one.
func withinLineage(answers map[string]peerInfo, id folder.Identity, join []string) map[string]peerInfo {
	answers = maps.Clone(answers)
	maps.DeleteFunc(answers, func(addr string, t peerInfo) bool {
		return t.Lineage < id.Lineage || t.Lineage > id.Lineage && !slices.Contains(join, addr)
	})
	return answers
}

package node

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// holdingNothing returns the members that a starting store need not wait for: those that it, or a fellow storage node,
// knows to be down with no replica, or to have left. Each of them saved its lists at another time, so any may be stale.
func holdingNothing(id folder.Identity, fellows []peerInfo, members []meta.Node) (ids []base.NodeID) {
	reports := slices.DeleteFunc(slices.Clone(fellows), func(t peerInfo) bool { return t.Role != meta.StorageNode })
	reports = append(reports, peerInfo{Node: id.Node, Members: id.Members, LastNode: id.LastNode, Empty: id.Empty})
	for _, m := range members {
		var left, empty, disputed, holds bool
		for _, t := range reports {
			if t.Node == m.ID {
				holds = t.Holds
				continue
			}
			listed := slices.Contains(t.Empty, m.ID)
			left, empty, disputed = left || t.sawLeave(m.ID), empty || listed, disputed || !listed
		}
		if left || empty && (!holds || !disputed) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// sawLeave reports whether a peer's list of members is from after a node was removed or given up.
func (t peerInfo) sawLeave(node base.NodeID) bool {
	if i := slices.IndexFunc(t.Members, func(m meta.Node) bool { return m.ID == node }); i >= 0 {
		return t.Members[i].Lost
	}
	return node <= highestID(t.Members, t.LastNode)
}

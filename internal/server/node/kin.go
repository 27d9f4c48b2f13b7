package node

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// A cluster that is rolled back keeps its name, forgets the nodes that had joined since, and gives their ids out again.
// So only tokens say who is a member. The nodes that it forgot keep their data, since the rollback may be a mistake.

func isMember(members []meta.Node, token string) bool {
	return slices.ContainsFunc(members, func(m meta.Node) bool { return m.Token == token && !m.Lost })
}

// isOutside reports whether a list of members shows that some store is none: its id has left, or is another store's.
// last is the highest id that the list has ever had.
func isOutside(members []meta.Node, last, node base.NodeID, token string) bool {
	return !isMember(members, token) && node <= highestID(members, last)
}

func highestID(members []meta.Node, last base.NodeID) base.NodeID {
	for _, m := range members {
		last = max(last, m.ID)
	}
	return last
}

// sift returns the answers of the peers that share this store's history, as far as it can tell. It drops a peer that has left, and one
// where either of the two does not know the other, and they also disagree: about who has an id, or about how far a log has come.
// Not knowing is not enough, since one may have been down when the other joined.
func sift(answers map[string]peerInfo, id folder.Identity, seq uint64, members []meta.Node, witnessed func(base.NodeID) uint64) map[string]peerInfo {
	kept := map[string]peerInfo{}
	for addr, t := range answers {
		known := slices.ContainsFunc(members, func(m meta.Node) bool { return m.Token == t.Token })
		switch {
		case t.Cluster != id.Cluster:
		case t.Token == id.Token:
			kept[addr] = t
		case isOutside(id.Members, id.LastNode, t.Node, t.Token):
		case !known && (t.Node == id.Node || hasID(members, t.Node) || t.Seen > seq || id.Gaps.Hold(t.Seen)):
		case !isMember(t.Members, id.Token) && (hasID(t.Members, id.Node) || t.Seq < witnessed(t.Node) || t.hasRunWithout(witnessed(t.Node))):
		default:
			kept[addr] = t
		}
	}
	return kept
}

// mayDismiss reports whether a store should ask a peer's meta leader if it has been given up. The peer serves without it,
// and is a storage node of its own list, and neither of the two has forgotten a run that the other saw.
func (t peerInfo) mayDismiss(id folder.Identity, seen uint64) bool {
	return t.Cluster == id.Cluster && t.Serving && !isMember(t.Members, id.Token) &&
		t.Role == meta.StorageNode && isMember(id.Members, t.Token) && !t.hasRunWithout(seen) && !id.Gaps.Hold(t.Seen)
}

// outgrows reports whether an earlier list of members has at most half of the storage nodes of a later one. A store that has gone back
// to the earlier list is then a stray. If it had most of them, most of the cluster has gone back with it, which is taken to be on purpose.
func outgrows(later, earlier []meta.Node) bool {
	shared := map[base.NodeID]bool{}
	for _, m := range later {
		shared[m.ID] = isMember(earlier, m.Token)
	}
	return !areMost(later, shared)
}

// isStrayFrom reports whether a peer's list of members lacks most of those in another list, other than by having seen them leave.
func (t peerInfo) isStrayFrom(members []meta.Node) bool {
	return outgrows(slices.DeleteFunc(slices.Clone(members), func(m meta.Node) bool { return t.sawLeave(m.ID) }), t.Members)
}

// isSplinterOf reports whether a peer runs on a disk from before most of a store's cluster joined. It then takes itself for the
// whole cluster. One that has begun a lineage is a deliberate copy, unless it is at a member's address. seen is the store's mark of it.
func (t peerInfo) isSplinterOf(id folder.Identity, seen uint64) bool {
	inPlace := t.Lineage == id.Lineage || hasAddr(id.Members, t.Addr)
	forked := id.Role == meta.StorageNode && isMember(t.Members, id.Token) // it may share ranges with the store
	return t.Cluster == id.Cluster && t.Running && t.Role == meta.StorageNode && inPlace && !forked && t.isStrayFrom(id.Members) && !t.isElderOf(id, seen) &&
		(listOf(id).hasOutlived(t) || isMember(id.Members, t.Token) && t.hasRunWithout(seen))
}

// listOf returns what a store would tell a peer of itself and of the members.
func listOf(id folder.Identity) peerInfo {
	t := peerInfo{Cluster: id.Cluster, Lineage: id.Lineage, Role: id.Role, Node: id.Node, Token: id.Token, Members: id.Members, LastNode: id.LastNode}
	for node, m := range id.Former {
		t.Former = append(t.Former, formerMember{node, m.Token, m.Joined})
	}
	return t
}

// hasOutlived reports whether a node has seen another leave, and has heard of later members than that one has.
// It is not enough that the other's id is or was some third store's, since that does not show which of the two histories went back.
func (t peerInfo) hasOutlived(o peerInfo) bool {
	reused := slices.ContainsFunc(t.Members, func(m meta.Node) bool { return m.ID == o.Node && m.Token != o.Token }) ||
		slices.ContainsFunc(t.Former, func(m formerMember) bool { return m.Node == o.Node && m.Token != o.Token })
	return !reused && t.sawLeave(o.Node) && highestID(t.Members, t.LastNode) > highestID(o.Members, o.LastNode)
}

// hasForsaken reports whether a peer is a member of a store's cluster, and has run without what that store saw of its log.
func (t peerInfo) hasForsaken(id folder.Identity, seen uint64) bool {
	return t.Cluster == id.Cluster && t.Lineage == id.Lineage && t.Node != id.Node && t.Role == meta.StorageNode &&
		isMember(id.Members, t.Token) && t.hasRunWithout(seen)
}

func hasID(members []meta.Node, id base.NodeID) bool {
	return slices.ContainsFunc(members, func(m meta.Node) bool { return m.ID == id })
}

func hasAddr(members []meta.Node, addr string) bool {
	return slices.ContainsFunc(members, func(m meta.Node) bool { return m.Addr == addr })
}

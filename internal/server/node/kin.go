package node

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// A cluster that is rolled back keeps its name, forgets the nodes that had joined since, and gives their ids out again.
// Such a leftover remembers a future that the others gave up on purpose, so only tokens say who is a member.

func isMember(members []meta.Node, token string) bool {
	return slices.ContainsFunc(members, func(m meta.Node) bool { return m.Token == token && !m.Lost })
}

// sift returns the answers of the peers that share this store's history, as far as it can tell. It drops a peer if either of the two
// does not know the other, and they also disagree: about who has an id, or about how far a log has come. Not knowing is
// not enough, since one may have been down when the other joined. doubter is the address of a serving peer that does not know this store.
func sift(answers map[string]peerInfo, id folder.Identity, seq uint64, members []meta.Node, witnessed func(base.NodeID) uint64) (kept map[string]peerInfo, doubter string) {
	kept = map[string]peerInfo{}
	for addr, t := range answers {
		if t.Cluster != id.Cluster {
			continue
		}
		if t.Token != id.Token {
			known := slices.ContainsFunc(members, func(m meta.Node) bool { return m.Token == t.Token })
			if !known && (t.Node == id.Node || hasID(members, t.Node) || t.Seen > seq || id.Gaps.Hold(t.Seen)) {
				continue
			}
			if !isMember(t.Members, id.Token) {
				if t.Serving {
					doubter = addr
				}
				if hasID(t.Members, id.Node) || t.hasRunWithout(witnessed(t.Node)) {
					continue
				}
			}
		}
		kept[addr] = t
	}
	return kept, doubter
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

// isSplinterOf reports whether a peer has run on a disk from before a store, and most of that store's cluster, joined.
// It then takes itself for the whole cluster. seen is the store's mark of it.
func (t peerInfo) isSplinterOf(id folder.Identity, seen uint64) bool {
	return t.hasForsaken(id, seen) && !isMember(t.Members, id.Token) && outgrows(id.Members, t.Members)
}

// hasForsaken reports whether a peer is a member of a store's cluster, and has run without what that store saw of its log.
func (t peerInfo) hasForsaken(id folder.Identity, seen uint64) bool {
	return t.Cluster == id.Cluster && t.Lineage == id.Lineage && t.Node != id.Node && t.Role == meta.StorageNode &&
		isMember(id.Members, t.Token) && t.hasRunWithout(seen)
}

func hasID(members []meta.Node, id base.NodeID) bool {
	return slices.ContainsFunc(members, func(m meta.Node) bool { return m.ID == id })
}

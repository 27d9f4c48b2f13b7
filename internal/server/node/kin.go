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

func hasID(members []meta.Node, id base.NodeID) bool {
	return slices.ContainsFunc(members, func(m meta.Node) bool { return m.ID == id })
}

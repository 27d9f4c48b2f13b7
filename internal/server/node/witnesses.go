package node

import (
	"context"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// A serving peer has the meta leader's marks of every log. While none serves, a silent storage node may be the only one that
// knows this store to have gone back. It may also be dead, so the store cannot wait for it without some sign.

// stragglerTime is how long a majority waits for a silent storage node, so that nodes which are started together all hear each other.
const stragglerTime = 3 * time.Second

// stragglers times the wait for silent storage nodes.
type stragglers struct{ since time.Time }

// outwaited reports whether a store has been ready to start for stragglerTime, without a break.
func (s *stragglers) outwaited(ready bool, now time.Time) bool {
	if !ready || s.since.IsZero() {
		s.since = now
	}
	return now.Sub(s.since) >= stragglerTime
}

// consultExportNodes has the store count as a copy if an export node saw its log come further than seq. That does not
// condemn it, because export nodes are left as they are when all storage nodes are restored on purpose.
func (n *Node) consultExportNodes(ctx context.Context, members []meta.Node, seq uint64) error {
	if n.folder.IsCopy() {
		return nil
	}
	var addrs []string
	for _, m := range meta.ExportNode.Among(members) {
		if !m.Lost {
			addrs = append(addrs, m.Addr)
		}
	}
	for _, t := range n.askPeers(ctx, addrs) {
		if t.sawMoreOf(n.folder.Identity(), seq) {
			n.Logger.Error("this node's disk has gone back, so it waits for every storage node", "witness", t.Node, "seen", t.Seen, "has", seq)
			return n.folder.TakeForCopy()
		}
	}
	return nil
}

// sawMoreOf reports whether a peer knows a store, and saw its log come further than seq.
func (t peerInfo) sawMoreOf(id folder.Identity, seq uint64) bool {
	knows := slices.ContainsFunc(t.Members, func(m meta.Node) bool { return m.ID == id.Node && m.Token == id.Token })
	return t.Cluster == id.Cluster && t.Lineage == id.Lineage && knows && t.Seen > seq
}

package node

import (
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

// suspectRollback has an export node examine every storage node as it starts. A briefing from one that has joined since
// a rollback could otherwise raise its marks before it meets any that has gone back.
func (n *Node) suspectRollback() {
	if id := n.folder.Identity(); id.Role == meta.ExportNode {
		for _, m := range meta.StorageNode.Among(id.Members) {
			n.suspects.put(m.Addr, n.firstMarks[m.ID])
		}
	}
}

// followRollback has an export node admit a peer that has gone back with most of the cluster, since export nodes are left as they are
// when the storage nodes are restored on purpose.
func (n *Node) followRollback(t peerInfo, seen uint64) {
	id := n.folder.Identity()
	if t.Serving && !isMember(id.Members, t.Token) && !t.isStrayFrom(id.Members) { // it left after the copies were made
		_ = n.folder.Update(func(id *folder.Identity) { id.Members = t.Members }) // if this fails, the peer is examined again
	}
	if t.hasForsaken(n.folder.Identity(), seen) {
		if seen != n.firstMarks[t.Node] { // its catalog and its map are of that run, and would pass for later than the real ones
			n.Logger.Warn("starting again, since a storage node has been rolled back", "peer", t.Addr)
			n.restartIf(true)
		}
		// An observer may have entries that were undone, and the cluster gives their indexes and terms to others.
		// The mark is raised last, so that a crash leaves the proof.
		host := n.member.Load().host
		for _, observer := range host.Replicas() {
			host.Remove(observer)
		}
		n.log.Load().Witness(t.Node, t.Seq)
	}
}

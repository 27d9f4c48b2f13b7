package identity

import (
	"fmt"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Admit says why a member of some role must not connect to a peer of its own cluster and lineage, if it must not.
// mark is the highest Seq that it has heard of the peer's log.
// Of the peer's report it needs only what a hello has.
func Admit(role meta.NodeRole, roster Roster, mark uint64, peer Report) error {
	node, token, skipped := peer.Node, peer.Token, peer.Skipped
	switch {
	case roster.Excludes(node, token):
		return fmt.Errorf("that store is not the cluster's node %d, or is no longer", node)
	case !roster.Has(token):
		return fmt.Errorf("node %d is not known to be a member yet", node)
	case roster.leavesBehind(peer):
		return fmt.Errorf("node %d has moved to %s, so the folder at %s is out of date", node, roster.entry(token).Addr, peer.Addr)
	case !Roster{Members: roster.storage()}.Has(token): // an export node, which holds nothing of its own
	case skipped.Alone.Hold(mark):
		return fmt.Errorf("node %d has run without a quorum on a disk that went back", node)
	case role == meta.ExportNode && skipped.Hold(mark):
		return fmt.Errorf("the disk of node %d has gone back, and it is not yet known whether the whole cluster has", node)
	}
	return nil
}

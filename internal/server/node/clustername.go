package node

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/server/api"
)

// formerNames bounds the moves that a client can sleep through, and so the length of a header.
const formerNames = 32

// clusterNamer returns the source of the cluster's name. That is fixed once the node is a member, so requests then need not wait for the folder.
func (n *node) clusterNamer() func() api.ClusterName {
	fixed := sync.OnceValue(n.clusterName)
	return func() api.ClusterName {
		if n.member.Load() != nil {
			return fixed()
		}
		return n.clusterName()
	}
}

func (n *node) clusterName() api.ClusterName {
	id := n.folder.Identity()
	if moving := id.Home() != n.Addr && n.member.Load() == nil; id.Node == 0 || moving {
		return api.ClusterName{Present: base.NoCluster}
	}
	in := func(lineage uint32) string {
		sum := sha256.Sum256(fmt.Appendf(nil, "%s %d", id.Cluster, lineage))
		return hex.EncodeToString(sum[:8])
	}
	name := api.ClusterName{Present: in(id.LineageName)}
	for _, lineage := range id.Ancestors[max(len(id.Ancestors)-formerNames, 0):] {
		name.Former = append(name.Former, in(lineage))
	}
	return name
}

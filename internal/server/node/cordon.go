package node

import (
	"context"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Cordon implements [api.Cluster].
func (n *Node) Cordon(ctx context.Context, o *meta.Origin, c meta.Cordon) error {
	return n.command(ctx, meta.Command{Origin: o, Cordon: &c})
}

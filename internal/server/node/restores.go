package node

import (
	"context"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// BeginRestore implements [api.Cluster].
func (n *Node) BeginRestore(ctx context.Context, o *meta.Origin, r meta.BeginRestore) ([]meta.HiddenTable, bool, error) {
	result, err := n.change(ctx, &control.Request{Command: &meta.Command{Origin: o, BeginRestore: &r}})
	return result.Loads, result.NewCluster, err
}

// FinishRestore implements [api.Cluster].
func (n *Node) FinishRestore(ctx context.Context, o *meta.Origin, r meta.FinishRestore) (bool, error) {
	result, err := n.change(ctx, &control.Request{Command: &meta.Command{Origin: o, FinishRestore: &r}})
	return result.Created, err
}

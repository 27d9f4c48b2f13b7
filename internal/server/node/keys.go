package node

import (
	"context"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// ChangeKey implements [api.Cluster].
func (n *Node) ChangeKey(ctx context.Context, o *meta.Origin, change meta.KeyChange) (meta.Key, error) {
	return n.changeKey(ctx, meta.Command{Origin: o, ChangeKey: &change})
}

// RotateKey implements [api.Cluster].
func (n *Node) RotateKey(ctx context.Context, o *meta.Origin, rotation meta.Rotation) (meta.Key, error) {
	rotation.WallTime = n.Clock.Wall()
	return n.changeKey(ctx, meta.Command{Origin: o, RotateKey: &rotation})
}

func (n *Node) changeKey(ctx context.Context, c meta.Command) (meta.Key, error) {
	result, err := n.change(ctx, &control.Request{Command: &c})
	if result.Key == nil {
		return meta.Key{}, err
	}
	return *result.Key, err
}

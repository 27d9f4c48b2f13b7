package node

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// The deletion of a key or a table is answered once every node knows of it, or has been silent for so long that its view has
// lapsed. A machine whose clocks were frozen does not notice that lapse. But it can answer no read or commit without a
// word from a peer, and the transport's news brings with that word the last version of the catalog that deleted something.

// noteRevocations passes on a view's version if the view lacks something that the one before had. old is nil after a start.
func (n *Node) noteRevocations(old, view *meta.View) {
	if old == nil || revokes(old, view) {
		n.transport.Spread(uint64(view.Version))
	}
}

func revokes(old, view *meta.View) bool {
	return slices.ContainsFunc(old.Keys, func(k meta.Key) bool { return view.Key(k.Hash) == nil }) ||
		slices.ContainsFunc(old.Tables, func(t meta.Table) bool { return view.TableByID(t.ID) == nil })
}

// heedRevocations returns once the node's view has every deletion that its peers have told of.
func (n *Node) heedRevocations(ctx context.Context) error {
	if view := n.briefing.view.Load(); view != nil && uint64(view.Version) >= n.transport.News() {
		return nil
	}
	_, err := n.Refresh(ctx)
	return err
}

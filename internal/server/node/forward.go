package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/api"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// An export node coordinates no transaction, since rows would stay locked whenever it was slow or paused.
// It passes each one to a storage node, which checks and answers it as if it had come from the client.

// forwarder returns how this node passes transactions on, or nil if it runs them itself.
func (n *Node) forwarder() api.Forwarder {
	if n.folder.Role() == meta.StorageNode {
		return nil
	}
	return n.forward
}

// acceptForwarded lets export nodes reach this node's handler of transactions.
func (n *Node) acceptForwarded(handler http.Handler) {
	if n.folder.Role() == meta.StorageNode {
		n.transport.BulkMux().Handle(api.TxnPattern, handler)
	}
}

// forward is an [api.Forwarder]. It tries the live storage nodes until one can be reached.
// It gives up on one that is cut off meanwhile, since the client would not: this node still answers its pings.
func (n *Node) forward(ctx context.Context, request func(context.Context, string) *http.Request) (*http.Response, error) {
	nodes := slices.DeleteFunc(meta.StorageNode.Among(n.directory.LiveNodes()), func(m meta.Node) bool { return !n.book.Alive(m.ID) })
	order := rand.Perm(len(nodes))
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(nodes[i].Yield(), nodes[j].Yield()) }) // those that should lead nothing come last
	for _, i := range order {
		addr := n.book.Addr(nodes[i].ID)
		if addr == "" {
			continue
		}
		watched, cancel := n.book.WhileAlive(ctx, nodes[i].ID)
		resp, err := n.transport.BulkClient().Do(request(watched, "http://"+addr))
		if !errors.Is(err, transport.ErrNotSent) {
			return resp, err // the watch covers the answer's body too, and ends with ctx
		}
		cancel()
	}
	return nil, api.ErrNotForwarded
}

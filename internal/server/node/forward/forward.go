// Package forward passes transactions from an export node to a storage node.
//
// An export node coordinates no transaction, since rows would stay locked whenever it was slow or paused.
// It passes each one to a storage node, which checks and answers it as if it had come from the client.
package forward

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/api"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Forwarder passes on one export node's transactions.
type Forwarder struct {
	book      *route.Book
	liveNodes func() []meta.Node
}

// New returns a forwarder that chooses among the members that liveNodes lists.
func New(book *route.Book, liveNodes func() []meta.Node) *Forwarder {
	return &Forwarder{book, liveNodes}
}

// Send is an [api.Forwarder]. It tries the live storage nodes until one can be reached.
// It gives up on one that is cut off meanwhile, since the client would not: this node still answers its pings.
func (f *Forwarder) Send(ctx context.Context, request func(context.Context, string) *http.Request) (*http.Response, error) {
	for _, to := range candidates(f.liveNodes(), f.book.Alive) {
		addr := f.book.Addr(to.ID)
		if addr == "" {
			continue
		}
		watched, cancel := f.book.WhileAlive(ctx, to.ID)
		resp, err := f.book.Transport.BulkClient().Do(request(watched, "http://"+addr))
		if !errors.Is(err, transport.ErrNotSent) {
			return resp, err // the watch covers the answer's body too, and ends with ctx
		}
		cancel()
	}
	return nil, api.ErrNotForwarded
}

// candidates returns the storage nodes that are in reach, in a random order. Those that should lead nothing come last.
func candidates(live []meta.Node, inReach func(base.NodeID) bool) []meta.Node {
	nodes := slices.DeleteFunc(meta.StorageNode.Among(live), func(m meta.Node) bool { return !inReach(m.ID) })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b meta.Node) int { return cmp.Compare(a.Yield(), b.Yield()) })
	return nodes
}

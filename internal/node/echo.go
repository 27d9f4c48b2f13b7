package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/governor"
	"github.com/quarrytide/tidemark/internal/meta"
)

// A node learns whether its link is full from empty posts to its peers.
const echoPath = "/echo"

func serveEcho(http.ResponseWriter, *http.Request) {}

// pickEcho returns a way to time round trips to some live peer.
func (n *Node) pickEcho() governor.Echo {
	peers := slices.DeleteFunc(n.LiveNodes(), func(m meta.Node) bool { return m.ID == n.Self() })
	if len(peers) == 0 {
		return func(context.Context) (time.Duration, error) { return 0, errors.New("no peer is up") }
	}
	addr := peers[rand.IntN(len(peers))].Addr
	return func(ctx context.Context) (time.Duration, error) {
		began := time.Now()
		err := n.postBulk(ctx, addr+echoPath, http.NoBody)
		return time.Since(began), err
	}
}

package node

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/governor"
	"github.com/quarrytide/tidemark/internal/meta"
)

// A node measures its link by posting ballast to a peer, which drops it.
const echoPath = "/echo"

var ballast [governor.LongestBurst]byte

func serveEcho(w http.ResponseWriter, r *http.Request) {
	if _, err := io.Copy(io.Discard, r.Body); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

// pickEcho returns a way to time bursts to some live peer, or nil.
func (n *Node) pickEcho() governor.Echo {
	peers := slices.DeleteFunc(n.LiveNodes(), func(m meta.Node) bool { return m.ID == n.Self() })
	if len(peers) == 0 {
		return nil
	}
	addr := peers[rand.IntN(len(peers))].Addr
	return func(ctx context.Context, size int) (time.Duration, error) {
		began := time.Now()
		err := n.postBulk(ctx, addr+echoPath, bytes.NewReader(ballast[:size]))
		return time.Since(began), err
	}
}

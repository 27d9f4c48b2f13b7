package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A copy of a folder may have its original's --advertise too. Both would then be vouched for, and run as one node, or a stale one would have the other given up.
// An address leads to only one of them, but a node's calls to its own never leave it. So a starting node has its peers call it back.

// echo is the number that this process waits to be sent at its address. It is zero once that has come.
type echo struct{ awaited atomic.Uint64 }

func (e *echo) init()              { e.awaited.Store(rand.Uint64() | 1) }
func (e *echo) hear(number uint64) { e.awaited.CompareAndSwap(number, 0) }
func (e *echo) isAwaited() bool    { return e.awaited.Load() != 0 }

var errUnreached = errors.New("its peers do not reach it at its --advertise, which may be another node's")

// awaitEcho gives the peers that have just been asked a moment to call back, if none has yet.
func (n *Node) awaitEcho(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, vouchTime)
	defer cancel()
	for n.echo.isAwaited() {
		if wait.For(ctx, retryPause/10) != nil {
			return errUnreached
		}
	}
	return nil
}

// hearsExportNode reports whether one of some members that are export nodes answers. They are all that can call a lone storage node back.
func (n *Node) hearsExportNode(ctx context.Context, members []meta.Node) bool {
	for _, t := range n.askPeers(ctx, exportAddrs(members)) {
		if isMember(meta.ExportNode.Among(members), t.Token) {
			return true
		}
	}
	return false
}

// callBack sends an asker its number, if it wants that.
func (n *Node) callBack(asker vouchQuestion) {
	if asker.CallBack != 0 && asker.Addr != n.Addr {
		n.putQuestion(context.Background(), []string{asker.Addr}, vouchQuestion{Echo: asker.CallBack})
	}
}

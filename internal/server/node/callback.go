package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A copy of a folder may have its original's --advertise too. Both would then be vouched for, and run as one node, or a stale one would have the other given up.
// An address leads to only one of them, but a node's calls to its own never leave it. So a starting node has its peers call it back.

// echo is the number that this process waits to be sent at its address.
type echo struct {
	number uint64
	heard  atomic.Bool
}

func (e *echo) init()           { e.number = rand.Uint64() | 1 }
func (e *echo) isAwaited() bool { return !e.heard.Load() }

// wanted returns the number, or zero once it has come.
func (e *echo) wanted() uint64 {
	if e.isAwaited() {
		return e.number
	}
	return 0
}

// hear returns the answer to a call back, which is empty if the number is another process's.
func (e *echo) hear(number uint64) []byte {
	if number != e.number {
		return nil
	}
	e.heard.Store(true)
	return []byte{1}
}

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
	if asker.CallBack == 0 || asker.Addr == n.Addr {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), vouchTime)
	defer cancel()
	answer, err := n.transport.Call(ctx, asker.Addr, route.MethodVouch, statemachine.Encode(nil, &vouchQuestion{Echo: asker.CallBack}))
	if err == nil && len(answer) == 0 { // the name may have been stale when it was dialled
		n.transport.RedialOpen(asker.Addr)
	}
}

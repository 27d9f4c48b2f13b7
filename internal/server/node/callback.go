package node

import (
	"context"
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// An --advertise may be mistyped, and a clone of a folder may have its original's. A node's calls to its own address never leave it,
// so it has its peers call it back.

var errUnreached = errors.New("its peers do not reach it at its --advertise, which may be another node's")

// hearEcho returns the answer to a call back, which is empty if it was meant for another process.
func (n *Node) hearEcho(process uint64) []byte {
	if process != n.transport.Process() {
		return nil
	}
	n.reached.Store(true)
	return []byte{1}
}

// awaitEcho gives the peers that have just been asked some time to call back, and reports whether any ever has.
func (n *Node) awaitEcho(ctx context.Context, limit time.Duration) bool {
	for began := time.Now(); !n.reached.Load(); {
		if time.Since(began) >= limit || wait.For(ctx, retryPause/20) != nil {
			return false
		}
	}
	return true
}

// knock dials the node's own address, which a lone voter may have no peer to do. Another process of the node that answers there,
// or one that is still starting and may be, takes this one's place in some answers.
func (n *Node) knock(ctx context.Context, answers identity.Answers) {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	twin := n.report()
	if id, process, err := n.transport.Knock(ctx, n.Addr); err == nil && process != twin.Process && (id.Token == twin.Token || id.Token == "") {
		twin.Process, twin.Running = process, true
		answers[n.Addr] = twin
	}
}

// callBack sends an asker its number, if it wants that.
func (n *Node) callBack(ctx context.Context, asker question) {
	if !asker.CallBack || asker.Addr == n.Addr {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	answer, err := n.transport.Call(ctx, asker.Addr, route.MethodReport, statemachine.Encode(nil, &question{Echo: asker.Process}))
	if err == nil && len(answer) == 0 { // the name may have been stale when it was dialled
		n.misled.Store(asker.Process)
		n.transport.RedialOpen(asker.Addr)
	}
}

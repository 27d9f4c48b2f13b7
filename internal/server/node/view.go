package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const refreshTime = 3 * time.Second

// briefing is what the meta leader last told this node.
type briefing struct {
	clock   boottime.Clock
	view    atomic.Pointer[meta.View]
	goodTo  atomic.Int64                  // the [boottime.Now] until which the view may be acted on
	full    atomic.Pointer[[]base.NodeID] // nodes with no disk left
	wanted  chan struct{}                 // has a token if a heartbeat should go now
	mapSeen atomic.Uint64                 // a [meta.MapVersion]

	mu   sync.Mutex
	next chan struct{} // closed when a heartbeat that has yet to be sent is answered
}

func (b *briefing) init() {
	b.wanted, b.next = make(chan struct{}, 1), make(chan struct{})
	b.full.Store(new([]base.NodeID))
}

// request asks for a heartbeat now.
func (b *briefing) request() { wait.Signal(b.wanted) }

// isCurrent reports whether the view may be acted on.
func (b *briefing) isCurrent() bool { return int64(b.clock.Now()) < b.goodTo.Load() }

var errCutOff = base.Errorf(base.Unavailable, "the node has not heard from the meta group lately")

// View implements [api.Cluster].
func (n *Node) View() (*meta.View, error) {
	if err := n.refusal.err(); err != nil {
		return nil, err
	}
	if n.briefing.isCurrent() {
		return n.briefing.view.Load(), nil
	}
	if n.member.Load() == nil {
		return nil, errStarting
	}
	return nil, errCutOff
}

// Refresh implements [api.Cluster].
func (n *Node) Refresh(ctx context.Context) (*meta.View, error) {
	if n.member.Load() == nil {
		return nil, errStarting
	}
	n.briefing.mu.Lock()
	answered := n.briefing.next
	n.briefing.mu.Unlock()
	n.briefing.request()
	select {
	case <-answered:
		return n.View()
	case <-ctx.Done():
	case <-time.After(refreshTime):
	}
	return nil, errCutOff
}

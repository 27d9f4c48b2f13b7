// Package directory holds a node's view of the cluster, and says whether the node may serve by it. Heartbeats keep it up to date.
//
// Invariants:
//   - [Directory.View] succeeds only while the node has heard from the meta leader lately, and has no reason to refuse.
//   - [Directory.Refresh] goes only by a heartbeat that was sent after the call.
package directory

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const refreshTime = 3 * time.Second

// ErrStarting is the answer of a node that is not yet acting as a member.
var ErrStarting = base.Errorf(base.Unavailable, "the node has not joined a cluster yet")

// Config is the parts of a node that a [Directory] works with.
type Config struct {
	Clock boottime.Clock
	Book  *route.Book
	Meta  *control.Client
	// Member returns the node's id, or zero until its replicas have started.
	Member func() base.NodeID
}

// Directory holds what the meta leader last told a node. It is safe for concurrent use.
type Directory struct {
	cfg     Config
	view    atomic.Pointer[meta.View]
	term    atomic.Uint64                 // of the meta leader that sent the view
	goodTo  atomic.Int64                  // the [boottime.Now] until which the view may be acted on
	full    atomic.Pointer[[]base.NodeID] // nodes with no disk left
	refusal atomic.Pointer[base.Error]
	wanted  chan struct{} // has a token if a heartbeat should go now

	mu   sync.Mutex
	next chan struct{} // closed when a heartbeat that has yet to be sent is answered
}

// New returns a directory that has no view yet.
func New(cfg Config) *Directory {
	d := &Directory{cfg: cfg, wanted: make(chan struct{}, 1), next: make(chan struct{})}
	d.SetFull(nil)
	return d
}

// Self returns the node's id, or zero until its replicas have started.
func (d *Directory) Self() base.NodeID { return d.cfg.Member() }

// Last returns the latest view, however old, or nil if there has been none.
func (d *Directory) Last() *meta.View { return d.view.Load() }

// Term returns that of a meta leader whose catalog is no later than what [Directory.Last] returns from now on.
func (d *Directory) Term() uint64 { return d.term.Load() }

// IsCurrent reports whether the view may be acted on.
func (d *Directory) IsCurrent() bool { return d.IsCurrentAt(d.cfg.Clock.Now()) }

// IsCurrentAt is [Directory.IsCurrent] at some [boottime.Now].
func (d *Directory) IsCurrentAt(now time.Duration) bool { return int64(now) < d.goodTo.Load() }

// Full returns the nodes that have no disk left.
func (d *Directory) Full() []base.NodeID { return *d.full.Load() }

// RequestHeartbeat asks for a heartbeat now, and does not wait for it.
func (d *Directory) RequestHeartbeat() { wait.Signal(d.wanted) }

var errCutOff = base.Errorf(base.Unavailable, "the node has not heard from the meta group lately")

// View returns the cached catalog, without I/O. It fails with Unavailable if the node must not serve by that.
func (d *Directory) View() (*meta.View, error) {
	if refusal := d.Refusal(); refusal != nil {
		return nil, refusal
	}
	if d.IsCurrent() {
		return d.view.Load(), nil
	}
	if d.Self() == 0 {
		return nil, ErrStarting
	}
	return nil, errCutOff
}

// Refresh returns a view that shows every change made before the call.
func (d *Directory) Refresh(ctx context.Context) (*meta.View, error) {
	if d.Self() == 0 {
		return nil, ErrStarting
	}
	d.mu.Lock()
	answered := d.next
	d.mu.Unlock()
	d.RequestHeartbeat()
	select {
	case <-answered:
		return d.View()
	case <-ctx.Done():
	case <-time.After(refreshTime):
	}
	return nil, errCutOff
}

// LiveNodes returns the members that are neither lost nor down.
func (d *Directory) LiveNodes() []meta.Node {
	view, down := d.view.Load(), d.cfg.Book.Down()
	if view == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(view.Nodes), func(m meta.Node) bool { return m.Lost || slices.Contains(down, m.ID) })
}

// Package damage decides what a node does when it cannot go on: whether it stops, starts again, repairs its store in place, or has its peers rebuild it.
//
// Invariants:
//   - A store whose log is damaged is never used again.
//   - A store is set aside only once the cluster has given it up. The node then carries on as a new member.
package damage

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Config is the parts of a node that a [Handler] works with.
type Config struct {
	Addr      string
	Join      []string
	FS        vfs.FS
	Folder    *folder.Folder
	Book      *route.Book
	Directory *directory.Directory
	Peers     *peers.Service
	Governor  *governor.Governor
	Logger    *slog.Logger
	// Log returns the node's log, or nil while that is not open.
	Log func() *raftlog.Log

	// Quit has the process stop in order. Quitting is closed once that has begun, and it takes less than StopTime.
	Quit     func()
	Quitting <-chan struct{}
	StopTime time.Duration
	// Die ends the process at once, or starts it again. badBlock says that it starts again on the same store.
	Die func(restart, badBlock bool)
}

// Handler deals with the faults of one process.
type Handler struct {
	cfg      Config
	life     context.Context
	failing  sync.Once // handles the first fatal fault
	restarts bool      // what came of that
	damaged  atomic.Bool
	forked   atomic.Bool
}

// New returns a handler whose work in the background ends with ctx.
func New(ctx context.Context, cfg Config) *Handler { return &Handler{cfg: cfg, life: ctx} }

// Damaged reports whether the node runs on a store with a bad block, until the cluster can spare that.
func (h *Handler) Damaged() bool { return h.damaged.Load() }

func untrustworthy(err error) bool {
	return errors.Is(err, folder.ErrDamaged) || errors.Is(err, raftlog.ErrCorrupt) || store.IsCorrupt(err)
}

// NeedsRebuilding reports whether err is the fault of this node's data, and there may be a peer to rebuild that from.
func (h *Handler) NeedsRebuilding(err error) bool {
	return untrustworthy(err) && h.hasPeer()
}

// hasPeer reports whether some other node may be a storage node. Addresses count only if the members are unknown, since one machine has many.
func (h *Handler) hasPeer() bool {
	id := h.cfg.Folder.Identity()
	if len(id.Members) == 0 {
		return slices.ContainsFunc(h.cfg.Join, func(addr string) bool { return addr != h.cfg.Addr })
	}
	return slices.ContainsFunc(meta.StorageNode.Among(id.Members), func(m meta.Node) bool { return m.ID != id.Node && !m.Lost })
}

// quitRemoved ends the process without a failure, and keeps the folder from starting again.
func (h *Handler) quitRemoved() {
	h.cfg.Logger.Info("this node has been drained and removed, or given up; its folder is left as it is")
	if h.cfg.Folder.Identity().Node != 0 { // an identity that cannot be read stays as it is
		if err := h.cfg.Folder.MarkRemoved(); err != nil {
			h.Fail(err)
		}
	}
	h.cfg.Quit()
}

// Fail stops the process. If its data is at fault it starts again, to be rebuilt from its peers or to serve around a bad block.
func (h *Handler) Fail(err error) {
	if h.damaged.Load() && store.IsCorrupt(err) {
		h.abandonWork(err)
	}
	h.failing.Do(func() {
		h.cfg.Logger.Error("the node cannot go on", "error", err)
		if store.IsCorrupt(err) {
			h.restarts = h.cfg.Folder.MarkBadBlock() == nil
		} else {
			h.restarts = h.NeedsRebuilding(err) && h.cfg.Folder.MarkDamaged() == nil
		}
	})
	h.restartIf(h.restarts, h.restarts && store.IsCorrupt(err))
}

// Restart starts the process again, unless it has been told to stop.
func (h *Handler) Restart() { h.restartIf(true, false) }

// RestartForBadBlock is [Handler.Restart] for a process that has met a bad block, or is rid of one.
func (h *Handler) RestartForBadBlock() { h.restartIf(true, true) }

// restartIf ends the process, and starts it again if that is wanted and it has not been told to stop.
func (h *Handler) restartIf(wanted, badBlock bool) {
	wanted = wanted && !h.IsStopping()
	h.cfg.Die(wanted, wanted && badBlock)
}

// abandonWork holds up the one goroutine that has met a bad block, for as long as the process lasts.
// Nothing can unwind from there, and the node's votes and its log, which do not read the store, are still needed.
func (h *Handler) abandonWork(err error) {
	h.cfg.Logger.Error("some work waits until this node is rebuilt", "error", err)
	<-h.cfg.Quitting
	time.Sleep(h.cfg.StopTime) // by when the process has ended, unless this is the goroutine that would end it
	h.cfg.Die(false, false)
}

// Leave handles the news that this store is no longer a member. It does not return.
func (h *Handler) Leave(removed bool) {
	if !removed {
		h.Fail(ErrGivenUp)
	}
	h.TestifyAsRemoved(h.life)
	h.quitRemoved()
	<-h.life.Done()
	runtime.Goexit()
}

// IsStopping reports whether the process has been told to stop.
func (h *Handler) IsStopping() bool {
	select {
	case <-h.cfg.Quitting:
		return true
	default:
		return false
	}
}

// Package membership carries out what package identity decides: when a process may start to act as its node, which peers it admits, and when it must stop.
// A store takes part in no Raft group until its process has been let run.
package membership

import (
	"context"
	"log/slog"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/damage"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/server/node/witness"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/system/boottime"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Config is the parts of a node that a [Guard] works with.
type Config struct {
	Addr      string
	Clock     boottime.Clock
	Folder    *folder.Folder
	Transport *transport.Transport
	Book      *route.Book
	Directory *directory.Directory
	Peers     *peers.Service
	Inquiry   *witness.Inquiry
	Damage    *damage.Handler
	Logger    *slog.Logger
	// Log returns the node's log, or nil while that is not open.
	Log func() *raftlog.Log
	// Self returns the node as the catalog should list it.
	Self func() meta.Node
	// Checkpoint saves the replicas, within a bounded time.
	Checkpoint func()
}

// Guard keeps one process from acting as its node when it must not.
type Guard struct {
	cfg  Config
	life context.Context

	lastAtStart base.NodeID // the highest id that the folder knew then
	callsOwed   int         // counted by [Guard.AwaitStart], and then by [Guard.Watch]
}

// New returns a guard whose loops end with ctx.
func New(ctx context.Context, cfg Config) *Guard { return &Guard{cfg: cfg, life: ctx} }

// Package upkeep runs the background loops that look after a node's replicas and its disk. They create and remove
// replicas, split ranges, drop ended pins, settle abandoned transactions, keep history and the cache within their budget,
// and describe the node's ranges for the meta leader.
package upkeep

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// Config is the parts of a node that a [Keeper] looks at and acts on.
type Config struct {
	Role        meta.NodeRole
	Host        *replica.Host
	Coordinator *txn.Coordinator
	Ranges      *route.Map
	Book        *route.Book
	Transport   *transport.Transport
	Governor    *governor.Governor
	Exports     *export.Service
	Logger      *slog.Logger

	FS              vfs.FS
	Dir             string // the node's folder, whose disk is watched
	SplitBytes      int64
	CacheBytes      int64
	ExportDiskBytes int64

	// Nudged has room for one token, which asks for a round now.
	Nudged chan struct{}
	// ProcessCPU returns the CPU time that the process has used.
	ProcessCPU func() time.Duration
	// Now returns the cluster's time.
	Now func() base.Time
	// View returns the node's cached catalog, or an error if that is out of date.
	View func() (*meta.View, error)
	// MapVersion returns the version of Ranges.
	MapVersion func() meta.MapVersion
	// RequestHeartbeat asks the node to report to the meta leader now.
	RequestHeartbeat func()
	// Remember saves what the node needs to find its cluster after a restart.
	Remember func(*meta.View) error
}

// New returns a node's keeper. On an export node it starts the feed of the observers.
func New(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, began: time.Now(), ctx: context.Background(), unpins: rate.NewLimiter(unpinsPerSecond, 1), founding: make(chan struct{}, 1)}
	k.diskBudget.keeper = k
	k.diskBudget.last.Store(&meta.Budget{Limit: cfg.ExportDiskBytes})
	if cfg.Role == meta.ExportNode {
		k.feed = cfg.Host.StartFeed(directory{k})
	}
	return k
}

// Start starts the loops, which run until ctx ends.
func (k *Keeper) Start(ctx context.Context) {
	k.ctx = ctx
	go k.run()
	go k.diskBudget.run()
	go k.keepRoom()
}

// Feed returns the feed of an export node's observers, or nil on a storage node.
func (k *Keeper) Feed() *observer.Feed { return k.feed }

// Package node assembles one process, starts it and stops it. Each of its jobs has a package in this folder.
//
// The parts that [node.assemble] makes work from the start. Those of a [member] need an id, and the replicas.
package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/server/api"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/listener"
	"github.com/quarrytide/tidemark/internal/server/logging"
	"github.com/quarrytide/tidemark/internal/server/node/carryover"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/clustertime"
	"github.com/quarrytide/tidemark/internal/server/node/damage"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/housekeeping"
	"github.com/quarrytide/tidemark/internal/server/node/join"
	"github.com/quarrytide/tidemark/internal/server/node/membership"
	"github.com/quarrytide/tidemark/internal/server/node/operator"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/server/node/witness"
	"github.com/quarrytide/tidemark/internal/server/upkeep"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// node is one process.
type node struct {
	Config
	life    context.Context // ends when [Run] returns, and every goroutine of the node ends with it
	started time.Time
	secrets meta.SecretIDs

	folder    *folder.Folder
	transport *transport.Transport
	book      *route.Book
	meta      *control.Client
	ranges    route.Map
	governor  *governor.Governor
	nearest   nearest
	exports   *export.Service
	metrics   *prometheus.Registry

	clock     *clustertime.Clock
	leases    *clustertime.Leases
	directory *directory.Directory
	catalog   *catalog.Client

	peers       *peers.Service
	joiner      *join.Joiner
	inquiry     *witness.Inquiry
	operator    *operator.Service
	damage      *damage.Handler
	membership  *membership.Guard
	housekeeper *housekeeping.Keeper
	lastWords   *carryover.Keeper

	run            uint64            // the number of this process's run
	inheritedTrust replica.DiskTrust // from the process that this one has replaced
	succeeded      *carryover.Word   // that process's, if it was upheld

	log      atomic.Pointer[raftlog.Log]
	member   atomic.Pointer[member] // once it has joined
	joined   chan struct{}
	quit     context.CancelFunc
	quitting <-chan struct{}
}

// Run runs a node until ctx ends, and then hands its work to others.
func Run(ctx context.Context, cfg Config) error {
	cfg.Logger = logging.Limit(cfg.Logger)
	cfg.fillIn(cfg.Dir)
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	n := &node{Config: cfg, life: life, started: cfg.Clock.Wall(), metrics: prometheus.NewRegistry(), joined: make(chan struct{})}
	n.secrets = meta.SecretIDs{Own: transport.SecretID(cfg.Secret), Other: transport.SecretID(cfg.OtherSecret)}
	ctx, n.quit = context.WithCancel(ctx)
	defer n.quit()
	n.quitting = ctx.Done()
	reserveDescriptors()
	var err error
	if n.folder, err = folder.Open(cfg.FS, cfg.Dir); err != nil {
		return err
	}
	defer n.folder.Close()
	n.folder.Latest = cfg.Release
	if err := store.MakeRoom(n.FS, n.folder.Data("store"), n.Logger); err != nil {
		n.Logger.Warn("could not delete the store's unfinished files", "error", err)
	}
	upkeep.SpendReserve(n.FS, n.Dir, n.Logger)
	if err := n.folder.SettleRole(cfg.Role); err != nil {
		return err
	}
	if err := n.assemble(); err != nil {
		return err
	}
	n.startPace()

	public := n.transport.Listen(cfg.Listener)
	if cfg.TLS != nil {
		public = listener.WithTLS(public, cfg.TLS)
	}
	handler := api.New(api.Config{
		Cluster: n.facade(), Exports: n.exports, Secret: cfg.Secret, OtherSecret: cfg.OtherSecret, Logger: cfg.Logger, Metrics: n.metrics,
		ObserveRead: func(d time.Duration) { n.governor.Observe(governor.Read, d) }, Governor: n.governor,
		Forward: n.forwarder(), PublicPath: cfg.PublicURL.Path, Memory: cfg.Memory.Scale,
		Clock: cfg.Clock,
	})
	n.acceptForwarded(handler)
	server := listener.NewServer(api.InCluster(handler, n.clusterNamer()), cfg.Logger, listener.ConnectionLimit(), cfg.Memory.Scale)
	go func() { _ = server.Serve(listener.WithHalfClose(public)) }() // it ends only when it is closed
	defer n.close(server)

	m, err := n.becomeMemberUnlessStopped(ctx)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // being stopped is no failure
	}
	if err != nil {
		return err
	}
	n.Logger.Info("started", "node", m.host.Node, "role", n.folder.Role().String(), "url", cfg.URL, "memory_limit", cfg.Memory.Limit)
	<-ctx.Done()
	n.stop(m, handler, server)
	return nil
}

package node

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/server/ingest"
	"github.com/quarrytide/tidemark/internal/server/monitoring"
	"github.com/quarrytide/tidemark/internal/server/node/footprint"
	"github.com/quarrytide/tidemark/internal/server/node/heartbeat"
	"github.com/quarrytide/tidemark/internal/server/node/machines"
	"github.com/quarrytide/tidemark/internal/server/node/raftnet"
	"github.com/quarrytide/tidemark/internal/server/node/rows"
	"github.com/quarrytide/tidemark/internal/server/node/split"
	"github.com/quarrytide/tidemark/internal/server/node/txnlink"
	"github.com/quarrytide/tidemark/internal/server/scrub"
	"github.com/quarrytide/tidemark/internal/server/upkeep"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/delays"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// member is the parts of a node that need an id.
type member struct {
	host   *replica.Host
	feed   *observer.Feed // nil on a storage node
	router *route.Router

	link        *txnlink.Link
	coordinator *txn.Coordinator
	writes      *admission.Writes
	rows        *rows.Service
	splitter    *split.Splitter
	ingest      *ingest.Service

	heartbeats *heartbeat.Sender
	keeper     *upkeep.Keeper
	scrubber   *scrub.Scrubber
	footprint  *footprint.Watcher
	syncs      *monitoring.Syncs
}

// startMember starts the replicas and the loops. They run until the node's life ends.
func (n *node) startMember(db *store.Store) (*member, error) {
	id := n.folder.Identity()
	n.book.Learn(id.Members)
	n.clock.Resume(id.Boot)
	disk, err := n.FS.GetDiskUsage(n.Dir)
	if err != nil {
		return nil, err
	}
	m := &member{syncs: monitoring.NewSyncs(n.metrics)}
	network, nudged := raftnet.New(n.book, n.governor), make(chan struct{}, 1)
	delayed := delays.New(n.Logger)
	var others []base.NodeID
	for _, other := range meta.StorageNode.Among(id.Members) {
		if other.ID != id.Node && !other.Lost {
			others = append(others, other.ID)
		}
	}
	m.host, err = replica.Start(replica.Config{
		Node: id.Node, Log: n.log.Load(), Store: db, Network: network, Combiner: n.transport.Combiner(), Logger: n.Logger, Clock: n.Clock.Now, Damaged: n.damage.Damaged(), Peers: others,
		// Each entry of the log has a place in an index in memory.
		LogBytes: min(int64(disk.TotalBytes/32), max(n.Memory.Scale.Bytes(512<<20), 128<<20)), Memory: n.Memory.Scale,
		Forked: n.damage.NoteFork, InheritedTrust: n.inheritedTrust, MaybeRolledBack: n.inquiry.MaybeRolledBack, Alone: n.housekeeper.NoteAlone, Open: machines.Open, Changed: func() { wait.Signal(nudged) }, Fail: n.damage.Fail, PaceCopy: network.PaceCopy,
		Waiting: txnlink.NewInquirer(n.life, n.meta).NoteWaiter,
		LooksUp: ranges.Recalls, Version: n.transport.Version, Gate: machines.Gate(n.Release, n.transport.Version),
		Restart: n.damage.RestartForBadBlock, Down: n.book.Down, Delays: delayed,
		Synced: func(d time.Duration) {
			n.governor.Observe(governor.Sync, d)
			m.syncs.Observe(d)
			delayed.Note(delays.Sync, d, 0, 0)
		},
	})
	if err != nil {
		n.damage.Fail(err)
	}
	context.AfterFunc(n.life, m.host.Close)
	m.router = route.New(&n.ranges, m.host, n.book)
	m.writes = admission.NewWrites()
	m.router.OnRound, m.router.Workers = m.writes.Answered, wait.NewWorkers(n.life)
	m.link = txnlink.New(n.life, txnlink.Config{Router: m.router, Meta: n.meta, Catalog: n.catalog, Directory: n.directory, Clock: n.clock, Metrics: n.metrics, Delays: delayed})
	m.coordinator = txn.NewCoordinator(id.Node, m.link)
	m.keeper = upkeep.New(upkeep.Config{
		Role: n.folder.Role(), Host: m.host, Coordinator: m.coordinator, Ranges: &n.ranges, Book: n.book, Transport: n.transport,
		Governor: n.governor, Exports: n.exports, Logger: n.Logger,
		FS: n.FS, ProcessCPU: n.Cores.ProcessCPU, Dir: n.Dir, SplitBytes: n.SplitBytes, CacheBytes: n.CacheBytes, ExportDiskBytes: n.ExportDiskBytes,
		Nudged: nudged, Now: n.clock.Now, View: n.directory.View, RequestHeartbeat: n.directory.RequestHeartbeat,
		Remember:   func(view *meta.View) error { return m.heartbeats.Remember(view) },
		MapVersion: func() meta.MapVersion { return m.heartbeats.MapVersion() },
	})
	m.feed, m.scrubber = m.keeper.Feed(), n.damage.NewScrubber(m.host)
	m.rows = rows.New(rows.Config{
		Directory: n.directory, Clock: n.clock, Book: n.book, Ranges: &n.ranges, Router: m.router,
		Link: m.link, Coordinator: m.coordinator, Writes: m.writes, Governor: n.governor, Feed: m.feed, Delays: delayed,
	})
	m.splitter = split.New(split.Config{Cluster: m.link, Ranges: &n.ranges, Meta: n.meta, Directory: n.directory, Memory: n.Memory.Scale})
	m.footprint = footprint.New(footprint.Config{Role: n.folder.Role(), Dir: n.Dir, Machine: n.Cores, Governor: n.governor})
	m.heartbeats = heartbeat.New(n.life, heartbeat.Config{
		Machine: n.Clock, Clock: n.clock, Leases: n.leases, Folder: n.folder, Book: n.book, Meta: n.meta, Catalog: n.catalog, Directory: n.directory,
		Peers: n.peers, Inquiry: n.inquiry, Damage: n.damage, Host: m.host, Router: m.router, Writes: m.writes, Keeper: m.keeper,
		Governor: n.governor, Footprint: m.footprint, Exports: n.exports, Logger: n.Logger, Reachable: n.transport.Probe, Load: n.load, Self: n.self,
	})
	m.ingest = n.startIngest(m)
	if err := n.joiner.BootstrapMeta(m.host); err != nil {
		return nil, err
	}
	n.member.Store(m)
	n.operator.TellReplicas()
	network.ServeBulk(m.host)
	n.registerMetrics(m)

	go n.meta.Lead(n.life, control.Config{
		Host: m.host, Router: m.router, Cluster: m.link, Book: n.book, Logger: n.Logger,
		Occupant: n.peers.Occupant, Crashed: n.crashed, MaxExports: n.MaxExports, MemoryLimit: n.Memory.Limit, DeadAfter: n.DeadAfter, ExportDeadAfter: n.ExportDeadAfter, OneObserver: n.OneObserver,
	})
	n.leases.Start(n.life, m.host)
	go m.heartbeats.Run()
	go n.housekeeper.Run(m.host, id.LoneVoter)
	go n.housekeeper.KeepDiscards(m.host)
	go n.peers.KeepRoster()
	go n.lastWords.Run(m.host)
	go m.scrubber.Run(n.life)
	if n.damage.Damaged() {
		go n.damage.Repair(m.host)
	}
	go m.footprint.Run(n.life)
	go n.membership.CallAbsent()
	go n.membership.SeekOtherHistories()
	go network.KeepTunnels(n.life, m.host)
	go n.membership.Watch()
	go n.inquiry.Run(m.host, &m.router.Outages)
	m.keeper.Start(n.life)
	return m, nil
}

// memberID returns the node's id, or zero until its replicas have started.
func (n *node) memberID() base.NodeID {
	if m := n.member.Load(); m != nil {
		return m.host.Node
	}
	return 0
}

func (n *node) startIngest(m *member) *ingest.Service {
	return ingest.Start(n.life, ingest.Config{
		Host: m.host, Ranges: &n.ranges, Book: n.book, Router: m.router, Governor: n.governor, Logger: n.Logger,
		View: n.directory.View, Refresh: n.directory.Refresh, HasRoom: m.keeper.HasRoom,
		Propose: func(ctx context.Context, c *meta.Command) (meta.Result, error) {
			resp, err := n.catalog.Ask(ctx, &control.Request{Command: c})
			return resp.Result, err
		},
	})
}

// host returns the node's replicas, or nil until they have started.
func (n *node) host() *replica.Host {
	if m := n.member.Load(); m != nil {
		return m.host
	}
	return nil
}

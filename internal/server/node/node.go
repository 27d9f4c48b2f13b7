// Package node puts one process together: its disk, its replicas, its HTTP interface,
// and the loops that keep it in step with the meta group.
//
// Invariants:
//   - A node serves users only while it has heard from the meta leader lately.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/server/api"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/listener"
	"github.com/quarrytide/tidemark/internal/server/logging"
	"github.com/quarrytide/tidemark/internal/server/node/catalog"
	"github.com/quarrytide/tidemark/internal/server/node/clustertime"
	"github.com/quarrytide/tidemark/internal/server/node/damage"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/forward"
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
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Config is how a node is started.
type Config struct {
	Machine

	Dir      string
	Listener net.Listener
	Addr     string // at which peers reach the listener
	URL      string // at which clients do
	Join     []string
	Role     *meta.NodeRole // nil for the folder's own, or storage if the folder is new
	Zone     string
	Secret   []byte
	TLS      *tls.Config // for clients; nil for plain text
	Logger   *slog.Logger

	// OtherSecret, if it is set, is accepted wherever Secret is. Nothing is signed with it.
	OtherSecret []byte

	// PublicURL, unless it is empty, is what partners are given in place of URL.
	PublicURL url.URL

	// TrustDisks gives at every start the word that the disk was not put back from an image.
	TrustDisks bool

	SplitBytes int64
	MaxExports int
	DeadAfter  time.Duration
	CacheBytes int64 // of rendered pieces on disk; zero for a share of the disk
	Memory     memory.Plan
	// ExportDeadAfter, unless it is zero, takes the place of DeadAfter for export nodes.
	ExportDeadAfter time.Duration
	// ExportDiskBytes bounds the files of history and of the cache together. Zero is a third of the disk, or all of an export node's.
	ExportDiskBytes int64

	// Die ends the process at once, or starts it again. It is for faults that nothing can unwind from, and does not return.
	// The next process gets the text as its Carryover. That must never be written to a disk.
	Die       func(restart bool, text string)
	Carryover string
}

// Node is one process.
type Node struct {
	Config
	life        context.Context // ends when [Run] returns, and every goroutine of the node ends with it
	started     time.Time
	secrets     meta.SecretIDs
	folder      *folder.Folder
	transport   *transport.Transport
	book        *route.Book
	meta        *control.Client
	ranges      route.Map
	exports     *export.Service
	metrics     *prometheus.Registry
	housekeeper *housekeeping.Keeper
	membership  *membership.Guard
	damage      *damage.Handler
	operator    *operator.Service
	inquiry     *witness.Inquiry
	joiner      *join.Joiner
	peers       *peers.Service
	catalog     *catalog.Client
	directory   *directory.Directory
	clock       *clustertime.Clock
	leases      *clustertime.Leases
	governor    *governor.Governor

	run      uint64           // the number of this process's run
	heritage replica.Heritage // from the process that this one has replaced
	emptied  bool             // it is a member, and has deleted its store on purpose

	log      atomic.Pointer[raftlog.Log]
	member   atomic.Pointer[member] // once it has joined
	joined   chan struct{}
	quit     context.CancelFunc
	quitting <-chan struct{}
}

const (
	handOverTime = 3 * time.Second
	drainTime    = 2 * time.Second
)

// Run runs a node until ctx ends, and then hands its work to others.
func Run(ctx context.Context, cfg Config) error {
	cfg.Logger = logging.Limit(cfg.Logger)
	cfg.fillIn(cfg.Dir)
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	n := &Node{Config: cfg, life: life, started: cfg.Clock.Wall(), metrics: prometheus.NewRegistry(), joined: make(chan struct{})}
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
	if err := n.folder.SettleRole(cfg.Role); err != nil {
		return err
	}
	if err := n.assemble(); err != nil {
		return err
	}
	defer n.transport.Close()
	defer n.exports.Close()

	public := n.transport.Listen(cfg.Listener)
	if cfg.TLS != nil {
		public = listener.WithTLS(public, cfg.TLS)
	}
	handler := api.New(api.Config{
		Cluster: n.cluster(), Exports: n.exports, Secret: cfg.Secret, OtherSecret: cfg.OtherSecret, Logger: cfg.Logger, Metrics: n.metrics,
		ObserveRead: func(d time.Duration) { n.governor.Observe(governor.Read, d) }, Governor: n.governor,
		Forward: n.forwarder(), PublicPath: cfg.PublicURL.Path, Memory: cfg.Memory.Scale,
		Clock: cfg.Clock,
	})
	n.acceptForwarded(handler)
	server := listener.NewServer(handler, cfg.Logger, listener.ConnectionLimit(), cfg.Memory.Scale)
	go func() { _ = server.Serve(listener.WithHalfClose(public)) }() // it ends only when it is closed
	defer server.Close()

	m, err := n.becomeMemberUnlessStopped(ctx)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // being stopped is no failure
	}
	if err != nil {
		return err
	}
	n.Logger.Info("started", "node", m.host.Node, "role", n.folder.Role().String(), "url", cfg.URL, "memory_limit", cfg.Memory.Limit)
	<-ctx.Done()

	n.Logger.Info("stopping")
	within(handOverTime, func(ctx context.Context) { n.withdraw(ctx, m) })
	// Downloads are cut off after this, and resume elsewhere.
	within(drainTime, func(ctx context.Context) {
		var streams sync.WaitGroup
		streams.Go(func() { handler.CloseStreams(ctx) })
		_ = server.Shutdown(ctx)
		streams.Wait()
	})
	// The log has everything, so the checkpoint only shortens the next start. A full disk must not keep the node from stopping.
	wait.AtMost(drainTime, func() {
		n.housekeeper.NoteReached()
		m.host.Checkpoint()
	})
	return nil
}

func within(limit time.Duration, f func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	f(ctx)
}

// assemble makes the parts that work before the node is a member.
func (n *Node) assemble() (err error) {
	if n.transport, err = transport.New(transport.Config{
		Addr: n.Addr, Dial: n.Dial, Secret: n.Secret, OtherSecret: n.OtherSecret, Logger: n.Logger, Memory: n.Memory.Scale,
		Latest: n.Release, Raising: n.saveVersion,
		Refused:  func(caller transport.Identity, addr string) { n.peers.NoteCaller(caller, addr) },
		Learning: n.noteRun, Learned: func() { n.peers.SaveSoon() },
	}); err != nil {
		return err
	}
	n.book = route.NewBook(n.transport)
	n.meta = control.NewClient(n.transport, n.metaCandidates)
	n.meta.Clock, n.meta.Crew = n.Clock, wait.NewCrew(n.life)
	n.governor = governor.Start(n.life, governor.Config{
		Dedicated: n.folder.Role() == meta.ExportNode, Loopback: n.onLoopback(), Machine: n.Cores,
	})
	n.transport.OnRoundTrip(func(_ string, rtt time.Duration) { n.governor.Observe(governor.Peer, rtt) })
	n.clock, n.leases = clustertime.NewClock(n.Clock), clustertime.NewLeases(n.Clock, n.folder, n.Logger)
	n.directory = directory.New(directory.Config{Clock: n.Clock, Book: n.book, Meta: n.meta, Member: n.memberID})
	n.catalog = catalog.New(catalog.Config{Meta: n.meta, Directory: n.directory, Folder: n.folder, Clock: n.Clock, Release: n.Release})
	n.peers = peers.New(n.life, peers.Config{
		Addr: n.Addr, Join: n.Join, Folder: n.folder, Transport: n.transport, Book: n.book, Directory: n.directory, Catalog: n.catalog,
		Logger: n.Logger, Log: n.log.Load, Host: n.host, Orders: func() (bool, []base.NodeID) { return n.operator.Orders() },
	})
	n.joiner = join.New(n.life, join.Config{
		Addr: n.Addr, SplitBytes: n.SplitBytes, Release: n.Release, Folder: n.folder, Transport: n.transport, Peers: n.peers, Catalog: n.catalog,
		Logger: n.Logger, Self: n.self, Joined: n.joined,
	})
	n.inquiry = witness.New(n.life, witness.Config{
		Folder: n.folder, Book: n.book, Directory: n.directory, Peers: n.peers, Logger: n.Logger, Log: n.log.Load, Run: func() uint64 { return n.run },
	})
	n.operator = operator.New(n.life, operator.Config{
		Started: n.started, TrustDisks: n.TrustDisks, Folder: n.folder, Transport: n.transport, Directory: n.directory, Catalog: n.catalog,
		Peers: n.peers, Inquiry: n.inquiry, Logger: n.Logger, Host: n.host, Load: n.load,
	})
	n.damage = damage.New(n.life, damage.Config{
		Addr: n.Addr, Join: n.Join, FS: n.FS, Folder: n.folder, Book: n.book, Directory: n.directory, Peers: n.peers, Governor: n.governor,
		Logger: n.Logger, Log: n.log.Load, Quit: n.quit, Quitting: n.quitting, StopTime: handOverTime + 3*drainTime, Die: n.die,
	})
	n.membership = membership.New(n.life, membership.Config{
		Addr: n.Addr, Clock: n.Clock, Folder: n.folder, Transport: n.transport, Book: n.book, Directory: n.directory, Peers: n.peers,
		Inquiry: n.inquiry, Damage: n.damage, Logger: n.Logger, Log: n.log.Load, Self: n.self, ClearObservers: n.clearObservers,
	})
	n.housekeeper = housekeeping.New(n.life, housekeeping.Config{
		Folder: n.folder, Book: n.book, Ranges: &n.ranges, Directory: n.directory, Catalog: n.catalog, Peers: n.peers, Logger: n.Logger, Log: n.log.Load,
		Pressure: func() control.Pressure { return control.PressureOf(n.member.Load().keeper.Load()) },
	})
	n.handlePeers()

	if err := n.settleDiskLimits(); err != nil {
		return err
	}
	// Disk format 1 may have left hard links here, which would keep deleted files on the disk.
	if err := n.FS.RemoveAll(filepath.Join(n.Dir, "checkpoints")); err != nil {
		return err
	}
	var held int64
	if n.folder.Role() == meta.ExportNode {
		held = n.Memory.Spare()
	}
	n.exports, err = export.New(export.Config{
		Source: n.cluster(), Governor: n.governor, Peers: n.transport.BulkClient(), Mux: n.transport.BulkMux(),
		CacheDir: n.CacheDir, CacheBytes: min(n.CacheBytes, n.ExportDiskBytes), Memory: n.Memory.Scale, HeldBytes: held,
		Logger: n.Logger, Metrics: n.metrics,
	})
	return err
}

// becomeMember opens the node's store, or a new one if that is damaged, and starts its replicas.
func (n *Node) becomeMember(ctx context.Context) (*member, error) {
	db, err := n.openData(ctx)
	if n.damage.NeedsRebuilding(err) {
		n.directory.Refuse(fmt.Sprintf("it keeps its data in place until the cluster can spare it: %v", err))
		if err = n.damage.GiveUpData(ctx, err); err == nil {
			n.directory.LiftRefusal()
			db, err = n.openData(ctx)
		}
	}
	if err == nil && n.folder.Identity().Node == 0 {
		err = n.joiner.Join(ctx)
	}
	if err == nil {
		err = n.settleVersion()
	}
	if err != nil {
		return nil, err
	}
	n.membership.Identify(n.run)
	close(n.joined)
	return n.startMember(db)
}

func (n *Node) openData(ctx context.Context) (*store.Store, error) {
	err := n.folder.Load()
	if host.DiskIsFull(err) { // not even a new identity fits
		if err = n.housekeeper.MakeRoomToJoin(ctx, n.hasRoomToJoin); err == nil {
			err = n.folder.Load()
		}
	}
	if err != nil {
		return nil, err
	}
	id := n.folder.Identity()
	switch {
	case id.Removed:
		return nil, n.errRemoved()
	case n.folder.HasBadBlock():
		if err := n.damage.MindBadBlock(ctx); err != nil {
			return nil, err
		}
	}
	if id.Node == 0 {
		if err := n.housekeeper.MakeRoomToJoin(ctx, n.hasRoomToJoin); err != nil {
			return nil, err
		}
	}
	var db *store.Store
	if err = n.openLog(); err == nil {
		err = n.start(ctx)
	}
	if err == nil {
		db, err = store.Open(store.Config{
			FS: n.FS, Dir: n.folder.Data("store"), MustExist: id.Node != 0 && !n.emptied, CacheBytes: n.Memory.Rows, Memory: n.Memory.Scale,
			HistoryBytes: upkeep.UsableBytes(n.ExportDiskBytes), Damaged: n.damage.Damaged(), Logger: n.Logger, Fail: n.damage.Fail,
		})
	}
	if err != nil {
		if log := n.log.Swap(nil); log != nil {
			err = errors.Join(err, log.Close())
		}
		return nil, err
	}
	n.AtExit(n.log.Load())
	n.AtExit(db)
	return db, nil
}

// openLog opens the log, after which the node answers its peers' questions.
func (n *Node) openLog() error {
	id := n.folder.Identity()
	disk, err := n.FS.GetDiskUsage(n.Dir)
	if err != nil {
		return err
	}
	if !fitsNewStore(disk) { // the disk guard would drop it, but runs only once the store has had room to open
		raftlog.RemoveSpill(n.FS, n.folder.Data("log"))
	}
	log, err := raftlog.Open(n.FS, n.folder.Data("log"), int64(logSegmentBytes(disk)))
	switch {
	case err != nil:
		return err
	case id.Node == 0: // before any peer is told its token
		err = n.startAfresh(log)
	case id.Format < firstFormatWithOwnMarks:
		err = log.OutrunForeignMarks(id.Node)
	}
	if err != nil {
		return errors.Join(err, log.Close())
	}
	log.Shrink(n.Memory.Scale)
	n.log.Store(log)
	return nil
}

func (n *Node) onLoopback() bool {
	local, _ := n.Listener.Addr().(*net.TCPAddr)
	return local != nil && local.IP.IsLoopback()
}

// acceptForwarded lets export nodes reach this node's handler of transactions.
func (n *Node) acceptForwarded(handler http.Handler) {
	if n.folder.Role() == meta.StorageNode {
		n.transport.BulkMux().Handle(api.TxnPattern, handler)
	}
}

// forwarder returns how this node passes transactions on, or nil if it runs them itself.
func (n *Node) forwarder() api.Forwarder {
	if n.folder.Role() == meta.StorageNode {
		return nil
	}
	return forward.New(n.book, n.directory.LiveNodes).Send
}

// self returns the node as the catalog should list it.
func (n *Node) self() meta.Node {
	id := n.folder.Identity()
	return meta.Node{ID: id.Node, Addr: n.Addr, URL: n.URL, PublicURL: n.PublicURL.String(), Token: id.Token, Role: n.folder.Role(), Zone: n.Zone}
}

package node

import (
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/server/api"
	"github.com/quarrytide/tidemark/internal/server/node/carryover"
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
	"github.com/quarrytide/tidemark/internal/server/rescue"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// assemble makes the parts that work before the node is a member.
func (n *node) assemble() (err error) {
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
	n.meta.Clock, n.meta.Workers = n.Clock, wait.NewWorkers(n.life)
	n.governor = governor.Start(n.life, governor.Config{
		Dedicated: n.folder.Role() == meta.ExportNode, Loopback: n.onLoopback(), Machine: n.Cores,
	})
	n.transport.OnRoundTrip(func(_ string, rtt time.Duration) {
		n.governor.Observe(governor.Peer, rtt)
		n.nearest.observe(rtt)
	})
	n.clock, n.leases = clustertime.NewClock(n.Clock), clustertime.NewLeases(n.Clock, n.folder, n.Logger)
	n.directory = directory.New(directory.Config{Clock: n.Clock, Book: n.book, Meta: n.meta, Member: n.memberID})
	n.catalog = catalog.New(catalog.Config{Meta: n.meta, Directory: n.directory, Folder: n.folder, Clock: n.Clock, Release: n.Release})
	n.assembleMembership()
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
		Source: n.facade(), Governor: n.governor, Peers: n.transport.BulkClient(), Mux: n.transport.BulkMux(),
		CacheDir: n.CacheDir, CacheBytes: min(n.CacheBytes, n.ExportDiskBytes), Memory: n.Memory.Scale, HeldBytes: held,
		Logger: n.Logger, Metrics: n.metrics,
	})
	return err
}

func (n *node) standingDir() string { return filepath.Join(n.CacheDir, standing.Folder) }

// assembleMembership makes the parts by which the node becomes a member, and stays one.
func (n *node) assembleMembership() {
	n.peers = peers.New(n.life, peers.Config{
		Addr: n.Addr, Join: n.Join, Clock: n.Clock, Folder: n.folder, Transport: n.transport, Book: n.book, Directory: n.directory, Catalog: n.catalog,
		Logger: n.Logger, Log: n.log.Load, Host: n.host, Orders: func() (bool, []base.NodeID) { return n.operator.Orders() },
		Vouching: func() bool { return n.inquiry.IsVouching() },
	})
	n.joiner = join.New(n.life, join.Config{
		Addr: n.Addr, SplitBytes: n.SplitBytes, Release: n.Release, Folder: n.folder, Transport: n.transport, Peers: n.peers, Catalog: n.catalog,
		Logger: n.Logger, Self: n.self, Joined: n.joined,
	})
	n.inquiry = witness.New(n.life, witness.Config{
		Folder: n.folder, Book: n.book, Directory: n.directory, Peers: n.peers, Logger: n.Logger, Log: n.log.Load, Run: func() uint64 { return n.run },
		Farewell: func() *identity.LastWord { return n.lastWords.Farewell() }, TrustDisks: n.TrustDisks,
	})
	n.operator = operator.New(n.life, operator.Config{
		Started: n.started, TrustDisks: n.TrustDisks, Folder: n.folder, Transport: n.transport, Directory: n.directory, Catalog: n.catalog,
		Clock: n.clock, Ranges: &n.ranges, Peers: n.peers, Inquiry: n.inquiry, Logger: n.Logger, Host: n.host, Load: n.load,
	})
	n.damage = damage.New(n.life, damage.Config{
		Addr: n.Addr, Join: n.Join, FS: n.FS, Folder: n.folder, Book: n.book, Directory: n.directory, Peers: n.peers, Governor: n.governor,
		Logger: n.Logger, Log: n.log.Load, Quit: n.quit, Quitting: n.quitting, StopTime: handOverTime + 3*drainTime, Die: n.die,
	})
	n.membership = membership.New(n.life, membership.Config{
		Addr: n.Addr, Clock: n.Clock, Folder: n.folder, Transport: n.transport, Book: n.book, Directory: n.directory, Peers: n.peers,
		Inquiry: n.inquiry, Damage: n.damage, Logger: n.Logger, Log: n.log.Load, Self: n.self,
		Checkpoint: func() { wait.AtMost(drainTime, n.host().Checkpoint) },
	})
	n.lastWords = carryover.New(n.life, carryover.Config{
		Zone: n.Zone, Clock: n.Clock, Folder: n.folder, Book: n.book, Peers: n.peers, Logger: n.Logger, Log: n.log.Load, OpenBootFile: n.OpenBootFile,
	})
	n.housekeeper = housekeeping.New(n.life, housekeeping.Config{
		Folder: n.folder, Book: n.book, Ranges: &n.ranges, Directory: n.directory, Catalog: n.catalog, Peers: n.peers, Logger: n.Logger, Log: n.log.Load,
		Discards: rescue.Discards{FS: n.FS, Dir: n.folder.Discards()}, Now: n.clock.Now, Wall: n.Clock.Wall,
		Pressure: func() control.Pressure { return control.PressureOf(n.member.Load().keeper.Load()) },
	})
}

func (n *node) onLoopback() bool {
	local, _ := n.Listener.Addr().(*net.TCPAddr)
	return local != nil && local.IP.IsLoopback()
}

// self returns the node as the catalog should list it.
func (n *node) self() meta.Node {
	id := n.folder.Identity()
	return meta.Node{ID: id.Node, Addr: n.Addr, URL: n.URL, PublicURL: n.PublicURL.String(), Token: id.Token, Role: n.folder.Role(), Zone: n.Zone}
}

// forwarder returns how this node passes transactions on, or nil if it runs them itself.
func (n *node) forwarder() api.Forwarder {
	if n.folder.Role() == meta.StorageNode {
		return nil
	}
	return forward.New(n.book, n.directory.LiveNodes).Send
}

// acceptForwarded lets export nodes reach this node's handlers of transactions and purges.
func (n *node) acceptForwarded(handler http.Handler) {
	if n.folder.Role() == meta.StorageNode {
		n.transport.BulkMux().Handle(api.TxnPattern, handler)
		n.transport.BulkMux().Handle(api.DeleteRowsPattern, handler)
	}
}

// metaCandidates returns the meta group's members, and one other node in case those have all changed.
func (n *node) metaCandidates() []string {
	all := n.peers.Addresses(meta.StorageNode.Among(n.peers.Roster().Members))
	addrs := []string{all[rand.IntN(len(all))]}
	known, _ := n.ranges.Find("")
	for _, r := range known.Descriptor.Replicas {
		if n.book.Alive(r.ID.Node()) {
			addrs = append(addrs, n.book.Addr(r.ID.Node()))
		}
	}
	return addrs
}

// noteRun puts a peer's run in the log. A run is confirmed only by an entry that a majority has logged since, so that majority never forgets it.
func (n *node) noteRun(node base.NodeID, run base.Run) { n.log.Load().NoteRun(node, run.Number) }

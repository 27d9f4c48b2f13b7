package node

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/storage/txn"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// member is the parts of a node that need an id.
type member struct {
	node        *Node
	host        *replica.Host
	feed        *replica.Feed // nil on a storage node
	router      *route.Router
	coordinator *txn.Coordinator
	keeper      keeper
	diskBudget  diskBudget
	steps       stepTimes
}

// startMember starts the replicas and the loops. They run for as long as the process.
func (n *Node) startMember(db *store.Store) (*member, error) {
	id := n.folder.id()
	n.book.Learn(id.Members)
	n.clock.resume(id.Epoch)
	disk, err := vfs.Default.GetDiskUsage(n.Dir)
	if err != nil {
		return nil, err
	}
	m := &member{node: n, steps: newStepTimes(n.metrics)}
	m.keeper.init(m)
	m.diskBudget.init(m)
	m.host, err = replica.Start(replica.Config{
		Node: id.Node, Log: n.log.Load(), Store: db, Network: network{n}, Logger: n.Logger, Clock: boottime.Now,
		LogBytes: int64(min(disk.TotalBytes/32, 512<<20)),
		Open:     openMachine, Changed: m.keeper.nudge, Fail: n.fail,
		Synced: func(d time.Duration) { n.governor.Observe(governor.Sync, d) },
	})
	if err != nil {
		n.fail(err)
	}
	if n.folder.role == meta.ExportNode {
		m.feed = m.host.StartFeed(directory{m})
	}
	m.router = route.New(&n.ranges, m.host, n.book)
	m.coordinator = txn.NewCoordinator(id.Node, m)
	if err := n.bootstrapMeta(m); err != nil {
		return nil, err
	}
	n.member.Store(m)
	n.transport.BulkMux().HandleFunc("POST "+snapshotPath, m.host.ServeSnapshot)
	n.registerMetrics(m)

	go n.meta.Lead(context.Background(), control.Config{
		Host: m.host, Router: m.router, Cluster: m, Book: n.book, Logger: n.Logger,
		MaxExports: n.MaxExports, DeadAfter: n.DeadAfter,
	})
	go n.heartbeatLoop(m)
	go m.keeper.run()
	go m.diskBudget.run()
	return m, nil
}

func openMachine(id base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
	if id == base.MetaRange {
		return meta.Open(state, s)
	}
	return ranges.Open(state, s)
}

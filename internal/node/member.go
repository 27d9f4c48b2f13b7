package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/control"
	"github.com/quarrytide/tidemark/internal/governor"
	"github.com/quarrytide/tidemark/internal/machine"
	"github.com/quarrytide/tidemark/internal/meta"
	"github.com/quarrytide/tidemark/internal/peer"
	"github.com/quarrytide/tidemark/internal/ranges"
	"github.com/quarrytide/tidemark/internal/replica"
	"github.com/quarrytide/tidemark/internal/route"
	"github.com/quarrytide/tidemark/internal/store"
	"github.com/quarrytide/tidemark/internal/txn"
	"github.com/quarrytide/tidemark/internal/wait"
)

// member is the parts of a node that need an id. It is the [txn.Cluster].
type member struct {
	node        *Node
	host        *replica.Host
	router      *route.Router
	coordinator *txn.Coordinator
	keeper      keeper
	steps       stepTimes
}

const (
	snapshotPath = "/snapshot"
	postTime     = 5 * time.Second
	// repairCost is about what either end spends on a byte of a snapshot.
	repairCost = 3 * time.Nanosecond
)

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
	m.host, err = replica.Start(replica.Config{
		Node: id.Node, Log: n.log.Load(), Store: db, Network: network{n}, Logger: n.Logger,
		LogBytes: int64(min(disk.TotalBytes/32, 512<<20)),
		Open:     openMachine, Changed: m.keeper.nudge, Fail: n.fail,
	})
	if err != nil {
		n.fail(err)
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
	return m, nil
}

func openMachine(id base.RangeID, state []byte, s machine.Store) (machine.Machine, error) {
	if id == base.MetaRange {
		return meta.Open(state, s)
	}
	return ranges.Open(state, s)
}

// handlePeers sets the handlers of all that other nodes may send.
func (n *Node) handlePeers() {
	t := n.transport
	t.Handle(peer.Vouch, n.serveVouch)
	t.Handle(peer.Init, n.serveInit)
	t.Handle(peer.Poke, func([]byte, func([]byte, error)) { n.briefing.request() })
	t.Handle(peer.Meta, func(body []byte, reply func([]byte, error)) { n.meta.Serve(body, reply, n.metaGuess) })
	t.Handle(peer.Raft, func(frame []byte, _ func([]byte, error)) {
		if m := n.member.Load(); m != nil {
			m.host.Receive(frame)
		}
	})
	t.Handle(peer.Range, func(body []byte, reply func([]byte, error)) {
		if m := n.member.Load(); m != nil {
			m.router.Serve(body, reply)
		} else {
			route.Decline(reply)
		}
	})
	t.Handle(peer.Running, func(body []byte, reply func([]byte, error)) {
		if m := n.member.Load(); m != nil {
			reply(m.serveRunning(body))
		} else {
			reply(nil, errStarting)
		}
	})
}

// metaGuess returns the address of the meta leader, as far as this node knows.
func (n *Node) metaGuess() string {
	if m := n.member.Load(); m != nil {
		if r := m.host.Replica(base.MetaRange); r != nil && r.Leadership().Node != 0 {
			return n.book.Addr(r.Leadership().Node)
		}
	}
	known, _ := n.ranges.Find("")
	return n.book.Addr(known.Leader)
}

// metaCandidates returns the meta group's members, and one other node in case those have all changed.
func (n *Node) metaCandidates() []string {
	all := n.addresses(n.folder.id().Members)
	addrs := []string{all[rand.IntN(len(all))]}
	known, _ := n.ranges.Find("")
	for _, r := range known.Descriptor.Replicas {
		if n.book.Alive(r.ID.Node()) {
			addrs = append(addrs, n.book.Addr(r.ID.Node()))
		}
	}
	return addrs
}

// network adapts a node to [replica.Network].
type network struct{ *Node }

func (n network) Send(to base.NodeID, frame []byte) bool {
	addr := n.book.Addr(to)
	return addr != "" && n.transport.Send(addr, peer.Raft, frame)
}

func (n network) Alive(id base.NodeID) bool { return n.book.Alive(id) }

func (n network) Pace(ctx context.Context, bytes int) error {
	return n.governor.Wait(ctx, governor.Everyone, time.Duration(bytes)*repairCost)
}

func (n network) Post(ctx context.Context, to base.NodeID, body io.Reader) error {
	addr := n.book.Addr(to)
	if addr == "" {
		return errors.New("the node has no address")
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+snapshotPath, body)
	if err != nil {
		return err
	}
	resp, err := n.transport.BulkClient().Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
		return fmt.Errorf("refused: %s", why)
	}
	return nil
}

func (m *member) Now() base.Time                { return m.node.clock.now() }
func (m *member) Random() uint64                { return rand.Uint64() }
func (m *member) Locate(key base.Key) base.Span { return m.router.Locate(key) }

func (m *member) Sleep(ctx context.Context, d time.Duration) error { return wait.For(ctx, d) }

func (m *member) AskTimestamp() txn.PendingTimestamp {
	pending := m.node.meta.AskTimestamp()
	return func(ctx context.Context) (base.Timestamp, error) {
		began := time.Now()
		ts, err := pending(ctx)
		m.steps.timestamp.Observe(time.Since(began).Seconds())
		return ts, err
	}
}

func (m *member) LastTimestamp() base.Timestamp { return m.node.meta.LastTimestamp() }

func (m *member) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	defer m.steps.observe(commands, time.Now())
	return m.router.Send(ctx, m.Now(), patience, commands)
}

func (m *member) SendWithin(ctx context.Context, limit time.Duration, commands ...ranges.Command) []txn.Reply {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return m.Send(ctx, limit, commands...)
}

func (m *member) Post(commands ...ranges.Command) {
	if len(commands) > 0 {
		go within(postTime, func(ctx context.Context) { m.Send(ctx, postTime/2, commands...) })
	}
}

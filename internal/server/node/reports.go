package node

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// This file gathers the facts on which package identity decides.

const (
	askTime    = time.Second
	retryPause = 100 * time.Millisecond
	// refusalPause follows a refusal that only a change in the cluster can lift.
	refusalPause = time.Second
	// mostCallers bounds the addresses that a node keeps to ask.
	mostCallers = 1024
)

// roster returns the latest that the node has. The folder's may lag.
func (n *Node) roster() identity.Roster {
	if r := n.members.Load(); r != nil {
		return *r
	}
	return n.folder.Identity().Roster()
}

// moves returns how often the node had changed its address when it last ran. A move of the whole cluster is counted only in the roster.
func (n *Node) moves() uint32 {
	id := n.folder.Identity()
	for _, m := range n.roster().Members {
		if m.ID == id.Node && m.Addr == id.Home() {
			return max(id.Moves, m.Moves)
		}
	}
	return id.Moves
}

// report returns what this process says of itself to anybody.
func (n *Node) report() identity.Report {
	id := n.folder.Identity()
	_, stale := n.directory.View()
	r := identity.Report{
		Cluster: id.Cluster, Lineage: id.Lineage(), Node: id.Node, Token: id.Token, Role: n.folder.Role(), Roster: n.roster(), Empty: id.Empty,
		Process: n.transport.Process(), Addr: n.Addr, Join: n.Join, Moves: n.moves(), Moving: id.Node != 0 && id.Home() != n.Addr,
		Reached: n.reached.Load(), Running: n.members.Load() != nil, Serving: stale == nil, Waiting: n.movers.addresses(),
	}
	if log := n.log.Load(); log != nil {
		r.Seq = log.Seq()
		r.Skipped = id.Skipped(log.Gaps()) // after the Seq, which passes a gap only once that is listed
		r.Behind = r.Seq < id.Reached
	}
	return r
}

// facts returns all that this process knows of itself. Its log must be open.
func (n *Node) facts() identity.Self {
	self := identity.Self{
		Report: n.report(), Alone: n.votesAlone(), Unmigrated: !n.folder.IsMigrated(),
		Marks: map[base.NodeID]uint64{}, Fresh: 1 + rand.Uint32N(math.MaxUint32),
	}
	vouched, givenUp := n.word.given()
	self.Vouched, self.GivenUp = vouched || n.TrustDisks, givenUp
	if m := n.member.Load(); m != nil {
		group := m.host.Replica(base.MetaRange)
		self.Rules = group != nil && group.Descriptor().HasQuorum(func(node base.NodeID) bool { return node == self.Node })
	}
	for _, m := range self.Roster.Members {
		self.Marks[m.ID] = n.log.Load().Witnessed(m.ID)
	}
	return self
}

// votesAlone reports whether the node is some range's only voter, or was when it last ran.
func (n *Node) votesAlone() bool {
	id := n.folder.Identity()
	m := n.member.Load()
	if m == nil {
		return id.LoneVoter || id.Roster().VotesAlone(id.Node)
	}
	return m.host.VotesAlone()
}

// serveReport tells a node what this one knows of itself, and of the asker.
func (n *Node) serveReport(body []byte, reply func([]byte, error)) {
	var asker question
	log := n.log.Load()
	_, err := asker.UnmarshalMsg(body)
	if err == nil && asker.Echo != 0 {
		reply(n.hearEcho(asker.Echo), nil)
		return
	}
	if err != nil || log == nil {
		reply(nil, directory.ErrStarting)
		return
	}
	go n.callBack(n.life, asker)
	go func() {
		r := n.report()
		marks := log.Marks(asker.Node)
		r.Seen, r.SeenByRun, r.Twin = marks.Highest().Seq, marks.Seqs(), n.transport.Twin(asker.Node, asker.Process)
		if asker.Cluster == r.Cluster && asker.Node != 0 {
			n.movers.note(asker)
		}
		r.Misled = n.misled.Load() == asker.Process
		if r.Run = n.transport.Run(asker.Node); !r.Running {
			r.Run = savedRun(n.folder.Identity(), log, asker.Node)
		}
		if asker.Process != r.Process && (!r.Running || n.votesAlone() && n.transport.Occupant(asker.Addr) != asker.Node) {
			n.noteCaller(transport.Identity{Cluster: asker.Cluster}, asker.Addr)
		}
		reply(statemachine.Encode(nil, &r), nil)
	}()
}

// askPeers asks some addresses side by side for their reports.
func (n *Node) askPeers(ctx context.Context, addrs []string) identity.Answers {
	return n.askPeersBy(ctx, route.MethodReport, addrs)
}

func (n *Node) askPeersBy(ctx context.Context, method transport.Method, addrs []string) identity.Answers {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	id := n.folder.Identity()
	body := statemachine.Encode(nil, &question{Cluster: id.Cluster, Node: id.Node, Process: n.transport.Process(), Addr: n.Addr, Moving: id.Home() != n.Addr, CallBack: !n.reached.Load()})
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := identity.Answers{}
	for _, addr := range addrs {
		asking.Go(func() {
			var r identity.Report
			answer, err := n.transport.Call(ctx, addr, method, body)
			if err == nil {
				_, err = r.UnmarshalMsg(answer)
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[addr] = r
			}
		})
	}
	asking.Wait()
	return answers
}

// addresses returns those of some members, those of the nodes named at start, and any more, without repeats.
func (n *Node) addresses(members []meta.Node, more ...string) []string {
	addrs := slices.Concat(n.Join, more)
	for _, m := range members {
		addrs = append(addrs, m.Addr)
	}
	addrs = append(addrs, n.Addr)
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// callers holds the addresses of nodes that have called, and that this one is not connected to. They may have joined or moved while it was down.
type callers struct {
	mu     sync.Mutex
	addrs  map[string]bool
	called chan struct{}
}

// noteCaller takes such an address. An empty store joins no caller unasked, since its machine may be meant for another cluster.
func (n *Node) noteCaller(caller transport.Identity, addr string) {
	switch own := n.folder.Identity(); {
	case caller.Cluster == "":
	case caller.Cluster == own.Cluster:
		n.callers.put(addr)
	case own.Cluster == "" && !slices.Contains(n.addresses(own.Members), addr):
		n.Logger.Warn("a cluster expects a member at this address: if this node replaces it and does not join, name the caller in --join, and do not run init", "caller", addr)
	}
}

func (c *callers) put(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.addrs == nil {
		c.addrs = map[string]bool{}
	}
	if len(c.addrs) < mostCallers {
		c.addrs[addr] = true
	}
	wait.Signal(c.called)
}

func (c *callers) take() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	addrs := slices.Collect(maps.Keys(c.addrs))
	c.addrs = nil
	return addrs
}

// movers holds the addresses of members that wait at new ones. They must find each other, and an operator's word must reach them, though nothing else is sent there yet.
type movers struct {
	mu    sync.Mutex
	addrs map[base.NodeID]string
}

func (m *movers) note(asker question) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.addrs == nil {
		m.addrs = map[base.NodeID]string{}
	}
	if delete(m.addrs, asker.Node); asker.Moving {
		m.addrs[asker.Node] = asker.Addr
	}
}

func (m *movers) addresses() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Values(m.addrs))
}

// addressOf returns where a member waits, or "".
func (m *movers) addressOf(node base.NodeID) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.addrs[node]
}

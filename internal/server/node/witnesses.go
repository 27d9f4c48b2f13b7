package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A quorum makes up for one disk that has gone back, and must not rest on two. So a storage node's unconfirmed replicas are doubted
// until the other storage nodes have said how far they saw its log go, and for as long as they are unconfirmed if one saw it go further.

// inquiry is what a process has learnt by asking them.
type inquiry struct {
	wentBack     atomic.Bool
	meta, tables atomic.Bool // enough nodes have answered for those ranges

	mu       sync.Mutex
	answered map[base.NodeID]bool
}

func (q *inquiry) doubts(id base.RangeID) bool {
	heard := &q.tables
	if id == base.MetaRange {
		heard = &q.meta
	}
	return !heard.Load() || q.wentBack.Load()
}

func (q *inquiry) hasHeard(node base.NodeID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.answered[node]
}

// hearWitnesses takes in a round of answers. It saves what they show, since the witnesses may be down at the next start.
func (n *Node) hearWitnesses(answers identity.Answers) {
	self, q := n.peers.Facts(), &n.inquiry
	t := identity.Testify(self, answers)
	q.mu.Lock()
	defer q.mu.Unlock()
	if id := n.folder.Identity(); self.Role == meta.StorageNode && max(t.Forgot, id.Forgot) > id.MadeUp {
		if !q.wentBack.Swap(true) {
			n.Logger.Warn("this node's disk has gone back, so each of its ranges needs the replicas on other nodes")
		}
		if t.Forgot > id.Forgot {
			n.saveFinding(func(id *folder.Identity) { id.Forgot = t.Forgot })
		}
	}
	if q.answered == nil {
		q.answered = map[base.NodeID]bool{self.Node: true}
	}
	for _, node := range t.Witnesses {
		q.answered[node] = true
	}
}

// saveFinding lets a full disk stop nothing. The witnesses still know.
func (n *Node) saveFinding(change func(*folder.Identity)) {
	if err := n.folder.Update(change); err != nil {
		n.Logger.Warn("could not record whether this node's disk has gone back", "error", err)
	}
}

// inquire asks the storage nodes that have not answered, until no answer could matter.
// The tables need every one that the meta leader has not said to be down. The meta group has no such word, and needs a quorum of its voters.
func (n *Node) inquire(m *member) {
	q := &n.inquiry
	state := func(node base.NodeID) quorum.State {
		if q.hasHeard(node) {
			return quorum.Unconfirmed
		}
		return quorum.Silent
	}
	n.hearWitnesses(nil)
	go n.clearSurvivors(m)
	for pause := peers.RetryPause; n.folder.Role() == meta.StorageNode; {
		silent := slices.DeleteFunc(meta.StorageNode.Among(n.peers.Roster().Members), func(o meta.Node) bool { return o.Lost || q.hasHeard(o.ID) })
		if !slices.ContainsFunc(silent, func(o meta.Node) bool { return !slices.Contains(n.book.Down(), o.ID) }) {
			q.tables.Store(true)
			pause = heartbeatEvery
		}
		if group := m.host.Replica(base.MetaRange); q.tables.Load() || group != nil && quorum.Reached(group.Descriptor(), state) {
			q.meta.Store(true)
		}
		if q.tables.Load() && n.directory.IsCurrent() && m.router.Outages.Hash() == 0 && len(m.host.Unconfirmed()) == 0 {
			n.closeInquiry()
			return
		}
		if wait.For(n.life, pause) != nil {
			return
		}
		if len(silent) > 0 {
			n.askWitnesses(n.peers.Addresses(silent))
		}
	}
}

// clearSurvivors lets replicas count beside expelled partners, once every storage node, even one that was down, has said that it saw nothing which the log lacks.
// It asks by the members' method, so whoever answers has admitted this run.
func (n *Node) clearSurvivors(m *member) {
	madeUp, clean := n.madeUp(), map[base.NodeID]bool{m.host.Node: true}
	for wait.For(n.life, heartbeatEvery) == nil && len(m.host.Unconfirmed()) > 0 {
		view, err := n.directory.View()
		if err != nil || len(view.Expelled) == 0 {
			continue
		}
		rest := slices.DeleteFunc(meta.StorageNode.Among(view.Nodes), func(o meta.Node) bool { return o.Lost || clean[o.ID] })
		answers := n.peers.AskBy(n.life, route.MethodWitness, n.peers.Addresses(rest))
		t := identity.Testify(n.peers.Facts(), answers)
		if n.hearWitnesses(answers); max(t.Forgot, n.folder.Identity().Forgot) > madeUp {
			return
		}
		if len(rest) == 0 {
			m.host.Clear()
			return
		}
		for _, node := range t.Witnesses {
			clean[node] = true
		}
	}
}

// askWitnesses asks in two ways. A node that waits at its start takes only the open method, and only the other goes round a cut link.
func (n *Node) askWitnesses(addrs []string) {
	var asking sync.WaitGroup
	for _, method := range [...]transport.Method{route.MethodReport, route.MethodWitness} {
		asking.Go(func() { n.hearWitnesses(n.peers.AskBy(n.life, method, addrs)) })
	}
	asking.Wait()
}

// closeInquiry records that nothing which the log has forgotten so far can matter again, whoever saw it.
func (n *Node) closeInquiry() {
	n.saveFinding(func(id *folder.Identity) { id.MadeUp = max(id.MadeUp, id.Forgot, n.log.Load().Seq()) })
}

// acceptLoss takes an operator's vouch for a disk that is known to have gone back, and reports whether this is one.
// Its replicas stay unconfirmed, so that each range goes on from its latest replica. Two confirmed old disks could outvote that.
func (n *Node) acceptLoss() bool {
	q := &n.inquiry
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.wentBack.Load() {
		return false
	}
	n.closeInquiry()
	q.wentBack.Store(false)
	return true
}

// madeUp returns the Seq below which the node needs no witness. An export node never does.
func (n *Node) madeUp() uint64 {
	if n.folder.Role() != meta.StorageNode {
		return n.run
	}
	return n.folder.Identity().MadeUp
}

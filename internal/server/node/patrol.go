package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/transport"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A disk that has gone back may not know a running witness, or not reach it in time. So running members keep calling
// the storage nodes that are down, which then know whom to ask, and they check each peer's gaps before they connect.

// patrolEvery is well within [stragglerTime].
const patrolEvery = time.Second

// gate is the [transport.Directory] of a member.
type gate struct {
	*route.Book
	node *Node
}

// Admit also refuses a storage node that has forgotten a run, before any frame of its can raise the mark that proves it.
func (g gate) Admit(peer transport.Identity, addr string) error {
	if err := g.Book.Admit(peer, addr); err != nil {
		return err
	}
	seen := g.node.log.Load().Witnessed(peer.Node)
	if !folder.Gaps(peer.Gaps).Hold(seen) || !hasID(meta.StorageNode.Among(g.node.folder.Identity().Members), peer.Node) {
		return nil
	}
	g.node.suspects.put(addr, seen)
	return fmt.Errorf("node %d has run on a disk that went back", peer.Node)
}

// patrol runs for as long as the process.
func (n *Node) patrol() {
	for tick := time.Tick(patrolEvery); ; {
		select {
		case <-n.suspects.filled:
			n.examine(n.suspects.take())
		case <-tick:
			for _, m := range meta.StorageNode.Among(n.folder.Identity().Members) {
				if addr := n.book.Addr(m.ID); addr != "" && slices.Contains(n.book.Down(), m.ID) {
					n.transport.Probe(addr)
				}
			}
		}
	}
}

// examine asks the peers that the gate has refused who they are, and acts on the answers.
func (n *Node) examine(suspects map[string]uint64) {
	ctx, id := context.Background(), n.folder.Identity()
	for addr, t := range n.askPeers(ctx, slices.Collect(maps.Keys(suspects))) {
		switch seen := suspects[addr]; {
		case t.isSplinterOf(id, seen):
			n.objectToSplinters(ctx, map[string]peerInfo{addr: t}, func(base.NodeID) uint64 { return seen })
		case id.Role == meta.ExportNode: // it is left as it is when the storage nodes are restored on purpose
			if t.hasForsaken(id, seen) {
				n.log.Load().Witness(t.Node, t.Seq)
			}
		case t.hasForsaken(id, seen) && isMember(t.Members, id.Token):
			n.fail(forkedBy(t, id))
		}
	}
}

// objectToSplinters keeps those of some peers that are splinters from serving for a while, and returns their number.
// The rest of the cluster has lost nothing, so it goes on without them.
func (n *Node) objectToSplinters(ctx context.Context, peers map[string]peerInfo, witnessed func(base.NodeID) uint64) int {
	var addrs []string
	id := n.folder.Identity()
	for addr, t := range peers {
		if t.isSplinterOf(id, witnessed(t.Node)) {
			n.Logger.Error("a node runs on a folder from before most of the cluster joined, so empty that folder", "peer", addr)
			addrs = append(addrs, addr)
		}
	}
	q := n.question()
	q.Splinter, q.Objection = true, "this node's folder is from before most of its cluster joined, and lacks acknowledged writes"
	n.putQuestion(ctx, addrs, q)
	return len(addrs)
}

// tray holds what handshakes have shown of some addresses, until a loop takes it.
type tray[T any] struct {
	mu     sync.Mutex
	byAddr map[string]T
	filled chan struct{} // nil if nobody waits
}

func (t *tray[T]) put(addr string, v T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byAddr == nil {
		t.byAddr = map[string]T{}
	}
	t.byAddr[addr] = v
	wait.Signal(t.filled)
}

func (t *tray[T]) take() (all map[string]T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all, t.byAddr = t.byAddr, nil
	return all
}

package node

import (
	"context"
	"errors"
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
	node    *Node
	hearsay *hearsay
}

// Admit also refuses a store that has left or has another's id, and a storage node that has forgotten a run or has run with one that has,
// before any frame of its can raise the mark that proves it.
func (g gate) Admit(peer transport.Identity, addr string) error {
	if g.node.objection.isToSplinter() { // a new member has no mark by which to refuse this node
		return errors.New("this node is from before most of its cluster joined")
	}
	id, seen := g.node.folder.Identity(), g.node.log.Load().Witnessed(peer.Node)
	if isOutside(id.Members, id.LastNode, peer.Node, peer.Token) {
		g.node.suspects.put(addr, seen)
		return fmt.Errorf("the store at %s is not the cluster's node %d, or is no longer", addr, peer.Node)
	}
	if err := g.Book.Admit(peer, addr); err != nil {
		return err
	}
	if folder.Gaps(peer.Gaps).Hold(seen) && hasID(meta.StorageNode.Among(id.Members), peer.Node) {
		g.node.suspects.put(addr, seen)
		return fmt.Errorf("node %d has run on a disk that went back", peer.Node)
	}
	if node := g.hearsay.forgetful(id, peer); node != 0 {
		g.hearsay.tellers.put(addr, node)
		return fmt.Errorf("node %d has run with node %d, whose disk went back", peer.Node, node)
	}
	return nil
}

// patrol runs until the node's life ends.
func (n *Node) patrol() {
	go func() {
		for {
			select {
			case <-n.suspects.filled:
				n.examine(n.suspects.take())
			case <-n.life.Done():
				return
			}
		}
	}()
	n.suspectRollback()
	go n.watchStanding()
	for wait.For(n.life, patrolEvery) == nil {
		n.callAbsent()
	}
}

// callAbsent calls the addresses of the storage nodes that are down, and objects if a splinter answers.
func (n *Node) callAbsent() {
	var addrs []string
	marks := map[base.NodeID]uint64{} // as they were before the answers
	for _, m := range meta.StorageNode.Among(n.folder.Identity().Members) {
		marks[m.ID] = n.log.Load().Witnessed(m.ID)
		if addr := n.book.Addr(m.ID); addr != "" && !n.book.Alive(m.ID) {
			n.transport.Probe(addr)
			addrs = append(addrs, addr)
		}
	}
	if len(addrs) > 0 { // this node may have joined a splinter, and the absent one may be all that the two clusters share
		members := n.folder.Identity().Members
		addrs = append(addrs, sample(slices.DeleteFunc(slices.Clone(n.Join), func(addr string) bool { return hasAddr(members, addr) }))...)
	}
	ctx := context.Background()
	n.objectToSplinters(ctx, n.askPeers(ctx, addrs), func(node base.NodeID) uint64 { return marks[node] })
}

// watchStanding asks, while no meta leader answers, whether this store has been given up, or a copy has taken its place. The members refuse its connections if so.
func (n *Node) watchStanding() {
	ctx := context.Background()
	for wait.For(n.life, patrolEvery) == nil {
		if n.briefing.isCurrent() {
			continue
		}
		id := n.folder.Identity()
		peers := n.askPeers(ctx, sample(n.addresses(meta.StorageNode.Among(id.Members))))
		maps.DeleteFunc(peers, func(_ string, t peerInfo) bool { return t.Lineage != id.Lineage })
		if n.isGivenUp(ctx, peers) {
			if given, err := n.askToRetire(ctx); err == nil { // which says whether it was removed
				n.leave(given.Removed)
			}
		}
		for _, t := range peers {
			if isMember(meta.StorageNode.Among(id.Members), t.Token) {
				n.stopIfLeftBehind(t.Members)
			}
		}
	}
}

// examine asks the peers that the gate has refused who they are, and acts on the answers.
func (n *Node) examine(suspects map[string]uint64) {
	ctx, id := context.Background(), n.folder.Identity()
	for addr, t := range n.askPeers(ctx, slices.Collect(maps.Keys(suspects))) {
		switch seen := suspects[addr]; {
		case t.isSplinterOf(id, seen) || t.isElderOf(id, seen):
			n.objectToSplinters(ctx, map[string]peerInfo{addr: t}, func(base.NodeID) uint64 { return seen })
		case t.Cluster != id.Cluster || t.Lineage != id.Lineage || !isMember(t.Members, id.Token):
		case id.Role == meta.ExportNode:
			n.followRollback(t, seen)
		case t.hasForsaken(id, seen):
			n.fail(forkedBy(t.Node, id))
		}
	}
}

// objectToSplinters keeps those of some peers that are splinters from serving, and the nodes that have joined them.
// The rest of the cluster has lost nothing, so it goes on without them. If a peer shows that this store has joined a splinter, it stops instead.
func (n *Node) objectToSplinters(ctx context.Context, peers map[string]peerInfo, witnessed func(base.NodeID) uint64) {
	var addrs, tokens []string
	id := n.folder.Identity()
	if id.Doubt != "" { // it may be the splinter
		return
	}
	for addr, t := range peers {
		if t.supersedes(id, witnessed(t.Node)) {
			n.stopAsSplinter(outgrownDoubt, addr)
			return
		}
	}
	// A store that does not serve may be a leftover, so it tells none of the accused's members.
	serves := n.briefing.isCurrent()
	for addr, t := range peers {
		if t.isSplinterOf(id, witnessed(t.Node)) {
			n.Logger.Error("a node runs on a folder from before most of the cluster joined, so move that folder aside, and keep it", "peer", addr)
			addrs, tokens = append(addrs, addr), append(tokens, t.Token)
			for _, m := range t.Members {
				if serves && m.Token != t.Token && !m.Lost && !isMember(id.Members, m.Token) {
					addrs, tokens = append(addrs, m.Addr), append(tokens, m.Token)
				}
			}
		}
	}
	q := n.question()
	q.Splinter, q.Objection = tokens, outgrownDoubt
	n.putQuestion(ctx, addrs, q)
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

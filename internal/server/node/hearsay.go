package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/transport"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A node that has run on a disk that went back may be down when the witness of its lost writes returns. The nodes that followed it
// would then overwrite those writes. So storage nodes keep each other's latest gaps, and pass them on in every hello.

const keptHearsay = 64

// hearsay is what a storage node has heard of the others' gaps.
type hearsay struct {
	node    *Node
	unsaved chan struct{}
	tellers tray[base.NodeID] // peers that were refused, with the node whose forgotten run each has told of

	mu   sync.Mutex
	self transport.Identity
}

// withGaps returns the latest of some gaps and of those that a peer tells of, its own included.
func withGaps(gaps []base.Gap, peer transport.Identity) []base.Gap {
	gaps = slices.Concat(gaps, peer.Hearsay)
	for _, gap := range peer.Gaps {
		gaps = append(gaps, base.Gap{Node: peer.Node, Before: gap[0], After: gap[1]})
	}
	slices.SortFunc(gaps, func(a, b base.Gap) int {
		return cmp.Or(cmp.Compare(b.After, a.After), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Before, b.Before))
	})
	gaps = slices.Compact(gaps)
	return gaps[:min(len(gaps), keptHearsay)]
}

// knownGaps returns what a node that joins by a peer takes over. It has no marks yet, and so takes nothing from its first hellos.
func (t peerInfo) knownGaps() []base.Gap {
	if t.Role != meta.StorageNode {
		return nil
	}
	return withGaps(nil, transport.Identity{Node: t.Node, Gaps: t.Gaps, Hearsay: t.Hearsay})
}

// areStorageNodes reports whether a store and a peer are both storage nodes of the store's list.
func areStorageNodes(id folder.Identity, peer transport.Identity) bool {
	return id.Role == meta.StorageNode && isMember(meta.StorageNode.Among(id.Members), peer.Token)
}

// forgetful returns a member that a peer knows to have forgotten a run which this store saw, or zero.
func (h *hearsay) forgetful(id folder.Identity, peer transport.Identity) base.NodeID {
	if !areStorageNodes(id, peer) {
		return 0
	}
	for _, gap := range peer.Hearsay {
		if gap.Node != id.Node && hasID(id.Members, gap.Node) && gap.Holds(h.node.log.Load().Witnessed(gap.Node)) {
			return gap.Node
		}
	}
	return 0
}

// Met also takes in the gaps that a peer tells of.
func (g gate) Met(peer transport.Identity, addr string) {
	g.Book.Met(peer, addr)
	// Without a mark of the peer, it could not have told a splinter, whose gaps would stop every sound node.
	if !areStorageNodes(g.node.folder.Identity(), peer) || g.node.log.Load().Witnessed(peer.Node) == 0 {
		return
	}
	h := g.hearsay
	h.mu.Lock()
	defer h.mu.Unlock()
	if gaps := withGaps(h.self.Hearsay, peer); !slices.Equal(gaps, h.self.Hearsay) {
		h.self.Hearsay = gaps
		g.node.transport.Identify(h.self, g)
		wait.Signal(h.unsaved)
	}
}

// run saves the gaps, and stops the node if a peer that counts it as a member has followed one that forgot its writes.
func (h *hearsay) run() {
	for n := h.node; ; {
		select {
		case <-n.life.Done():
			return
		case <-h.unsaved:
			h.mu.Lock()
			gaps := h.self.Hearsay
			h.mu.Unlock()
			if err := n.folder.Update(func(id *folder.Identity) { id.Hearsay = gaps }); err != nil {
				n.Logger.Warn("could not record a peer's start", "error", err)
			}
		case <-h.tellers.filled:
			tellers, id := h.tellers.take(), n.folder.Identity()
			for addr, t := range n.askPeers(context.Background(), slices.Collect(maps.Keys(tellers))) {
				if isMember(id.Members, t.Token) && isMember(t.Members, id.Token) {
					n.fail(forkedBy(tellers[addr], id))
				}
			}
		}
	}
}

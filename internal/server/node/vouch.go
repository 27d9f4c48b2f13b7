package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	vouchTime  = time.Second
	retryPause = 100 * time.Millisecond
)

// serveVouch tells a starting node what this one remembers of it.
func (n *Node) serveVouch(body []byte, reply func([]byte, error)) {
	var asker base.NodeID
	log := n.log.Load()
	if _, err := asker.UnmarshalMsg(body); err != nil || log == nil {
		reply(nil, errStarting)
		return
	}
	go func() {
		id := n.folder.Identity()
		_, stale := n.View()
		t := peerInfo{id.Token, id.Cluster, id.Node, id.Members, stale == nil, log.Witnessed(asker), n.folder.Role()}
		reply(statemachine.Encode(nil, &t), nil)
	}()
}

// askPeers asks some addresses side by side, and returns the answers by address.
func (n *Node) askPeers(ctx context.Context, addrs []string) map[string]peerInfo {
	ctx, cancel := context.WithTimeout(ctx, vouchTime)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[string]peerInfo{}
	for _, addr := range addrs {
		asking.Go(func() {
			var t peerInfo
			body, err := n.transport.Call(ctx, addr, route.MethodVouch, statemachine.Encode(nil, n.folder.Identity().Node))
			if err == nil {
				_, err = t.UnmarshalMsg(body)
			}
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[addr] = t
			}
		})
	}
	asking.Wait()
	return answers
}

// proveCurrent returns once enough peers have confirmed that this store's log is at least as far on as they
// last saw it. A store that was rolled back may have forgotten a vote or an entry that it
// acknowledged, so it must never act under its old name again.
func (n *Node) proveCurrent(ctx context.Context) error {
	id, seq, isCopy := n.folder.Identity(), n.log.Load().Seq(), n.folder.IsCopy()
	members := id.Members
	for round := 1; ; round++ {
		heard, serving, grew := map[base.NodeID]bool{id.Node: true}, false, false
		for _, t := range n.askPeers(ctx, n.addresses(meta.StorageNode.Among(members))) {
			if t.Cluster != id.Cluster || t.Node == id.Node || t.Role != meta.StorageNode {
				continue
			}
			if t.Seen > seq {
				return fmt.Errorf("%w: node %d saw its log reach %d, and it ends at %d", replica.ErrWentBack, t.Node, t.Seen, seq)
			}
			heard[t.Node], serving = true, serving || t.Serving
			for _, m := range t.Members {
				if !slices.ContainsFunc(members, func(o meta.Node) bool { return o.ID == m.ID }) {
					members, grew = append(slices.Clip(members), m), true
				}
			}
		}
		if !grew && (serving || enoughWitnesses(members, heard, isCopy)) {
			n.book.Learn(members)
			if isCopy {
				return n.folder.AcceptCopy()
			}
			return nil
		}
		if round%50 == 0 {
			n.Logger.Warn("waiting for peers to confirm that this node's data is current", "heard", len(heard)-1, "copied", isCopy)
		}
		if err := wait.For(ctx, retryPause); err != nil {
			return err
		}
	}
}

// enoughWitnesses says whether a node may start although the cluster is not serving. After an ordinary restart, a majority must
// have answered. A copied folder needs every member, because the one peer that knows it to be stale may be the last to return.
func enoughWitnesses(members []meta.Node, heard map[base.NodeID]bool, isCopy bool) bool {
	all, missing := 0, 0
	for _, m := range meta.StorageNode.Among(members) {
		if !m.Lost {
			if all++; !heard[m.ID] {
				missing++
			}
		}
	}
	return missing == 0 || !isCopy && missing <= all/2 && missing < all-1
}

// addresses returns those of some members and of the nodes named at start, without repeats.
func (n *Node) addresses(members []meta.Node) []string {
	addrs := slices.Clone(n.Join)
	for _, m := range members {
		addrs = append(addrs, m.Addr)
	}
	addrs = append(addrs, n.Addr)
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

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
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	vouchTime  = time.Second
	retryPause = 100 * time.Millisecond
	// refusalPause follows a refusal that only a change in the cluster can lift.
	refusalPause = time.Second
	// firstFormatWithOwnMarks is the first disk format whose nodes hear only their own cluster.
	firstFormatWithOwnMarks = 3

	apartAdvice = "waiting for peers, and those that are apart were moved or copied without this folder. To go with them, restart this node with a --join that names only them. " +
		"If it has such a --join already, the folder is out of date, so move it aside and start the node without"
)

// serveVouch tells a starting node what this one remembers of it.
func (n *Node) serveVouch(body []byte, reply func([]byte, error)) {
	var asker vouchQuestion
	log := n.log.Load()
	_, err := asker.UnmarshalMsg(body)
	if err == nil && asker.Echo != 0 {
		reply(n.echo.hear(asker.Echo), nil)
		return
	}
	if err != nil || log == nil {
		reply(nil, errStarting)
		return
	}
	go n.callBack(asker)
	go func() {
		id := n.folder.Identity()
		n.heed(asker, id)
		n.noteWitness(transport.Identity{Cluster: asker.Cluster}, asker.Addr)
		_, stale := n.View()
		t := peerInfo{
			Token: id.Token, Cluster: id.Cluster, Node: id.Node, Members: id.Members, Role: n.folder.Role(), Addr: n.Addr, Moves: id.Moves,
			Serving: stale == nil, Seen: log.Witnessed(asker.Node), Callers: n.callers.note(asker, id.Cluster),
			Seq: log.Seq(), Gaps: id.Gaps, Running: n.member.Load() != nil, Empty: id.Empty,
			Moving: id.Moving, Lineage: id.Lineage, Ancestors: id.Ancestors, Proposal: id.Proposal, Firm: id.Firm, Occupant: n.transport.Occupant(asker.Addr),
		}
		t.LastNode, t.Former, t.Copied = id.LastNode, listOf(id).Former, n.folder.IsCopy()
		if asker.Cluster == "" {
			t.Hearsay = id.Hearsay
		}
		if m := n.member.Load(); m != nil {
			t.Holds = len(m.host.Replicas()) > 0
		}
		if id.Cluster == "" {
			t.Join = n.Join
		}
		reply(statemachine.Encode(nil, &t), nil)
	}()
}

// askPeers asks some addresses side by side, and returns the answers by address.
func (n *Node) askPeers(ctx context.Context, addrs []string) map[string]peerInfo {
	return n.putQuestion(ctx, addrs, n.question())
}

func (n *Node) question() vouchQuestion {
	id := n.folder.Identity()
	return vouchQuestion{Cluster: id.Cluster, Node: id.Node, Addr: n.Addr, Moved: hasMoved(id), Token: id.Token, Objection: id.Objection, Lineage: id.Lineage, CallBack: n.echo.wanted()}
}

func (n *Node) putQuestion(ctx context.Context, addrs []string, q vouchQuestion) map[string]peerInfo {
	ctx, cancel := context.WithTimeout(ctx, vouchTime)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	question, answers := statemachine.Encode(nil, &q), map[string]peerInfo{}
	for _, addr := range addrs {
		asking.Go(func() {
			var t peerInfo
			body, err := n.transport.Call(ctx, addr, route.MethodVouch, question)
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
	id, seq := n.folder.Identity(), n.log.Load().Seq()
	if seq < id.Reached {
		return fmt.Errorf("%w: its log had reached %d, and it ends at %d", replica.ErrWentBack, id.Reached, seq)
	}
	s := &search{cluster: id.Cluster, self: n.self(), members: slices.Clone(id.Members)}
	var late stragglers
	callable := false // it is a copy of a lone node, and an export node has answered it
	for round := 1; ; round++ {
		line := lineage{id: n.folder.Identity(), join: n.Join, witnessed: n.log.Load().Witnessed, fresh: newLineageName()}
		heard, serving := map[base.NodeID]bool{id.Node: true}, false
		answers, unasked := n.askWithWitnesses(ctx, n.addresses(meta.StorageNode.Among(s.members), s.leads()...))
		related, apart := line.sort(answers)
		n.objectToSplinters(ctx, answers, n.log.Load().Witnessed)
		if n.isGivenUp(ctx, related) {
			return errGivenUp
		}
		fellows, settled, err := s.take(sift(related, id, seq, s.members, n.log.Load().Witnessed))
		if err != nil {
			return err
		}
		for _, t := range fellows {
			if t.Role != meta.StorageNode {
				continue
			}
			seen := n.log.Load().Witnessed(t.Node)
			switch {
			case id.Role == meta.StorageNode && t.hasRunWithout(seen):
				return forkedBy(t.Node, id)
			case t.Seen > seq && !n.predatesRunSeenBy(t):
				return n.condemn(t, seq)
			}
			if id.Role != meta.StorageNode || seen <= t.Seq { // or else that node has gone back, and vouches for nothing
				heard[t.Node], serving = true, serving || t.Serving && isMember(t.Members, id.Token)
			}
		}
		s.follow(unasked, line.id.Lineage)
		// What a later rival saw of this store's log was a run of an old copy.
		others := slices.DeleteFunc(slices.AppendSeq(unasked, maps.Values(answers)), listOf(id).precedes)
		if err := n.heedWitnesses(others, seq); err != nil {
			return err
		}
		doubt, err := n.standingDoubt(fellows, unasked, seq)
		if err != nil {
			return err
		}
		empty := holdingNothing(id, fellows, s.members)
		if id.Role == meta.StorageNode && len(heard) == 1 && n.folder.IsCopy() && !n.folder.CopyIsTrusted() {
			empty = nil // a copy's own list may be of any age
		}
		isExcused := func(m meta.Node) bool { return !heard[m.ID] && slices.Contains(empty, m.ID) }
		witnesses := slices.DeleteFunc(slices.Clone(s.members), isExcused)
		if !n.folder.IsCopy() || n.folder.CopyIsTrusted() { // the partner's disk may only be unmounted, and have what a copy lacks
			empty = append(empty, replacedPartners(witnesses, answers, id.LoneVoter)...)
			witnesses = slices.DeleteFunc(witnesses, isExcused)
		}
		// A copy that knows no other storage node may be from before they joined.
		lone := id.Role == meta.StorageNode && countWitnesses(witnesses) == 1
		loneCopy := lone && n.folder.IsCopy()
		lacksWitness := id.Role == meta.StorageNode && !serving && (loneCopy || !enoughWitnesses(witnesses, heard, true))
		if lacksWitness {
			if err := n.consultExportNodes(ctx, s.members, others, seq); err != nil {
				return err
			}
		}
		isCopy := n.folder.IsCopy()
		// Until all the nodes of a copied cluster are up, an original could pass for one that has not moved.
		silent := slices.DeleteFunc(slices.Clone(n.Join), func(addr string) bool { _, answered := answers[addr]; return answered })
		needsAll := isCopy && !n.folder.CopyIsTrusted()
		mayMix := needsAll && (hasMoved(id) || loneCopy) && len(silent) > 0
		holder := s.addressHolder(fellows)
		enough := enoughWitnesses(witnesses, heard, needsAll) && !mayMix && (n.folder.IsMigrated() || areMost(witnesses, heard))
		// A lone node's own folder must not depend on an export node.
		callable = callable || loneCopy && !id.Moving && n.hearsExportNode(ctx, s.members)
		astray := n.echo.isAwaited() && (!lone || callable) && !n.folder.CopyIsTrusted()
		vouched := settled && related != nil && holder == 0 && !astray && doubt == "" && (serving || enough)
		waited := late.waited(vouched, time.Now())
		vouched = vouched && (!lacksWitness || waited >= stragglerTime) && (!lone || waited >= loneTime)
		choice := line.next(fellows, s.members, empty, vouched)
		if err := n.saveChoice(choice, s.members); err != nil {
			return err
		}
		if choice.final {
			if isCopy || n.folder.CopyIsTrusted() { // so that the operator's word answers for no later doubt
				return n.folder.AcceptCopy()
			}
			return nil
		}
		switch {
		case doubt != "":
			n.Logger.Error("acknowledged writes are missing", "error", doubt)
		case round%50 != 0:
		case holder != 0:
			n.Logger.Error("another member is running at this node's --advertise, so give this node its own", "advertise", n.Addr, "member", holder)
		case astray && (lone || len(fellows) > 0):
			n.Logger.Error("this node waits, since its folder may be a copy. If no other folder of this node can be running, the file data/copy-is-current starts it", "error", errUnreached, "advertise", n.Addr)
		case len(apart) > 0:
			n.Logger.Warn(apartAdvice, "heard", len(heard)-1, "copied", isCopy, "silent", silent, "apart", apart)
		default:
			n.Logger.Warn("waiting for peers to confirm that this node's data is current", "heard", len(heard)-1, "copied", isCopy, "silent", silent)
		}
		if err := wait.For(ctx, retryPause); err != nil {
			return err
		}
	}
}

// enoughWitnesses says whether a node may start although the cluster is not serving. After an ordinary restart, a majority must
// have answered. A copied folder needs every member, because the one peer that knows it to be stale may be the last to return.
func enoughWitnesses(members []meta.Node, heard map[base.NodeID]bool, isCopy bool) bool {
	all, missing := countMissing(members, heard)
	return missing == 0 || !isCopy && missing <= all/2 && missing < all-1
}

// areMost says whether more than half have answered. A folder of an earlier format needs that,
// since it cannot go back once it has started, and the other half may be serving with the earlier release.
func areMost(members []meta.Node, heard map[base.NodeID]bool) bool {
	all, missing := countMissing(members, heard)
	return 2*missing < all || missing == 0
}

// countWitnesses returns the number of storage nodes that are not lost.
func countWitnesses(members []meta.Node) int {
	all, _ := countMissing(members, nil)
	return all
}

func countMissing(members []meta.Node, heard map[base.NodeID]bool) (all, missing int) {
	for _, m := range meta.StorageNode.Among(members) {
		if !m.Lost {
			if all++; !heard[m.ID] {
				missing++
			}
		}
	}
	return all, missing
}

// replacedPartners returns the other storage nodes of a lone voter, or the other one of two, if a new store answers at the address of each.
// No witness is then left to wait for, and the newcomers cannot join until this node runs.
func replacedPartners(members []meta.Node, answers map[string]peerInfo, loneVoter bool) (gone []base.NodeID) {
	storage := slices.DeleteFunc(meta.StorageNode.Among(members), func(m meta.Node) bool { return m.Lost })
	for _, m := range storage {
		if t, answered := answers[m.Addr]; answered && t.Cluster == "" {
			gone = append(gone, m.ID)
		}
	}
	if len(gone) != len(storage)-1 || len(storage) > 2 && !loneVoter {
		return nil
	}
	return gone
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

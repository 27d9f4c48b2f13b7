package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/identity"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// firstRetireTime bounds how long a node with a bad block withholds its votes while it asks to be given up.
const firstRetireTime = 3 * time.Second

var (
	errGivenUp   = fmt.Errorf("%w: the cluster has given it up", folder.ErrDamaged)
	errOutgrown  = fmt.Errorf("%w: it is from when this node voted alone, and the cluster has gone on since", folder.ErrDamaged)
	errUnreached = errors.New("its peers do not reach it at its --advertise, which may be another node's")
)

func untrustworthy(err error) bool {
	return errors.Is(err, folder.ErrDamaged) || errors.Is(err, raftlog.ErrCorrupt) || store.IsCorrupt(err)
}

// curedByRebuilding reports whether err is the fault of this node's data, and there may be a peer to rebuild that from.
func (n *Node) curedByRebuilding(err error) bool {
	return untrustworthy(err) && n.hasPeer()
}

// hasPeer reports whether some other node may be a storage node. Addresses count only if the members are unknown, since one machine has many.
func (n *Node) hasPeer() bool {
	id := n.folder.Identity()
	if len(id.Members) == 0 {
		return slices.ContainsFunc(n.Join, func(addr string) bool { return addr != n.Addr })
	}
	return slices.ContainsFunc(meta.StorageNode.Among(id.Members), func(m meta.Node) bool { return m.ID != id.Node && !m.Lost })
}

func (n *Node) errRemoved() error {
	return fmt.Errorf("this node was removed from its cluster: empty %s to add it again", n.Dir)
}

// quitRemoved ends the process without a failure, and keeps the folder from starting again.
func (n *Node) quitRemoved() {
	n.Logger.Info("this node has been drained and removed, or given up; its folder is left as it is")
	if n.folder.Identity().Node != 0 { // an identity that cannot be read stays as it is
		if err := n.folder.MarkRemoved(); err != nil {
			n.fail(err)
		}
	}
	n.quit()
}

// fail stops the process. If its data is at fault it starts again, to be rebuilt from its peers or to serve around a bad block.
func (n *Node) fail(err error) {
	if n.damaged.Load() && store.IsCorrupt(err) {
		n.abandonWork(err)
	}
	n.failing.Do(func() {
		n.Logger.Error("the node cannot go on", "error", err)
		if store.IsCorrupt(err) {
			n.restarts = n.folder.MarkBadBlock() == nil
		} else {
			n.restarts = n.curedByRebuilding(err) && n.folder.MarkDamaged() == nil
		}
	})
	n.restartIf(n.restarts, n.restarts && store.IsCorrupt(err))
}

// restartIf ends the process, and starts it again if that is wanted and it has not been told to stop.
// Only a restart for a bad block leaves a will. After any other, a later run or another store may have taken this one's place.
func (n *Node) restartIf(wanted, badBlock bool) {
	will := ""
	if wanted = wanted && !n.isStopping(); wanted && badBlock {
		will = n.makeWill()
	}
	n.Die(wanted, will)
}

// abandonWork holds up the one goroutine that has met a bad block, for as long as the process lasts.
// Nothing can unwind from there, and the node's votes and its log, which do not read the store, are still needed.
func (n *Node) abandonWork(err error) {
	n.Logger.Error("some work waits until this node is rebuilt", "error", err)
	<-n.quitting
	time.Sleep(handOverTime + 3*drainTime) // by when the process has ended, unless this is the goroutine that would end it
	n.Die(false, "")
}

// mindBadBlock returns an error if the cluster has given the store up. Otherwise the node must run on it, and goes on asking.
func (n *Node) mindBadBlock(ctx context.Context) error {
	first, cancel := context.WithTimeout(ctx, firstRetireTime)
	defer cancel()
	_, refusal := n.askToRetire(first)
	if refusal == nil {
		return folder.ErrBadBlock
	}
	n.logKeeping(folder.ErrBadBlock, refusal)
	n.damaged.Store(true)
	go func() {
		if _, err := n.retire(ctx, folder.ErrBadBlock); err == nil {
			n.fail(folder.ErrBadBlock)
		}
	}()
	return nil
}

// giveUpData sets the data aside, once the cluster has done with it.
func (n *Node) giveUpData(ctx context.Context, cause error) error {
	if n.damaged.Load() { // it is asking already, and starts again when it may
		n.Logger.Error("this node cannot run on its data", "error", cause)
		<-ctx.Done()
		return ctx.Err()
	}
	var given meta.Result
	var err error
	if id := n.folder.Identity(); id.Node != 0 || id.Token == "" { // a store that has yet to join holds nothing
		given, err = n.retire(ctx, cause)
	}
	switch {
	case err != nil:
		return err
	case given.Removed:
		n.quitRemoved()
		return ctx.Err()
	}
	n.Logger.Error("setting this node's data aside, and rejoining with none", "error", cause)
	return n.folder.SetAside(given.Node)
}

// retire asks until the cluster has given this store up, or ctx ends.
func (n *Node) retire(ctx context.Context, cause error) (meta.Result, error) {
	for {
		result, err := n.askToRetire(ctx)
		if err == nil || ctx.Err() != nil {
			return result, err
		}
		n.logKeeping(cause, err)
		if err := wait.For(ctx, peers.RefusalPause); err != nil {
			return result, err
		}
	}
}

func (n *Node) logKeeping(fault, refusal error) {
	n.Logger.Error("keeping this node's data in place until the cluster can spare it", "fault", fault, "error", refusal)
}

func (n *Node) askToRetire(ctx context.Context) (meta.Result, error) {
	via, err := n.peers.FindSponsor(ctx)
	if err != nil {
		return meta.Result{}, err
	}
	return n.retireVia(ctx, via)
}

func (n *Node) retireVia(ctx context.Context, via peers.Sponsor) (meta.Result, error) {
	if !n.peers.AwaitEcho(ctx, peers.AskTime) && !n.peers.WasGivenUp(ctx, via) { // it may be a clone, which may only hear what has become of its node
		return meta.Result{}, errUnreached
	}
	id := n.folder.Identity()
	resp, err := n.peers.AskVia(ctx, via, &control.Request{Retire: &control.Retirement{Node: id.Node, Token: id.Token, Addr: n.Addr, Running: n.log.Load() != nil, Readable: n.folder.HasBadBlock()}})
	return resp.Result, err
}

// askAboutDismissal returns an error if the cluster has given this store up, or now does. A decision only says whom to ask:
// nothing less than the word of a meta leader that had the store's token may end it.
func (n *Node) askAboutDismissal(ctx context.Context, v identity.Decision, answers identity.Answers) error {
	if v.Successor != "" {
		via := peers.SponsorAt(answers, v.Successor)
		if _, err := n.retireVia(ctx, via); err != nil {
			n.Logger.Warn("the cluster that has outgrown this folder does not give it up yet", "error", err)
			return nil
		}
		// The new store joins by that cluster's members.
		return errors.Join(errOutgrown, n.folder.Update(func(id *folder.Identity) { id.SetRoster(via.Roster) }), n.folder.MarkOutgrown())
	}
	if v.Dismisser != "" && n.peers.WasGivenUp(ctx, peers.SponsorAt(answers, v.Dismisser)) {
		return errGivenUp
	}
	return nil
}

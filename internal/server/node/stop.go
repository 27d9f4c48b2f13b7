package node

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/api"
	"github.com/quarrytide/tidemark/internal/server/node/carryover"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Each step of stopping has a limit, so that together they take less than the 10 s that service managers often allow.
const (
	handOverTime = 3 * time.Second
	drainTime    = 2 * time.Second
	closeTime    = time.Second
)

// stop hands the node's work to others, within a bounded time.
func (n *node) stop(m *member, handler api.Handler, server *http.Server) {
	n.Logger.Info("stopping")
	var witnesses carryover.Witnesses
	within(handOverTime, func(ctx context.Context) {
		var calling sync.WaitGroup
		calling.Go(func() { witnesses = n.lastWords.CallWitnesses(ctx, m.host) })
		n.withdraw(ctx, m)
		calling.Wait()
	})
	// Downloads are cut off after this, and resume elsewhere.
	within(drainTime, func(ctx context.Context) {
		var streams sync.WaitGroup
		streams.Go(func() { handler.CloseStreams(ctx) })
		_ = server.Shutdown(ctx)
		streams.Wait()
	})
	// The log has everything, so the checkpoint only shortens the next start. A full disk must not keep the node from stopping.
	flushed := wait.AtMost(drainTime, func() {
		n.housekeeper.NoteReached()
		m.host.SaveMarks() // an observer's rows must not be later than those
		m.host.Checkpoint()
		n.lastWords.LeaveFarewell(m.host, witnesses)
	})
	if !flushed {
		n.Logger.Info("the disk is too slow for a last checkpoint, so the next start replays more of the log")
	}
}

// close tidies up. The end of the process frees whatever that has no time for, and the next start empties the cache.
func (n *node) close(server *http.Server) {
	wait.AtMost(closeTime, func() {
		_ = server.Close() // nothing can be done about a connection that fails to close
		n.exports.Close()
		_ = n.transport.Close()
	})
}

func within(limit time.Duration, f func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	f(ctx)
}

// withdraw hands over the node's leaderships, and then waits for the changes of voters that its ranges must finish before it may restart.
func (n *node) withdraw(ctx context.Context, m *member) {
	n.directory.RequestHeartbeat() // the meta leader must stop counting on this node, and may just have given another up
	var farewell sync.WaitGroup
	defer farewell.Wait()
	farewell.Go(func() { n.peers.SayFarewell(ctx) })
	m.host.Leave(ctx)
	crashed := n.crashed(ctx, meta.StorageNode.Among(n.peers.Roster().Members))
	unready := func(r *replica.Replica) bool { return n.stillCountsLostNode(r) || n.stillNeedsCrashedNode(r, crashed) }
	for slices.ContainsFunc(m.host.Replicas(), unready) && wait.For(ctx, 20*time.Millisecond) == nil {
		continue
	}
}

// crashed is [peers.Service.Crashed], unless restarts need no confirmation.
func (n *node) crashed(ctx context.Context, members []meta.Node) []base.NodeID {
	if n.TrustDisks {
		return nil
	}
	return n.peers.Crashed(ctx, members)
}

// stillNeedsCrashedNode reports whether a range can, and has yet to, demote a node without which it could not confirm this one again.
func (n *node) stillNeedsCrashedNode(r *replica.Replica, crashed []base.NodeID) bool {
	d := r.Descriptor()
	return len(crashed) > 0 && !r.Observes() && n.directory.IsCurrent() && d.HasQuorum(n.book.Alive) &&
		quorum.NeedsToRestart(d, func(node base.NodeID) bool { return slices.Contains(crashed, node) })
}

// stillCountsLostNode reports whether a range has yet to demote a node that was given up. Until then, no voter that restarts can be confirmed.
func (n *node) stillCountsLostNode(r *replica.Replica) bool {
	view := n.directory.Last()
	return view != nil && !r.Observes() && slices.ContainsFunc(r.Descriptor().Replicas, func(member base.Replica) bool {
		node := view.Node(member.ID.Node())
		return !member.Learner && node != nil && node.Lost
	})
}

// die is [damage.Config.Die]. Only a restart for a bad block leaves a carryover. After any other, a later run or another store may have taken this one's place.
func (n *node) die(restart, badBlock bool) {
	text := ""
	if host := n.host(); badBlock && host != nil {
		text = carryover.Make(host, n.folder.Identity().Token, n.directory.IsCurrent())
	}
	if restart && !badBlock {
		n.lastWords.Erase()
	}
	n.Die(restart, text)
}

package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
)

const (
	heartbeatEvery = 250 * time.Millisecond
	// heartbeatsPerSecond is about the most heartbeats that the meta leader
	// gets. The nodes of a large cluster send theirs less often to keep to it.
	heartbeatsPerSecond = 400
	// heartbeatTries is how many tries' time a report has, before it is made afresh.
	heartbeatTries = 2
)

// outcome is how far a heartbeat got.
type outcome int

const (
	unheard outcome = iota
	untimed         // the leader heard, but has no time to give yet
	partial         // more of the catalog or the map is ready to come
	current
)

// exchange is what a node keeps from one heartbeat to the next.
type exchange struct {
	catalog control.Assembly
	news    mapNews
}

func (n *Node) heartbeatLoop(m *member) {
	x := new(exchange)
	for {
		answered := n.directory.BeginHeartbeat()

		for activity := n.exports.TakeActivity(); ; {
			if n.life.Err() != nil {
				return
			}
			n.awaitDisk(m)
			got := n.heartbeat(m, x, activity)
			if got == current {
				break
			}
			if got != partial {
				time.Sleep(peers.RetryPause / 4)
			}
			if got != unheard {
				activity = n.exports.TakeActivity()
			}
		}
		answered()

		// Any request with an unknown key or table asks for a heartbeat, so this pause keeps a flood of those from flooding the meta leader.
		time.Sleep(2 * time.Millisecond)
		select {
		case <-n.directory.HeartbeatWanted():
		case <-time.After(max(heartbeatEvery, time.Duration(len(n.directory.Last().Nodes))*time.Second/heartbeatsPerSecond)):
		}
	}
}

// heartbeat reports to the meta leader.
func (n *Node) heartbeat(m *member, x *exchange, activity []meta.Activity) outcome {
	id, sent := n.folder.Identity(), n.Clock.Now()
	hb := &control.Heartbeat{
		Cluster: id.Cluster, Node: id.Node, Token: id.Token, Seq: m.host.Log.Seq(), MadeUp: n.inquiry.MadeUp(), Wall: n.Clock.Wall(), Clock: n.clock.Reckoning(), Map: meta.MapVersion(n.mapSeen.Load()),
		Load: n.load(), Survey: m.keeper.TakeSurvey(), Activity: activity, Refuses: !n.directory.IsCurrentAt(sent),
	}
	hb.Footprint, hb.Outages, hb.Unconfirmed = m.footprint.Report(), m.router.Outages.Hash(), m.host.Unconfirmed()
	hb.Edition, hb.Parts, hb.News, hb.Timers = x.catalog.Edition(), x.catalog.Has(), x.news.page(hb.Survey), n.leases.Report(sent)
	old := n.directory.Last()
	if old != nil {
		hb.Catalog, hb.Deleted, hb.Confirmed = old.Version, m.deletedReplicas(old.Expelled), m.confirmedRanges(old)
		n.directory.Publish(n.clock.UpToNow(old))
	}
	ctx, cancel := context.WithTimeout(n.life, heartbeatTries*n.meta.Patience())
	defer cancel()
	resp, err := n.meta.Call(ctx, &control.Request{Heartbeat: hb})
	switch {
	case err != nil:
		if base.CodeOf(err) == base.Forbidden {
			n.Logger.Error("this node does not serve", "reason", err)
		}
		m.keeper.ReturnSurvey(hb.Survey)
		return unheard
	case resp.Briefing.Stranger:
		n.damage.Leave(resp.Briefing.Removed)
	}
	n.book.SetRevoked(resp.Revoked) // before the map and the catalog, which let others count on it
	if resp.Briefing.Clock != 0 {
		n.clock.Hear(resp.Briefing, n.Clock.Now()-sent)
	}
	incomplete, err := x.catalog.Complete(resp.Briefing)
	if err != nil {
		n.damage.Fail(fmt.Errorf("decode the catalog: %w", err))
	}
	if x.news.answered(hb, resp.Briefing) {
		n.directory.RequestHeartbeat()
	}
	x.news.tell(m.host.Replicas())
	n.absorb(m, x, resp.Briefing)
	switch {
	case resp.Briefing.Clock == 0:
		return untimed
	case incomplete:
		return partial
	}
	n.directory.Publish(n.clock.UpToNow(n.directory.Last()))
	n.leases.Brief(&n.directory.Last().Catalog, resp.Briefing.Clock)
	n.followVersion(n.directory.Last())
	// A map that lags does no harm, but a node that was away may have gaps in it until the last page.
	if !resp.Briefing.More || n.directory.IsCurrentAt(sent) {
		n.directory.Renew(sent)
	}
	if resp.Briefing.More {
		return partial
	}
	return current
}

func (n *Node) absorb(m *member, x *exchange, b *control.Briefing) {
	if b.Catalog != nil {
		m.host.Brief(b.Catalog.LastTable, b.Catalog.Expelled)
		n.book.Learn(b.Catalog.Nodes)
		n.peers.SetRoster(n.peers.Roster().With(b.Catalog.Nodes))
		coordinators := len(meta.StorageNode.Among(b.Catalog.Nodes))
		n.meta.ShareOracle(coordinators)
		m.writes.ShareLeaders(coordinators)
	}
	if view := n.directory.Last(); view != nil && view.IsSlow(m.host.Node) {
		n.governor.KeepMeasuring() // or it would seem to have recovered once it leads nothing
	}
	n.book.SetDown(b.Down)
	if b.Outages != nil {
		m.router.Outages.Set(b.Outages.Hash, b.Outages.Ranges)
	}
	n.directory.SetFull(b.Full)
	m.keeper.NoteFull(b.Full)
	n.governor.Share(governor.Sharing(b.Shared))
	for _, mark := range b.Marks {
		m.host.Log.Learn(mark.Node, base.Mark{Run: mark.Run, Seq: mark.Seq}, mark.MadeUp)
	}
	n.ranges.Update(b.Ranges...)
	n.mapSeen.Store(uint64(b.Map))
	if b.Catalog == nil {
		if b.Progress != nil {
			n.directory.Publish(n.directory.Last().With(b.Progress))
		}
		return
	}
	view := n.clock.UpToNow(meta.NewView(*b.Catalog))
	if b.Progress != nil {
		view = view.With(b.Progress)
	}
	for _, r := range view.Recoveries { // the map may lag, but no call may go to a range that the catalog has replaced
		n.ranges.Update(meta.Range{Descriptor: r.Range})
	}
	old := n.directory.Last()
	n.directory.Publish(view)
	n.exports.Prune(view)
	if old != nil {
		n.logEndings(old, view)
	}
	if old == nil || !sameTables(old, view) {
		n.ranges.Prune(b.Catalog)
		x.news.briefed.Prune(b.Catalog)
		n.directory.RequestHeartbeat() // the leader waits to hear that every node knows
		m.keeper.Nudge()
	}
}

// sameTables reports whether two views have the same tables and columns. Counting is
// enough, because a table only ever goes on from hidden, named or closing to a later one of those, or to purged.
func sameTables(a, b *meta.View) bool {
	return len(a.Recoveries) == len(b.Recoveries) && a.LastTable == b.LastTable && len(a.Loads) == len(b.Loads) && len(a.Closing) == len(b.Closing) &&
		slices.EqualFunc(a.Tables, b.Tables, func(x, y meta.Table) bool { return x.Revision() == y.Revision() })
}

// remember has the catalog list the node's addresses, and keeps on disk what it will need to find the time after a restart.
func (n *Node) remember(view *meta.View) error {
	id, boot := n.folder.Identity(), n.clock.Boot()
	if me := view.Node(id.Node); me != nil && (me.Addr != n.Addr || me.URL != n.URL || me.PublicURL != n.PublicURL.String() || me.Zone != n.Zone) {
		self := n.self()
		self.Moves = max(me.Moves, n.peers.Moves())
		if _, err := n.catalog.Ask(n.life, &control.Request{Command: &meta.Command{Join: &self}}); err != nil {
			return err
		}
	}
	drift := boot.Began.Sub(id.Boot.Began).Abs()
	if boot.ID == id.Boot.ID && boot.Era == id.Boot.Era && drift < time.Second/2 {
		return nil
	}
	return n.folder.Update(func(id *folder.Identity) { id.Boot = boot })
}

// confirmedRanges returns the ranges for which this node has heard of a view's pending revocations. A clone's image may lack some that its original serves.
func (m *member) confirmedRanges(view *meta.View) (ranges []base.RangeID) {
	if len(view.Revocations) == 0 {
		return nil
	}
	for _, r := range m.host.Replicas() {
		if r.Confirmed() {
			ranges = append(ranges, r.Descriptor().ID)
		}
	}
	return ranges
}

// deletedReplicas returns those of this node's expelled replicas that it no longer has.
func (m *member) deletedReplicas(expelled []base.Expulsion) []base.Expulsion {
	return slices.DeleteFunc(slices.Clone(expelled), func(e base.Expulsion) bool { return e.Replica.Node() != m.host.Node || m.host.Holds(e) })
}

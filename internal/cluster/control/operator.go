package control

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
)

// abandon records an operator's word that a member will never run again, unless it is running.
// A belated word holds for one that has started since, unless the cluster cannot spare it.
func (l *Leader) abandon(ctx context.Context, c *meta.Command, belated bool) (meta.Result, error) {
	for _, n := range l.members() {
		switch {
		case n.ID != c.GiveUp || n.Lost || l.Occupant(ctx, n.Addr) != n.Token:
		case belated:
			return l.giveUp(ctx, c, byHeartbeats, n)
		default:
			return meta.Result{Err: ErrRunning(n)}, nil
		}
	}
	return l.command(ctx, c)
}

// ErrRunning refuses to give up a node that answers.
func ErrRunning(n meta.Node) *base.Error {
	return base.Errorf(base.InUse, "node %d is running at %s: stop it for good first, or have 'tidemark nodes remove %d' move its replicas away", n.ID, n.Addr, n.ID)
}

// outagesWithout returns the ranges that could not serve if some nodes stopped. It goes only by heartbeats that come after the question.
func (l *Leader) outagesWithout(ctx context.Context, stopped []base.NodeID) (*meta.Usage, *base.Error) {
	members := l.members()
	for _, id := range stopped {
		if !slices.ContainsFunc(members, func(n meta.Node) bool { return n.ID == id }) {
			return nil, base.Errorf(base.NotFound, "there is no node %d", id)
		}
	}
	since := l.callRollOfAll(ctx, members)

	s := l.situation()
	abandoned := l.abandonedRanges(s)
	l.mu.Lock()
	defer l.mu.Unlock()
	live := l.livenessSince(s, since, stopped...)
	l.discountLaggards(s, live)
	return &meta.Usage{Outages: summarize(abandoned.missed(l.unavailable(s.ranges, live), live), live, s.tables)}, nil
}

// callRollOfAll waits for a heartbeat from each member that is up.
func (l *Leader) callRollOfAll(ctx context.Context, members []meta.Node) heardSince {
	return l.callRoll(ctx, func(since heardSince) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return !slices.ContainsFunc(members, func(n meta.Node) bool { return l.up(n) && !since.has(l.nodes[n.ID]) })
	})
}

// discountLaggards takes the voters out of a count that could not commit a write just now: they have much to catch up on, or no room. The caller holds l.mu.
func (l *Leader) discountLaggards(s situation, live placement.Liveness) {
	for _, r := range s.ranges {
		report := l.reportOf(r.Descriptor.ID)
		for _, member := range r.Descriptor.Replicas {
			node := member.ID.Node()
			lags := report.caughtUp < len(r.Descriptor.Settled()) && slices.Contains(report.behind, node)
			if live.Up[node] && (lags || PressureOf(l.nodes[node].load) == NoWrites) {
				live.Expelled[base.Expulsion{Range: r.Descriptor.ID, Replica: member.ID}] = true
			}
		}
	}
}

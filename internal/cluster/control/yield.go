package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A node is slow if its stalls, its syncs or its shortest round trips are far longer than is usual among the other storage nodes. So if all are slow, none is.
const (
	slowFactor, slowMargin = 3, 10 * time.Millisecond
	// Each node that is slow raises that limit by slowStep of itself. Their work goes to the others, so a busy cluster would otherwise mark one after another.
	slowStep = 0.25
	// It stays so until it has been within half of that for a probation, which doubles each time, up to probationDoublings times.
	// Its load may have been the cause, and would then come back with its leaderships.
	firstProbation, probationDoublings = 20 * time.Second, 4
)

// probations says when each slow node was last seen to be so, in this term.
type probations map[base.NodeID]time.Time

// excess returns how a node compares with the limit for being slow, which is 1.
func excess(node base.NodeID, loads map[base.NodeID]meta.Load) float64 {
	var stalls, syncs, links []time.Duration
	for other, load := range loads {
		if other != node {
			stalls, syncs, links = append(stalls, load.Stall), append(syncs, load.Sync), append(links, load.Link)
		}
	}
	against := func(own time.Duration, others []time.Duration) float64 {
		others = slices.DeleteFunc(others, func(d time.Duration) bool { return d == 0 }) // not measured
		if len(others) == 0 {
			return 0
		}
		return float64(own) / float64(slowFactor*base.Quantile(others, 0.5)+slowMargin)
	}
	return max(against(loads[node].Stall, stalls), against(loads[node].Sync, syncs), against(loads[node].Link, links))
}

// review returns the next change that is due, or nil. loads has the members that are up. Fewer than half of those are ever made slow.
func (p probations) review(now time.Time, members []meta.Node, loads map[base.NodeID]meta.Load) *meta.Slowness {
	var slowest *meta.Slowness
	worst, slow := 1.0, 0
	for _, n := range members {
		switch over := excess(n.ID, loads); {
		case !n.Slow:
			delete(p, n.ID)
			if over > worst {
				slowest, worst = &meta.Slowness{Node: n.ID, Slow: true}, over
			}
			continue
		case p[n.ID].IsZero() || over > 0.5:
			p[n.ID] = now
		case now.Sub(p[n.ID]) > firstProbation<<min(n.Slowdowns-1, probationDoublings):
			return &meta.Slowness{Node: n.ID}
		}
		slow++
	}
	if 2*(slow+1) >= len(loads) || worst <= 1+slowStep*float64(slow) {
		return nil
	}
	return slowest
}

// watchSlowness logs which nodes are slow. The planner does the rest.
func (l *Leader) watchSlowness() {
	p := probations{}
	every(l.ctx, superviseEvery, func() {
		members, loads := l.storageNodes(), map[base.NodeID]meta.Load{}
		l.mu.Lock()
		for _, n := range members {
			if r := l.nodes[n.ID]; r != nil && l.up(n) {
				loads[n.ID] = r.load
			}
		}
		l.mu.Unlock()
		change := p.review(time.Now(), members, loads)
		if change == nil || l.now() == 0 {
			return
		}
		if _, err := l.propose(l.ctx, &meta.Command{Slowness: change}); err != nil {
			return
		}
		if load := loads[change.Node]; change.Slow {
			l.Logger.Warn("a node is far slower than the others, so it will lead nothing", "node", change.Node, "stall", load.Stall, "sync", load.Sync, "link", load.Link)
		} else {
			l.Logger.Info("a node is no longer slow", "node", change.Node)
		}
	})
}

package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// A node is slow if it loses far more time than is usual among the others of its role. So if all are slow, none is.
// journal/slow-machines.md has the measurements.
const (
	// For a storage node, that is in its stalls, its syncs or its shortest round trips, or else to its host. One that loses less to that only leads less.
	slowFactor, slowMargin   = 3, 10 * time.Millisecond
	theftFactor, theftMargin = 2, 0.3
	// An export node has no requests that must be quick, and is of use until it stands still for much of the time.
	exportMargin = 100 * time.Millisecond
	// Each node that is slow raises that limit by slowStep of itself. Their work goes to the others, so a busy cluster would otherwise mark one after another.
	slowStep = 0.25
	// It stays so until it has been within half of that for a probation, which is probationFactor times as long each time, up to longestProbation.
	// Its load may have been the cause, and would then come back with its leaderships.
	// Beside another slow node a probation is one step shorter, since the rest then have little to spare.
	firstProbation, probationFactor, longestProbation = 20 * time.Second, 6, 30 * time.Minute
	// A slow node is ailing while it is still seen to be slow, ailingAfter after it was marked. What made the mark has left its figures by then.
	ailingAfter = 20 * time.Second
)

// slowness is what a leader has seen of the nodes of one role, in its term.
type slowness struct {
	role      meta.NodeRole
	suspects  []base.NodeID // were over the limit at the last review
	probation map[base.NodeID]probation
}

// probation has when a slow node was first and last seen to be so.
type probation struct{ first, last time.Time }

func newSlowness(role meta.NodeRole) *slowness {
	return &slowness{role: role, probation: map[base.NodeID]probation{}}
}

// excess returns how a node compares with the limit for being slow, which is 1.
func (s *slowness) excess(node base.NodeID, loads map[base.NodeID]meta.Load) float64 {
	var stalls, syncs, links []time.Duration
	var thefts []float64
	for other, load := range loads {
		if other != node {
			stalls, syncs, links = append(stalls, load.Stall), append(syncs, load.Sync), append(links, load.Link)
			thefts = append(thefts, load.Stolen)
		}
	}
	own := loads[node]
	if s.role == meta.ExportNode {
		return float64(own.Stall) / float64(slowFactor*usual(stalls)+exportMargin)
	}
	against := func(own time.Duration, others []time.Duration) float64 {
		if median := usual(others); median != 0 {
			return float64(own) / float64(slowFactor*median+slowMargin)
		}
		return 0
	}
	return max(against(own.Stall, stalls), against(own.Sync, syncs), against(own.Link, links), own.Stolen/(theftFactor*base.Quantile(thefts, 0.5)+theftMargin))
}

// usual returns the median of the figures that have been measured, or zero.
func usual(figures []time.Duration) time.Duration {
	return base.Quantile(slices.DeleteFunc(figures, func(d time.Duration) bool { return d == 0 }), 0.5)
}

// review returns the next change that is due, or nil. loads has the members that are up.
// A node must be over the limit twice in a row, since a stall that all share is not reported by all at once.
func (s *slowness) review(now time.Time, members []meta.Node, loads map[base.NodeID]meta.Load) *meta.Slowness {
	var slowest, recovered *meta.Slowness
	worst, slow, all, suspects := 1.0, 0, len(loads), s.suspects
	s.suspects = nil
	for _, n := range members {
		switch over, p := s.excess(n.ID, loads), s.probation[n.ID]; {
		case !n.Slow:
			delete(s.probation, n.ID)
			if over > 1 {
				s.suspects = append(s.suspects, n.ID)
			}
			if over > worst && slices.Contains(suspects, n.ID) {
				slowest, worst = &meta.Slowness{Node: n.ID, Slow: true}, over
			}
			continue
		case p.last.IsZero() || over > 0.5:
			s.probation[n.ID] = probation{cmp.Or(p.first, now), now}
		case now.Sub(p.last) > probationOf(n, members):
			recovered = &meta.Slowness{Node: n.ID}
		}
		slow++
		if _, up := loads[n.ID]; !up { // its heartbeats may only be late, and it must not count on one side alone
			all++
		}
	}
	if !s.mayBeSlow(slow+1, all) || worst <= 1+slowStep*float64(slow) {
		return recovered
	}
	return slowest
}

// mayBeSlow reports whether so many nodes may be slow at once: fewer than half of the storage nodes, and up to half of the export nodes.
func (s *slowness) mayBeSlow(slow, all int) bool {
	return 2*slow < all || 2*slow == all && s.role == meta.ExportNode
}

func probationOf(n meta.Node, members []meta.Node) time.Duration {
	length, times := firstProbation, int(n.Slowdowns)
	if slices.ContainsFunc(members, func(o meta.Node) bool { return o.Slow && o.ID != n.ID }) {
		times--
	}
	for ; times > 1 && length < longestProbation; times-- {
		length *= probationFactor
	}
	return min(length, longestProbation)
}

// ailing returns the slow nodes that have stayed so, although they lead nothing.
func (s *slowness) ailing(now time.Time) (nodes []base.NodeID) {
	for node, p := range s.probation {
		if p.last.Sub(p.first) >= ailingAfter && now.Sub(p.last) < firstProbation {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// figuresOf returns the loads of those members that are up. A bulk load fills disks and links unevenly, so beside one they count only where live traffic feels them.
func (l *Leader) figuresOf(members []meta.Node) map[base.NodeID]meta.Load {
	loading, loads := false, map[base.NodeID]meta.Load{}
	l.inspect(func(m *meta.Machine) { loading = len(m.Catalog.Loads) > 0 })
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range members {
		if r := l.nodes[n.ID]; r != nil && l.up(n) {
			loads[n.ID] = feltOf(r.load, loading)
		}
	}
	return loads
}

func feltOf(load meta.Load, loading bool) meta.Load {
	if loading && load.Stall == 0 {
		return meta.Load{}
	}
	return load
}

// watchSlowness logs which nodes are slow. The planner does the rest for a storage node, and its peers do for an export node.
func (l *Leader) watchSlowness() {
	storage, export := newSlowness(meta.StorageNode), newSlowness(meta.ExportNode)
	every(l.ctx, superviseEvery, func() {
		l.reviewSlowness(storage, "a node is far slower than the others, so it will lead nothing")
		l.reviewSlowness(export, "an export node is far slower than the others, so they will take its work")
		l.mu.Lock()
		defer l.mu.Unlock()
		l.ailing = storage.ailing(time.Now())
	})
}

func (l *Leader) reviewSlowness(s *slowness, warning string) {
	members := s.role.Among(l.members())
	loads := l.figuresOf(members)
	change := s.review(time.Now(), members, loads)
	if change == nil || l.now() == 0 {
		return
	}
	if _, err := l.propose(l.ctx, &meta.Command{Slowness: change}); err != nil {
		return
	}
	if load := loads[change.Node]; change.Slow {
		l.Logger.Warn(warning, "node", change.Node, "stall", load.Stall, "sync", load.Sync, "link", load.Link, "stolen", load.Stolen)
	} else {
		l.Logger.Info("a node is no longer slow", "node", change.Node)
	}
}

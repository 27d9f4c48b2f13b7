package control

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
	"github.com/quarrytide/tidemark/internal/cluster/recovery"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

func (l *Leader) usage() *meta.Usage {
	s := l.situation()
	u := &meta.Usage{Now: l.now(), Walls: l.voterClocks(), Ranges: len(s.ranges) - 1, Pins: s.pins} // the meta group is not counted
	replicas, leaders, sound := map[base.NodeID]int{}, map[base.NodeID]int{}, map[base.NodeID]bool{}
	abandoned := l.abandonedRanges(s)
	l.inspect(func(m *meta.Machine) { u.ClusterVersion = m.Catalog.ClusterVersion })
	u.Sources = l.sources(meta.SourceQuery{})

	l.mu.Lock()
	defer l.mu.Unlock()
	live, unavailable := l.livenessIn(s), map[base.RangeID]bool{}
	out := l.reviewOutages(s, live)
	for _, d := range out {
		unavailable[d.ID] = true
	}
	u.Outages = summarize(abandoned.missed(out, live), live, s.tables)
	if u.ClusterVersion >= recovery.DoubtsSince {
		u.LostRows, u.LostOutcomes = l.tablesWithLostRows(s), abandoned.askedBy()
	}
	for _, n := range s.members {
		r := l.nodes[n.ID]
		sound[n.ID] = l.up(n) && r != nil && !r.load.Damaged // a replica there may be stalled, though it has the whole log
	}
	for _, r := range s.ranges {
		for _, member := range r.Descriptor.Replicas {
			replicas[member.ID.Node()]++
		}
		if live.Up[r.Leader] && !unavailable[r.Descriptor.ID] {
			leaders[r.Leader]++
		}
		if l.soundReplicas(r, sound, live) < s.want(r) && abandoned[r.Descriptor.ID] == nil {
			u.UnderReplicated++
			u.MetaUnderReplicated = u.MetaUnderReplicated || r.Descriptor.ID == base.MetaRange
		}
	}
	behind := l.rangesBehind(s)
	u.Repair = l.backlog(s)
	for _, n := range s.members {
		if n.Lost {
			continue // its address belongs to its successor
		}
		node := l.describe(n)
		node.Yield = n.Yield()
		if n.IsCordoned() {
			node.CordonLeft = max(n.CordonedUntil.Sub(u.Now), 0)
		}
		node.Replicas, node.Leaders = replicas[n.ID], leaders[n.ID]
		if l.up(n) {
			node.RangesBehind = behind[n.ID]
		}
		if n.Role == meta.ExportNode {
			node.Replicas = node.Load.Replicas // those that it has, which may be fewer than it should
		}
		u.HistoryBytes += node.Load.HistoryBytes
		u.CacheBytes += node.Load.CacheBytes
		u.Nodes = append(u.Nodes, node)
	}
	held := l.heldBytes()
	for _, e := range s.exports {
		u.Exports = append(u.Exports, l.describeUse(e.ID, lookup(l.exports, e.ID), held[e.ID], s.storage))
	}
	return u
}

// soundReplicas counts a range's settled replicas that are confirmed and known to be caught up, and are on sound nodes. The caller holds l.mu.
func (l *Leader) soundReplicas(r meta.Range, sound map[base.NodeID]bool, live placement.Liveness) int {
	report := l.ranges[r.Descriptor.ID]
	if r.Remnant || report == nil || time.Since(report.heard) > 2*downAfter {
		return 0
	}
	working := slices.DeleteFunc(r.Descriptor.Settled(), func(m base.Replica) bool {
		return !sound[m.ID.Node()] || live.State(r.Descriptor, m.ID.Node()) != quorum.Confirmed
	})
	return min(len(working), report.caughtUp)
}

// votersOn returns how many of a range's voters are on some nodes.
func votersOn(d base.Descriptor, nodes map[base.NodeID]bool) (count int) {
	for _, r := range d.Replicas {
		if !r.Learner && nodes[r.ID.Node()] {
			count++
		}
	}
	return count
}

func hasQuorum(d base.Descriptor, nodes map[base.NodeID]bool) bool {
	return d.HasQuorum(func(id base.NodeID) bool { return nodes[id] })
}

// describe returns a member's state and load. The caller holds l.mu.
func (l *Leader) describe(n meta.Node) meta.NodeUsage {
	node := describeMember(n, l.up(n))
	node.Oracle = n.ID == l.Host.Node
	if r := l.nodes[n.ID]; r != nil && l.up(n) {
		node.Load = r.load
	}
	return node
}

func describeMember(n meta.Node, up bool) meta.NodeUsage {
	node := meta.NodeUsage{ID: n.ID, URL: n.URL, PublicURL: n.PublicURL, Role: n.Role, Zone: n.Zone, State: meta.Up}
	if !up {
		node.State = meta.Down
	} else if n.Draining {
		node.State = meta.Draining
	}
	return node
}

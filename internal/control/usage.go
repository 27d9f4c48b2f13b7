package control

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/meta"
)

func (l *Leader) usage() *meta.Usage {
	s := l.situation()
	u := &meta.Usage{Now: l.now(), Ranges: len(s.ranges) - 1, Pins: s.pins} // the meta group is not counted
	replicas, leaders, up := map[base.NodeID]int{}, map[base.NodeID]int{}, map[base.NodeID]bool{}

	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range s.members {
		up[n.ID] = l.up(n)
	}
	for _, r := range s.ranges {
		working := 0
		for _, member := range r.Descriptor.Replicas {
			if replicas[member.ID.Node()]++; up[member.ID.Node()] && !member.Learner {
				working++
			}
		}
		leaders[r.Leader]++
		report := l.ranges[r.Descriptor.ID]
		if r.Remnant || report == nil || time.Since(report.heard) > 2*downAfter || min(working, report.caughtUp) < s.want(r) {
			u.UnderReplicated++
		}
	}
	for _, n := range s.members {
		if n.Lost {
			continue // its address belongs to its successor
		}
		node := meta.NodeUsage{ID: n.ID, URL: n.URL, State: meta.Down, Replicas: replicas[n.ID], Leaders: leaders[n.ID], Oracle: n.ID == l.Host.Node}
		if r := l.nodes[n.ID]; r != nil && up[n.ID] {
			node.Load = r.load
			u.HistoryBytes += r.load.HistoryBytes
			u.CacheBytes += r.load.CacheBytes
		}
		if up[n.ID] && n.Draining {
			node.State = meta.Draining
		} else if up[n.ID] {
			node.State = meta.Up
		}
		u.Nodes = append(u.Nodes, node)
	}
	held := l.heldBytes()
	for _, e := range s.exports {
		r := lookup(l.exports, e.ID)
		u.Exports = append(u.Exports, meta.ExportUsage{ID: e.ID, HeldBytes: held[e.ID], SentBytes: r.sent, Rate: r.rate})
	}
	return u
}

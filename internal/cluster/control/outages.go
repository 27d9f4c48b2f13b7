package control

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
)

// unledAfter is how long a range may be without a leader before it counts as unavailable, although its voters are there. It outlasts an election.
const unledAfter = 2 * downAfter

// liveness says which of some members are up. The caller holds l.mu.
func (l *Leader) liveness(members []meta.Node) placement.Liveness {
	live := placement.Liveness{Up: map[base.NodeID]bool{}}
	for _, n := range members {
		live.Up[n.ID] = l.up(n)
	}
	return live
}

// isUnled reports whether no node that is up has claimed a range for some time. The caller holds l.mu.
func (l *Leader) isUnled(r meta.Range, live placement.Liveness) bool {
	if r.Remnant {
		return false
	}
	report := l.reportOf(r.Descriptor.ID)
	if n := l.nodes[report.leader]; n != nil && live.Up[report.leader] && !report.heard.Before(n.surveyed) {
		return false
	}
	return time.Since(report.known) > unledAfter && time.Since(report.heard) > unledAfter
}

// reviewOutages returns the tables' ranges that cannot serve, and tells the nodes if those have changed. The caller holds l.mu.
func (l *Leader) reviewOutages(s situation, live placement.Liveness) (out []base.Descriptor) {
	var list OutageList
	for _, r := range s.ranges[1:] {
		if !live.Serves(r.Descriptor) || l.isUnled(r, live) {
			out, list.Ranges = append(out, r.Descriptor), append(list.Ranges, r.Descriptor.ID)
			list.Hash += xxhash.Sum64(binary.BigEndian.AppendUint64(nil, uint64(r.Descriptor.ID)))
		}
	}
	if list.Hash != l.outages.Hash {
		l.outages = list
		l.poke(s.members)
	}
	return out
}

// summarize groups the ranges that cannot serve by their tables, with the meta group first. It leaves out those of tables that have no name any more.
func summarize(out []base.Descriptor, live placement.Liveness, tables []TableName) []meta.Outage {
	names := map[base.TableID]string{}
	for _, t := range tables {
		names[t.ID] = t.Name
	}
	groups := map[string]*meta.Outage{}
	for _, d := range out {
		name := ""
		if d.ID != base.MetaRange {
			if name = names[d.Span.Start.Table()]; name == "" {
				continue
			}
		}
		g := lookup(groups, name)
		g.Table, g.Ranges = name, g.Ranges+1
		g.WaitingFor = slices.Compact(slices.Sorted(slices.Values(append(g.WaitingFor, live.Explain(d).Absent...))))
	}
	var all []meta.Outage
	for g := range maps.Values(groups) {
		all = append(all, *g)
	}
	slices.SortFunc(all, func(a, b meta.Outage) int { return cmp.Compare(a.Table, b.Table) })
	return all
}

func tableNames(c *meta.Catalog) (names []TableName) {
	for _, t := range c.Tables {
		names = append(names, TableName{t.ID, t.Definition.Name})
	}
	for _, l := range c.Loads {
		names = append(names, TableName{l.Table.ID, string(l.ID)})
	}
	return names
}

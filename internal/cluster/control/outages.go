package control

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/placement"
)

// unledAfter is how long a range may be without a leader before it counts as unavailable, although its voters are there. It outlasts an election.
const unledAfter = 2 * downAfter

// liveness says which of some members are up. It knows of no expulsion, since a range that has had one is not down for long. The caller holds l.mu.
func (l *Leader) liveness(members []meta.Node) placement.Liveness {
	live := placement.Liveness{Up: map[base.NodeID]bool{}, Unconfirmed: map[base.NodeID]map[base.RangeID]bool{}, WentBack: map[base.NodeID]bool{}}
	live.Stateless = map[base.NodeID][]base.RangeID{}
	for _, n := range members {
		live.Up[n.ID] = l.up(n)
		if l.nodes[n.ID] != nil {
			live.Unconfirmed[n.ID], live.WentBack[n.ID] = l.nodes[n.ID].unconfirmed, l.nodes[n.ID].load.WentBack
			live.Stateless[n.ID] = l.nodes[n.ID].load.Stateless
		}
	}
	return live
}

// livenessIn says which replicas count in a situation. The caller holds l.mu.
func (l *Leader) livenessIn(s situation) placement.Liveness {
	live := l.liveness(s.members)
	live.Expelled = s.expelled
	return live
}

// livenessSince counts only the nodes that have answered a roll call and are not stopping, and not some others. The caller holds l.mu.
func (l *Leader) livenessSince(s situation, since heardSince, without ...base.NodeID) placement.Liveness {
	live := l.livenessIn(s)
	for _, n := range s.members {
		live.Up[n.ID] = !n.Lost && since.has(l.nodes[n.ID]) && !l.nodes[n.ID].load.Stopping && !slices.Contains(without, n.ID)
	}
	return live
}

// unavailable returns those of some ranges that cannot serve. The caller holds l.mu.
func (l *Leader) unavailable(ranges []meta.Range, live placement.Liveness) (out []base.Descriptor) {
	for _, r := range ranges {
		if !live.Serves(r.Descriptor) || l.isUnled(r) {
			out = append(out, r.Descriptor)
		}
	}
	return out
}

// isUnled reports whether no node that is up has claimed a range for some time. The caller holds l.mu.
func (l *Leader) isUnled(r meta.Range) bool {
	if r.Remnant || r.Descriptor.ID == base.MetaRange {
		return false
	}
	report := l.reportOf(r.Descriptor.ID)
	if n := l.nodes[report.leader]; n != nil && l.silence(report.leader) < downAfter && !report.heard.Before(n.surveyed) {
		return false
	}
	return time.Since(report.known) > unledAfter && time.Since(report.heard) > unledAfter
}

// reviewOutages returns the tables' ranges that cannot serve, and tells the nodes if those have changed. The caller holds l.mu.
func (l *Leader) reviewOutages(s situation, live placement.Liveness) []base.Descriptor {
	var list OutageList
	out := l.unavailable(s.ranges[1:], live)
	for _, d := range out {
		if hasQuorum(d, live.Up) && time.Since(l.reportOf(d.ID).known) < downAfter {
			continue // a new range's replicas are unconfirmed until they have started, and calls must wait for that
		}
		list.Ranges = append(list.Ranges, d.ID)
		list.Hash += xxhash.Sum64(binary.BigEndian.AppendUint64(nil, uint64(d.ID)))
	}
	if list.Hash != l.outages.Hash {
		l.outages = list
		l.poke(s.members)
	}
	return out
}

// summarize groups the ranges that cannot serve by their tables and by whether a vouch would help, with the meta group first. It leaves out those of tables that have been purged.
func summarize(out []base.Descriptor, live placement.Liveness, tables []TableName) []meta.Outage {
	names := map[base.TableID]string{}
	for _, t := range tables {
		names[t.ID] = t.Name
	}
	type kind struct {
		table string
		vouch bool
	}
	groups := map[kind]*meta.Outage{}
	for _, d := range out {
		name := ""
		if d.ID != base.MetaRange {
			name = names[d.Span.Start.Table()]
			if name == "" {
				continue
			}
		}
		o := live.Explain(d)
		g := lookup(groups, kind{name, o.Vouch})
		g.Table, g.Ranges, g.Vouch, g.GiveUp = name, g.Ranges+1, o.Vouch, o.GiveUp
		g.WaitingFor = slices.Compact(slices.Sorted(slices.Values(append(g.WaitingFor, o.Absent...))))
		g.WentBack = slices.Compact(slices.Sorted(slices.Values(append(g.WentBack, o.WentBack...))))
		g.LostState = slices.Compact(slices.Sorted(slices.Values(append(g.LostState, o.LostState...))))
	}
	var all []meta.Outage
	for g := range maps.Values(groups) {
		all = append(all, *g)
	}
	slices.SortFunc(all, func(a, b meta.Outage) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(strconv.FormatBool(a.Vouch), strconv.FormatBool(b.Vouch)))
	})
	return all
}

// tablesWithLostRows returns in order those that have a range whose voters have all failed to mend some of its rows. The caller holds l.mu.
func (l *Leader) tablesWithLostRows(s situation) (names []string) {
	lost := map[base.TableID]bool{}
	for _, r := range s.ranges[1:] {
		mayRead := func(m base.Replica) bool {
			report := l.nodes[m.ID.Node()]
			return !m.Learner && (report == nil || !slices.Contains(report.load.Unmended, r.Descriptor.ID))
		}
		if r.Descriptor.Voters() > 0 && !slices.ContainsFunc(r.Descriptor.Replicas, mayRead) {
			lost[r.Descriptor.Span.Start.Table()] = true
		}
	}
	for _, t := range s.tables {
		if lost[t.ID] {
			names = append(names, t.Name)
		}
	}
	slices.Sort(names)
	return names
}

func tableNames(c *meta.Catalog) (names []TableName) {
	for _, t := range c.Tables {
		names = append(names, TableName{t.ID, t.Definition.Name})
	}
	for _, t := range c.Closing { // until it is purged, its ranges count as under-replicated, and may hold decisions
		names = append(names, TableName{t.ID, t.Definition.Name + " (deleted)"})
	}
	for _, l := range c.Loads {
		names = append(names, TableName{l.Table.ID, string(l.ID)})
	}
	return names
}

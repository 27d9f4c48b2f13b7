package meta

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

//msgp:ignore Evidence

// A meta group that has lost its majority is founded again from one replica, which may lack any number of the last entries.
// So it takes in what the other nodes can show of those, ends what they may have ended, and leaps over all that they may have given out.
const (
	ceilingLeap = windowSize << 16
	versionLeap = 1 << 32
	idLeap      = 1 << 16
	nodeLeap    = 1000
	eraLeap     = 16
)

// Evidence is what the running nodes know, besides the replica from which the meta group is founded again.
type Evidence struct {
	Running  []Node      // each as it describes itself
	LastNode base.NodeID // that any of them has heard of
	// Catalogs are committed ones: those that the nodes have cached, and those of their replicas of the meta group.
	Catalogs []Catalog
	Replicas []Sighting
	// Overtaken says that a leader has committed entries in a later term than the replica's last. The end of the replica's log may then be another history.
	Overtaken bool
	// LastSure is the last table that the replica is known to have made by a committed entry. Another history may have used the later ids.
	LastSure base.TableID
	Now      base.Time   // the latest that a node was told
	Ends     []StatedEnd // the operator's word on the loads whose end no catalog shows
}

// Sighting is one replica of a table's range.
type Sighting struct {
	Range          Range
	ranges.Summary `msg:"Summary"`
}

// Refound makes the machine that of a new group with one member. It returns what it has done to the tables, and the loads that the operator must speak for.
// After an error the machine is of no use.
func (m *Machine) Refound(d base.Descriptor, e Evidence) ([]TableFate, []OpenLoad, error) {
	reached := m.Catalog.Version
	if e.Overtaken { // whatever of the log was committed is in that leader's catalogs
		reached = 0
	}
	m.abandonPins()
	m.endSnapshots(base.EndRecovered, func(Snapshot) bool { return true })
	m.endExports(base.EndRecovered, func(Export) bool { return true })
	m.State.Descriptor, m.GapTerm, m.DoubtTerm, m.Sent = d, 0, 0, nil
	own := m.Catalog.Stored()
	m.takeCatalog(e.Catalogs, reached)
	m.takeMembers(e)
	m.passTimestamps(e)
	m.takeEndings(e.Catalogs)
	m.takeUnseenDrops(own)
	fates, loads, err := m.takeTables(e)
	if err != nil {
		return nil, nil, err
	}
	m.doubtUnseenTables(own)
	m.endWatches(func(base.TableID) bool { return true })
	m.loseSources(func(string) bool { return true })
	m.LastNode, m.LastKey, m.Catalog.LastTable = m.LastNode+nodeLeap, m.LastKey+idLeap, m.Catalog.LastTable+idLeap
	m.Catalog.Version += versionLeap
	m.Catalog.Era = Era{m.Catalog.Era.Number + eraLeap, m.Now}
	m.noteRecovery()
	m.raiseVersion(FirstSentSince) // every running node has this release, and no other would keep to that record
	m.MapVersion += versionLeap
	for i := range m.Ranges {
		m.MapVersion++
		m.Ranges[i].Version = m.MapVersion
	}
	m.changed()
	return fates, loads, nil
}

// takeCatalog takes the definitions from the latest of some catalogs, unless the machine's own log had reached a later version.
func (m *Machine) takeCatalog(catalogs []Catalog, reached CatalogVersion) {
	for _, c := range catalogs {
		if own := m.Catalog; c.Version >= reached {
			c.Pins, c.Snapshots, c.Exports, c.Sizing = own.Pins, own.Snapshots, own.Exports, own.Sizing // these go with records
			c.Ceiling, c.LastTable = max(c.Ceiling, own.Ceiling), max(c.LastTable, own.LastTable)
			m.Catalog, reached = c, c.Version
		}
	}
	for _, l := range m.Catalog.Loads { // only entries that never committed can have finished it
		m.store.Delete(finishedLoadSpace + string(l.ID))
	}
	for _, k := range m.Catalog.Keys {
		m.LastKey = max(m.LastKey, k.ID)
	}
}

// takeEndings ends the exports and snapshots that only some catalogs have, so that each is refused for ever like any that has ended.
func (m *Machine) takeEndings(catalogs []Catalog) {
	for _, c := range slices.SortedFunc(slices.Values(catalogs), func(a, b Catalog) int { return cmp.Compare(b.Version, a.Version) }) {
		for _, s := range c.Snapshots {
			if m.store.Get(endedSnapshotSpace+s.Name) == nil {
				m.recordEnd(s, &c, base.EndRecovered)
			}
		}
		for _, e := range c.Exports {
			if _, known := m.Export(e.ID); !known {
				reason := cmp.Or(e.Ended, base.EndRecovered)
				e.Ended = ""
				m.Catalog.Exports = append(m.Catalog.Exports, e)
				m.endExports(reason, func(Export) bool { return true })
			}
		}
	}
}

// takeMembers adds the nodes that have joined unseen, and gives up all that are not running.
func (m *Machine) takeMembers(e Evidence) {
	for _, n := range e.Running {
		m.Catalog.Nodes = slices.DeleteFunc(m.Catalog.Nodes, func(known Node) bool { return (known.ID == n.ID) != (known.Token == n.Token) }) // a join that never committed
		if !slices.ContainsFunc(m.Catalog.Nodes, func(known Node) bool { return known.ID == n.ID }) {
			m.Catalog.Nodes = append(m.Catalog.Nodes, n)
		}
	}
	slices.SortFunc(m.Catalog.Nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	m.Catalog.Replicas = max(m.Catalog.Replicas, min(m.staying(), MaxReplicas))
	for i := range m.Catalog.Nodes {
		n := &m.Catalog.Nodes[i]
		m.LastNode = max(m.LastNode, e.LastNode, n.ID)
		if !e.runs(n.ID) {
			n.Lost, n.Draining, n.Presumed = true, true, false
		}
	}
}

func (e Evidence) runs(id base.NodeID) bool {
	return slices.ContainsFunc(e.Running, func(n Node) bool { return n.ID == id })
}

// passTimestamps raises the ceiling over all that were issued. The trail cannot vouch for any of those.
func (m *Machine) passTimestamps(e Evidence) {
	for _, s := range e.Replicas {
		m.Catalog.Ceiling, m.Now = max(m.Catalog.Ceiling, s.Highest), max(m.Now, s.Now)
	}
	for _, t := range m.Catalog.Stored() {
		m.Now = max(m.Now, t.Created, t.Succeeded)
	}
	m.Now = max(m.Now, e.Now)
	m.Catalog.Ceiling += ceilingLeap
	m.Verdicts.Highest = m.Catalog.Ceiling
	if m.Trail != nil {
		m.Trail.Untraced = m.Catalog.Ceiling
	}
}

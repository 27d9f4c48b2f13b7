package meta

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A hidden table has no ranges at first. Each part of its load is entered in the range map before any node has it, and is never replaced there.
// So no two ranges with the same keys ever run. The table can take its name once such ranges have all of its keys, and each has had a leader.

// AddPart enters a range of a hidden table in the range map.
type AddPart struct {
	Load LoadID
	// Range has an id that follows from its rows, so only the same rows can be sent for it again. The meta leader chooses its nodes.
	Range base.Descriptor
}

// HasBegun reports whether a range is known to have had a leader, and so to be on the disks of a quorum.
func (r Range) HasBegun() bool {
	return r.Leader != 0 || r.Descriptor.Generation > base.FirstGeneration
}

// Load returns a load that is under way, or nil.
func (c *Catalog) Load(id LoadID) *HiddenTable {
	return find(c.Loads, func(l HiddenTable) bool { return l.ID == id })
}

// IsHidden reports whether a table is a load's.
func (c *Catalog) IsHidden(table base.TableID) bool {
	return slices.ContainsFunc(c.Loads, func(l HiddenTable) bool { return l.Table.ID == table })
}

// AnswerToPart returns the result of a part that would add no range, or nil.
func (m *Machine) AnswerToPart(c *AddPart) *Result {
	l := m.Catalog.Load(c.Load)
	if l == nil {
		return new(noLoad(c.Load))
	}
	switch rivals := m.Ranges.Overlapping(c.Range.Span); {
	case len(rivals) == 0:
		return nil
	case rivals[0].Descriptor.ID == c.Range.ID:
		return &Result{Range: new(rivals[0])}
	default:
		return new(failure(base.AlreadyExists, "the load has another part with some of these keys, %s", l.describe(rivals[0].Descriptor.Span)))
	}
}

func (m *Machine) addPart(c *AddPart) Result {
	if m.AnswerToPart(c) == nil {
		m.updateRanges(Range{Descriptor: c.Range})
		if m.Format >= hurriedLoadsSince { // a client of an earlier release renews too seldom for a hurried lease
			m.renewLoad(c.Load)
		}
	}
	return *m.AnswerToPart(c)
}

// hurriedLease is several times the longest pause between a running client's renewals.
const hurriedLease = 45 * time.Second

// hurryLoadsOn goes with a node's leaving. A part that has yet to begin cannot be moved, so its load must either go on or end.
func (m *Machine) hurryLoadsOn(node base.NodeID) {
	holdsNode := func(r Range) bool { _, on := r.Descriptor.On(node); return on && !r.HasBegun() }
	for i := range m.Catalog.Loads {
		if l := &m.Catalog.Loads[i]; m.Format >= hurriedLoadsSince && slices.ContainsFunc(m.Ranges.Overlapping(base.TableSpan(l.Table.ID)), holdsNode) {
			l.Deadline = min(l.Deadline, m.Now.Add(hurriedLease))
		}
	}
}

// endLostLoads goes with a node's loss. A part that has no quorum without the lost nodes would pass for stored, so its load must begin again.
func (m *Machine) endLostLoads() {
	if m.Format < hurriedLoadsSince {
		return
	}
	remains := func(id base.NodeID) bool {
		return !slices.ContainsFunc(m.Catalog.Nodes, func(n Node) bool { return n.ID == id && n.Lost })
	}
	for _, l := range slices.Clone(m.Catalog.Loads) {
		if slices.ContainsFunc(m.Ranges.Overlapping(base.TableSpan(l.Table.ID)), func(r Range) bool { return !r.Descriptor.HasQuorum(remains) }) {
			m.endLoads(m.goesWith(l.ID))
		}
	}
}

// gapIn returns why a load's parts do not make a table, or nil.
func (m *Machine) gapIn(l *HiddenTable) *Result {
	gap := base.TableSpan(l.Table.ID)
	for _, r := range m.Ranges.Overlapping(gap) {
		if !r.HasBegun() {
			continue
		}
		if r.Descriptor.Span.Start != gap.Start {
			gap.End = r.Descriptor.Span.Start
			break
		}
		gap.Start = r.Descriptor.Span.End
	}
	if gap.Start == gap.End {
		return nil
	}
	return new(failure(base.ConditionFailed, "the load cannot finish, since no part has been stored %s", l.describe(gap)))
}

func (l *HiddenTable) describe(s base.Span) string {
	table, all := mustCompile(l.Table.Definition), base.TableSpan(l.Table.ID)
	name := func(key, edge base.Key, ofEdge string) string {
		if key == edge {
			return ofEdge
		}
		text, _ := table.AppendKeyJSON(nil, key.PrimaryKey()) // the key came from the same table
		return string(text)
	}
	return "from " + name(s.Start, all.Start, "the table's start") + " to " + name(s.End, all.End, "the table's end")
}

// ErrNoRoomToLoad is the answer to a part that would take a disk's reserve, which is for live writes and exports.
func ErrNoRoomToLoad(nodes ...base.NodeID) *base.Error {
	return base.Errorf(base.Unavailable, "the disk is too full for a load on nodes %v: free some room, or add nodes", nodes)
}

package meta

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A node may pledge that a bare majority counts its answers only once the meta group has noted how far its log had come.
// After a power cut, a log that reaches the note has then forgotten nothing on which such a majority rested. See journal/pledges.md.

// PledgesSince is the first version that has them.
const PledgesSince base.Version = 6

// Pledge is what the meta group has noted of a node's log.
type Pledge struct {
	base.Note
	// Given says that the pledge stands. The node gave it in a line of runs, of which Line is the number of the first.
	Given bool
	Line  uint64
}

// Covers reports whether a log has all that was noted, given its gaps and its Seq. A note from after a later start covers nothing, since that start may have forgotten an earlier one.
func (p Pledge) Covers(gaps base.Gaps, seq uint64) bool {
	if later := gaps.Above(p.Line); len(later) > 0 {
		seq = later[0][0]
	}
	hasLine := p.Line == 0 && len(gaps) < base.KeptGaps || slices.ContainsFunc(gaps, func(gap [2]uint64) bool { return gap[1] == p.Line })
	return p.Given && hasLine && p.Seq <= seq
}

// takeNotes raises the notes, and returns each node's record. It takes none of a run that is over, whose successor may have been told that there were no more.
func (m *Machine) takeNotes(notes []base.Note) (r Result) {
	for _, note := range notes {
		p := m.pledgeOf(note.Node)
		if note.Run >= p.Run {
			p.Run, p.Seq = note.Run, max(p.Seq, note.Seq)
		}
		r.Pledges = append(r.Pledges, *p)
	}
	return r
}

// pledge gives one, or takes it back.
func (m *Machine) pledge(given *Pledge) Result {
	m.Pledges = slices.DeleteFunc(m.Pledges, func(p Pledge) bool {
		return !slices.ContainsFunc(m.Catalog.Nodes, func(n Node) bool { return n.ID == p.Node })
	})
	if p := m.pledgeOf(given.Node); given.Run >= p.Run {
		p.Given, p.Line = given.Given, given.Line
	}
	return m.takeNotes([]base.Note{given.Note})
}

func (m *Machine) pledgeOf(node base.NodeID) *Pledge {
	i, found := slices.BinarySearchFunc(m.Pledges, node, func(p Pledge, node base.NodeID) int { return cmp.Compare(p.Node, node) })
	if !found {
		m.Pledges = slices.Insert(m.Pledges, i, Pledge{Note: base.Note{Node: node}})
	}
	return &m.Pledges[i]
}

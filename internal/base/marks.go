package base

import (
	"cmp"
	"slices"
)

// Mark is a Seq that a node's log was seen to reach, with the number of the run in which it did.
type Mark struct{ Run, Seq uint64 }

// Marks is what a witness knows of a peer's log: the highest mark of each run, in the order of the runs.
// Within a run a log only grows, so a log that lacks any Seq which the witness saw lacks one of these.
type Marks []Mark

// Raise takes in a mark, and reports whether it was news.
func (m *Marks) Raise(mark Mark) bool {
	switch i, found := m.find(mark.Run); {
	case found && mark.Seq <= (*m)[i].Seq, mark.Seq == 0:
		return false
	case found:
		(*m)[i] = mark
	default:
		*m = slices.Insert(*m, i, mark)
	}
	return true
}

// Release drops the marks of the runs before a mark's, if it was in that run that the peer made up for all that it had forgotten.
// madeUp is the Seq at which it last did so. A later run may be on an older disk, so it inherits nothing of that.
func (m *Marks) Release(mark Mark, madeUp uint64) {
	if i, found := m.find(mark.Run); found && mark.Run <= madeUp && madeUp <= mark.Seq {
		*m = slices.Delete(*m, 0, i)
	}
}

// Highest returns the mark with the highest Seq, or the zero value.
func (m *Marks) Highest() (highest Mark) {
	for _, mark := range *m {
		if mark.Seq >= highest.Seq {
			highest = mark
		}
	}
	return highest
}

// Seqs returns the Seq of each mark.
func (m *Marks) Seqs() (seqs []uint64) {
	for _, mark := range *m {
		seqs = append(seqs, mark.Seq)
	}
	return seqs
}

func (m *Marks) find(run uint64) (int, bool) {
	return slices.BinarySearchFunc(*m, run, func(k Mark, run uint64) int { return cmp.Compare(k.Run, run) })
}

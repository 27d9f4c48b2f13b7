package base

import (
	"cmp"
	"slices"
)

// Run is the time for which one process acts as a node. Of two runs of a node, only the later may count.
type Run struct {
	Number  uint64 `json:"number"`  // above that of every run which the process had heard of
	Process uint64 `json:"process"` // random
	Addr    string `json:"addr"`
}

// After reports whether a run is later than another of the same node. Every run is later than the zero value.
func (r Run) After(o Run) bool {
	return cmp.Or(cmp.Compare(r.Number, o.Number), cmp.Compare(r.Process, o.Process)) > 0
}

// KeptGaps is how many of its latest gaps a node tells each peer that it connects to.
const KeptGaps = 64

// Gaps lists the Seqs that a log skipped at its latest starts, each as the one before and the one after.
// A peer that saw a Seq in a gap saw a run which the log has forgotten, however far the log has come since.
type Gaps [][2]uint64

// Hold reports whether a Seq was skipped.
func (g Gaps) Hold(seq uint64) bool {
	return slices.ContainsFunc(g, func(gap [2]uint64) bool { return gap[0] < seq && seq < gap[1] })
}

// With returns a new list that ends with one more gap.
func (g Gaps) With(before, after uint64) Gaps {
	return append(slices.Clone(g), [2]uint64{before, after}).Latest()
}

// Above returns a new list of those that end above a Seq.
func (g Gaps) Above(seq uint64) Gaps {
	return slices.DeleteFunc(slices.Clone(g), func(gap [2]uint64) bool { return gap[1] <= seq })
}

// Latest returns the last [KeptGaps].
func (g Gaps) Latest() Gaps { return g[max(len(g)-KeptGaps, 0):] }

// End returns the Seq after the last gap, or zero.
func (g Gaps) End() uint64 {
	if len(g) == 0 {
		return 0
	}
	return g[len(g)-1][1]
}

// Skipped is all that a log has skipped.
type Skipped struct {
	// Alone has the starts after which no quorum made up for what the log had forgotten: those of a lone voter, and those of earlier releases.
	Alone Gaps
	// InQuorum has the others.
	InQuorum Gaps
}

// Hold reports whether a Seq was skipped at any start.
func (s Skipped) Hold(seq uint64) bool { return s.Alone.Hold(seq) || s.InQuorum.Hold(seq) }

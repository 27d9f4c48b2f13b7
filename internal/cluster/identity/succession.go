package identity

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A process succeeds the last one, with its confirmations, if the log ends where that one's last word says, and if enough of the
// processes that ran beside that one are still running, and know of nothing later. The two are then like one process that was paused.
// See journal/succession.md.

// FarewellsSince is the first version in which a node grants a succession.
const FarewellsSince base.Version = 6

// lineLength bounds the runs of one line. A line begins with a run that succeeds none, whose number is a multiple of this.
const lineLength = 1 << 10

// BeginLine returns the first number, from some number on, for a run that succeeds none.
func BeginLine(least uint64) uint64 { return (least + lineLength - 1) / lineLength * lineLength }

// LastWord is what a process leaves for the next.
type LastWord struct {
	Token string
	// Line is the end of the log's last gap, which a successor does not move. Run is the process's own number.
	Line, Run uint64
	// Seq covers all that the process has told any other.
	Seq uint64
	// Witnesses are the peers' processes. A peer that has restarted is another process, and has no say.
	Witnesses []uint64
	// Farewell says that the word is on the disk, where an image can bring it back. Otherwise it is a marker, in the machine's memory.
	Farewell bool
}

// Successor returns the number of the run that succeeds the word's. No other line can come between the two, so whoever refuses one refuses both.
func (w LastWord) Successor() uint64 { return w.Run + 1 }

// Fits reports whether a process has the log of which the word speaks. No quorum watches over a lone voter, so that always begins a line.
func (w LastWord) Fits(self Self, line uint64) bool {
	return w.Token == self.Token && w.Line == line && w.Seq <= self.Seq && w.Successor()%lineLength != 0 && !self.Alone && !self.Behind && !self.Moving
}

// Upheld reports whether a round of answers lets a process succeed the one that left a word.
//
// A marker needs half of its witnesses. A farewell needs so many that any two such sets meet: over half, or half with the first.
func (w LastWord) Upheld(self Self, answers Answers) bool {
	kin := newRound(self, answers).kin
	if len(w.Witnesses) == 0 || kin.any(func(p heard) bool { return p.Seen > self.Seq || p.Run.Number > w.Run }) {
		return false
	}
	refuses := func(process uint64) bool {
		return !kin.any(func(p heard) bool { return p.Process == process && (p.Grants || !w.Farewell) })
	}
	upholders := len(slices.DeleteFunc(slices.Clone(w.Witnesses), refuses))
	return 2*upholders > len(w.Witnesses) || 2*upholders == len(w.Witnesses) && (!w.Farewell || !refuses(w.Witnesses[0]))
}

// Grants has the last succession that a process has granted for each node. It must never be saved, or an image would bring it back.
type Grants map[base.NodeID]grant

type grant struct{ run, process uint64 }

// Grant reports whether a process may have the number of a successor. It gives each number to one process only.
func (all Grants) Grant(node base.NodeID, run, process uint64) bool {
	if all[node].run < run {
		all[node] = grant{run, process}
	}
	return run != 0 && all[node] == grant{run, process}
}

package identity

import (
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// A process succeeds the last one, with its confirmations, if the log ends where that one's last word says, and if enough of the
// processes that ran beside that one are still running, and know of nothing later. The two are then like one process that was paused.
//
// A word is for the very next run. A later line that a quorum has confirmed shuts its successor out, but one that an operator has vouched for
// may be unknown to the witnesses. So a word lapses, and such a vouch takes effect only once it has. See journal/succession.md.

// SuccessionsSince is the first version in which every release that can run a folder lets words lapse before a vouch.
const SuccessionsSince base.Version = 7

const (
	// MarkerLife is how soon after a crash the next process must have found the marker.
	MarkerLife = 10 * time.Second
	// FarewellLife is how soon after an orderly stop a successor's run must begin.
	FarewellLife = 30 * time.Second
	// LapseMargin allows for clocks that differ in their rates.
	LapseMargin = 500 * time.Millisecond
)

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
	// Lapse is the machine's uptime at which a marker does.
	Lapse time.Duration
	// Lapses has the same for a farewell, by the [Report.Clock] of each witness, since the machine may reboot.
	Lapses []time.Duration
	// Addrs are those of a farewell's witnesses.
	Addrs []string
	// Replaces says that a farewell took the place of one that had not lapsed.
	Replaces bool
}

// Successor returns the number of the run that succeeds the word's. No other line can come between the two, so whoever refuses one refuses both.
func (w LastWord) Successor() uint64 { return w.Run + 1 }

// Fits reports whether a process has the log of which the word speaks. No quorum watches over a lone voter, so that always begins a line.
func (w LastWord) Fits(self Self, line uint64) bool {
	return self.Version >= SuccessionsSince && w.Token == self.Token && w.Line == line && w.Seq <= self.Seq &&
		w.Successor()%lineLength != 0 && !self.Alone && !self.Behind && !self.Moving
}

// Renew starts a marker's life afresh, for a process that it fits, and reports whether it could.
// One that has lapsed stays so, since the folder may have run elsewhere meanwhile for long enough to be vouched for.
func (w *LastWord) Renew(uptime time.Duration) bool {
	if w.Farewell || uptime >= w.Lapse {
		return false
	}
	w.Lapse = uptime + MarkerLife
	return true
}

// Upheld reports whether a round of answers lets a process succeed the one that left a word, at some uptime of its machine.
//
// A marker needs half of its witnesses. A farewell needs so many that any two such sets meet: over half, or half with the first.
func (w LastWord) Upheld(self Self, answers Answers, uptime time.Duration) bool {
	kin := newRound(self, answers).kin
	lapsed := !w.Farewell && uptime >= w.Lapse
	if lapsed || kin.any(func(p heard) bool { return p.Seen > self.Seq || p.Run.Number > w.Run }) {
		return false
	}
	grants := func(p heard) bool {
		i := slices.Index(w.Witnesses, p.Process)
		return p.Grants && i < len(w.Lapses) && p.Clock < w.Lapses[i]
	}
	return w.hasEnough(func(process uint64) bool {
		return !kin.any(func(p heard) bool { return p.Process == process && (!w.Farewell || grants(p)) })
	})
}

// hasEnough reports whether the witnesses that do not refuse a word uphold it.
func (w LastWord) hasEnough(refuses func(process uint64) bool) bool {
	if len(w.Witnesses) == 0 {
		return false
	}
	upholders := len(slices.DeleteFunc(slices.Clone(w.Witnesses), refuses))
	return 2*upholders > len(w.Witnesses) || 2*upholders == len(w.Witnesses) && (!w.Farewell || !refuses(w.Witnesses[0]))
}

// VouchDelay returns how long a run must have lasted before a vouch takes effect, given the farewell that its folder still has, or nil.
// There is none if every other storage node knows of the run, since each then refuses the successors of earlier ones.
//
// Nothing tells a process whether the last has left a marker on another machine, or in another container.
func VouchDelay(self Self, run uint64, farewell *LastWord, answers Answers) time.Duration {
	r := newRound(self, answers)
	unaware := func(p heard) bool { return p.Running && p.Run.Number < run }
	hasEnded := func(process uint64) bool {
		addr := farewell.Addrs[slices.Index(farewell.Witnesses, process)]
		return r.kin.any(func(p heard) bool { return p.at == addr && p.Process != process })
	}
	switch {
	case self.Version < SuccessionsSince, len(r.silent()) == 0 && !r.storage.any(unaware):
		return 0
	case farewell != nil && (farewell.Replaces || farewell.hasEnough(hasEnded)):
		return FarewellLife + LapseMargin
	}
	return MarkerLife + LapseMargin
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

package identity

import "github.com/quarrytide/tidemark/internal/base"

// Testimony is what the other nodes have said of a node's log in one round.
type Testimony struct {
	Witnesses []base.NodeID
	// Forgot is the highest Seq that one of them saw and the log lacks, or zero.
	Forgot uint64
}

// Testify hears every node that knows the process as a member, whatever its role, and even if it joined after the process's image was made.
// self must be from after the answers came. What a lone voter or an earlier release forgot is left to [Start].
func Testify(self Self, answers Answers) (t Testimony) {
	for _, p := range newRound(self, answers).kin {
		if self.Roster.Has(p.Token) {
			t.Witnesses = append(t.Witnesses, p.Node)
		} else if !p.Roster.Has(self.Token) {
			continue
		}
		for _, seen := range p.SeenByRun {
			if !self.Unmigrated && (seen > self.Seq || self.Skipped.InQuorum.Hold(seen)) {
				t.Forgot = max(t.Forgot, seen)
			}
		}
	}
	return t
}

// Restarts is what a process has heard of the other storage nodes' gaps.
type Restarts map[base.NodeID]restarts

type restarts struct {
	madeUp uint64 // the lowest that it has reported, since it may have made up for more with this process's help
	seq    uint64
	gaps   base.Gaps
}

// Hear takes in a round of answers.
func (all Restarts) Hear(self Self, answers Answers) {
	for _, p := range newRound(self, answers).storage {
		known, heard := all[p.Node]
		if !heard || p.MadeUp < known.madeUp {
			known.madeUp = p.MadeUp
		}
		if p.Seq >= known.seq {
			known.seq, known.gaps = p.Seq, p.Skipped.InQuorum
		}
		all[p.Node] = known
	}
}

// Knows reports whether a node has been heard since one of its runs began.
func (all Restarts) Knows(node base.NodeID, run base.Run) bool { return all[node].seq >= run.Number }

// Fellows returns those of some nodes that have had gaps to make up for while the process ran.
func (all Restarts) Fellows(nodes []base.NodeID) (fellows []Fellow) {
	for _, node := range nodes {
		if gaps := all[node].gaps.Above(all[node].madeUp); len(gaps) > 0 {
			fellows = append(fellows, Fellow{node, gaps})
		}
	}
	return fellows
}

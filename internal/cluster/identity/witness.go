package identity

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// Testimony is what the other storage nodes have said of a node's log in one round.
type Testimony struct {
	Witnesses []base.NodeID
	// Forgot is the highest Seq that one of them saw and the log lacks, or zero.
	Forgot uint64
}

// Testify hears the storage nodes of the process's own roster. Any other node would see the same after a rollback of the whole cluster.
// self must be from after the answers came. What a lone voter or an earlier release forgot is left to [Start].
func Testify(self Self, answers Answers) (t Testimony) {
	for _, p := range newRound(self, answers).storage {
		if !self.Roster.Has(p.Token) {
			continue
		}
		t.Witnesses = append(t.Witnesses, p.Node)
		for _, seen := range p.SeenByRun {
			if !self.Unmigrated && (seen > self.Seq || self.Skipped.InQuorum.Hold(seen)) {
				t.Forgot = max(t.Forgot, seen)
			}
		}
	}
	return t
}

// AnySaw reports whether a member of either role has seen a Seq in some gaps of the process's log.
func AnySaw(self Self, gaps base.Gaps, answers Answers) bool {
	return newRound(self, answers).kin.any(func(p heard) bool { return self.Roster.Has(p.Token) && slices.ContainsFunc(p.SeenByRun, gaps.Hold) })
}

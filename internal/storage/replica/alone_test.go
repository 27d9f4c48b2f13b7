package replica

import (
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestANodeHearsThatItWillVoteAloneBeforeItDoes(t *testing.T) {
	withRig(t, 2, 2, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		must.Equal(t, "whether one of a pair votes alone", r.host(1).VotesAlone(), false)
		var whileJoint atomic.Bool
		leader.mu.Lock()
		r.host(1).Alone = func() { whileJoint.CompareAndSwap(false, leader.Descriptor().IsJoint()) }
		leader.mu.Unlock()
		r.check(leader.RemoveMember(t.Context(), 2))
		must.Equal(t, "whether it heard while the other still voted", whileJoint.Load(), true)
		must.Equal(t, "whether it votes alone", r.host(1).VotesAlone(), true)
		must.Equal(t, "whether the other does", r.host(2).VotesAlone(), false)
	})
}

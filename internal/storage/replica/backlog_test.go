package replica

import (
	"testing"
	"time"
)

func TestAFollowerThatIsSlowToApplyFewEntriesIsNotFitToLead(t *testing.T) {
	var b backlog
	now, commit := time.Hour, uint64(100)
	// follow has five entries committed in each tenth of a second, and each applied so much later.
	follow := func(lag time.Duration, want bool) {
		t.Helper()
		const beat = 100 * time.Millisecond
		for i := range 100 {
			now, commit = now+beat, commit+5
			settled := i > 10
			if got := b.long(commit, commit-uint64(5*lag/beat), now); got != want && settled {
				t.Fatalf("%v behind, at heartbeat %d: the backlog counts as long: %t", lag, i, got)
			}
		}
	}
	follow(100*time.Millisecond, false)
	follow(2*time.Second, true)
	follow(200*time.Millisecond, false)
	follow(time.Second, true)
	if b.long(commit, commit, now) || b.long(commit+1, commit, now+time.Hour) {
		t.Error("a follower that had caught up is said to lag")
	}
}

package statemachine

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestADroppedWaiterIsFailedOnceAndNeverAnswered(t *testing.T) {
	var waiters Waiters[string]
	var wake func()
	polls := 0
	never := func() Reply { polls++; return nil }
	waiters.Add(Outcome{Poll: never, Watch: func(w func()) { wake = w }}, "watched")
	waiters.Add(Outcome{Poll: never}, "unwatched")
	waiters.Poll(nil)
	waiters.Poll(nil)
	must.Equal(t, "polls", polls, 3)

	var failed []string
	fail := func(caller string) { failed = append(failed, caller) }
	waiters.Drop(fail)
	wake()
	waiters.Poll(nil)
	waiters.Drop(fail)
	must.Equal(t, "failed", failed, []string{"watched", "unwatched"})
	must.Equal(t, "polls", polls, 3)
}

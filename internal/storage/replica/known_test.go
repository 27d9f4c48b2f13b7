package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// The one that is behind can read the deleted row and the entry that deletes it, and the other can read all else.
// A table's range would now be recovered, but the meta group has only mending.
func TestAGroupGoesOnWhileEachRecordCanBeReadSomewhere(t *testing.T) {
	withVoterAhead(t, []string{"b050 !", "erase b150"}, func(r *rig) {
		r.restart(2)
		r.heal()
		time.Sleep(2 * longestMendPause)
		known.Bug(t, "meta-group-bad-blocks", func() error {
			if r.host(1).Holding("b").Stalled() {
				return known.Broken("the replica stays stalled")
			}
			return nil
		})
	})
}

// No peer supplies either state, and only the states are in bad blocks.
func TestARecoveryFindsTheLatestRowsOfASecondLostState(t *testing.T) {
	withPair(t, []string{"b 1", "x 1", "split m"}, func(r *rig) {
		r.write("b", "keep "+stateText("b"))
		r.write("x", "keep "+stateText("x"))
		r.crash(2)
		r.cutLog(firstRange)
		r.loseState("x")
		r.start(1)
		r.write("b", "b 2", "keep "+stateText("c"))
		r.cutLog(firstRange)
		r.loseState("c")
		r.start(1)
		h := r.host(1)
		must.Equal(r.t, "whether the range has a replica", h.Holding("b") != nil, false)
		left := must.Get(h.Leftovers(statemachine.Interval{Start: statemachine.RowSpace + "b", End: statemachine.RowSpace + "c"}))
		known.Bug(t, "second-lost-state", func() error {
			if found := fmt.Sprintf("%s", left.Values); found != "[12]" {
				return known.Broken("a recovery finds %s, after 12 was acknowledged", found)
			}
			return nil
		})
	})
}

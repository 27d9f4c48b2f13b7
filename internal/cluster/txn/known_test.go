package txn

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// Under an overload, such wasted commands slow the transactions that have room, so that still more are refused.
func TestTransactionsOnWideRowsThatAreRefusedForRoomCostReplicasNothing(t *testing.T) {
	const tries = 10
	c := withDocuments(t, away-1, away+1)
	c.deadline = c.now.Add(time.Minute)
	full, commands := base.Errorf(base.Busy, "no room"), 0
	c.network = func(command ranges.Command) Reply {
		commands++
		return c.apply(command)
	}
	for i := range tries + 1 {
		_, err := c.Commit(t.Context(), Request{Ops: eachOf(Add, away-1, away+1), MakeRoom: func(int64) error { return full }})
		must.Equal(t, "without room", err, error(full))
		if i == 0 { // it may take one to learn that the rows are wide
			commands = 0
		}
	}
	known.Bug(t, "overload-spreads", func() error {
		if commands > 0 {
			return known.Broken("%d refused transactions cost %d commands", tries, commands)
		}
		return nil
	})
}

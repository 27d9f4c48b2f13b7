package replica

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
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

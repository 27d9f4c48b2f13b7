package replica

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
)

// Each row can be read on one of the two, and both logs have the entries that lie between them.
func TestTwoReplicasThatHaveEveryRowBetweenThemAreMended(t *testing.T) {
	known.Bug(t, "mending-stalls", func() (verdict error) {
		withVoterAhead(t, []string{"b050 !", "erase b150"}, func(r *rig) {
			r.restart(2)
			r.heal()
			time.Sleep(2 * mend.LongestPause)
			if r.host(1).Holding("b").Stalled() {
				verdict = known.Broken("the replica that is behind stays stalled")
			}
		})
		return verdict
	})
}

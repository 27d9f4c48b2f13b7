package replica

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
)

// Neither can read the row as it has it. But an older file of node 2 has the version that node 1 lacks, and both logs have the write.
func TestAReplicaIsMendedFromAVersionBeneathItsPeersBadBlock(t *testing.T) {
	_, text := wideRow(wideRows + 1)
	known.Bug(t, "mending-stalls", func() (verdict error) {
		withVoterAhead(t, []string{"b050 " + text}, func(r *rig) {
			r.restart(2, text)
			r.heal()
			time.Sleep(2 * mend.LongestPause)
			if r.host(1).Holding("b").Stalled() {
				verdict = known.Broken("the replica that is behind stays stalled")
			}
		})
		return verdict
	})
}

package replica

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAHandoverToAStoppingNodeHoldsUpNoWrite(t *testing.T) {
	for name, leads := range map[string]bool{"a follower": false, "the last leader": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				if leads {
					r.check(r.leader("b", 1).HandOver(t.Context(), 3))
					time.Sleep(2 * tick)
				}
				r.host(3).Leave(t.Context())
				leader, handed := r.leader("b", 1, 2), make(chan error, 1)
				go func() { handed <- leader.HandOver(t.Context(), 3) }()
				for range 2 * electionTicks {
					time.Sleep(tick / 2)
					r.check(propose(leader, "b ."))
				}
				must.Equal(t, "whether the handover failed", <-handed != nil, true)
			})
		})
	}
}

package replica

import (
	"context"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestAGroupOfOneDoesNotNeedItsFirstNewcomer(t *testing.T) {
	withRig(t, 2, 1, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "k 1"))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		r.check(leader.AddVoter(ctx, 2, 0))
		r.crash(2)
		known.Bug(t, "growing-from-one-node", func() error {
			if err := propose(leader, "k 2"); err != nil {
				return known.Broken("the first node never failed, and a write gets: %v", err)
			}
			return nil
		})
	})
}

package txn

import (
	"errors"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestATransactionThatFailsItsCheckOnceItHasATimestampWritesNothing(t *testing.T) {
	refusal := base.Errorf(base.Unauthorized, "the key has been deleted")
	for _, ops := range [][]Op{{add(anchor, 5)}, transfer} {
		c := newCluster(t)
		before := c.ts
		_, err := c.Commit(t.Context(), Request{Ops: ops, Check: func(base.TableID) error {
			if c.ts > before {
				return refusal
			}
			return nil
		}})
		if !errors.Is(err, refusal) {
			t.Errorf("with %d operations, it gave %v", len(ops), err)
		}
		c.wantBalances("1,100 9,100")
		c.wantNothingInFlight()
	}
}

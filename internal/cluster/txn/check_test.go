package txn

import (
	"errors"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func TestATransactionThatFailsItsCheckOnceItHasATimestampWritesNothing(t *testing.T) {
	refusal := base.Errorf(base.Unauthorized, "the key has been deleted")
	for _, ops := range [][]Op{{add(anchor, 5)}, transfer} {
		c := newCluster(t)
		c.meta.Catalog.Keys = []meta.Key{{Name: "app"}, {Name: "admin", ID: 1, Role: meta.Admin}}
		before := c.ts
		c.beforeNextVerdictRequest(func() { c.tellMeta(meta.Command{DeleteKey: "app"}) })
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

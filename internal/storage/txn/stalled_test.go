package txn

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestAnAddBehindAStalledHolderIsRefusedAndWritesNothing(t *testing.T) {
	c := withAParticipantInDoubt(t)
	c.network = nil
	try := func() (base.Code, time.Duration) {
		began := c.now
		c.deadline = began.Add(10 * time.Second)
		_, err := c.Commit(t.Context(), Request{Ops: []Op{add(away, 1)}, LockWait: 3 * time.Second})
		return base.CodeOf(err), c.now.Sub(began).Truncate(time.Second)
	}
	c.now = c.now.Add(500 * time.Millisecond) // beside the second for which the transfer was tried
	code, took := try()
	must.Equal(t, "while it may be a failover", []any{code, took}, []any{base.Busy, 3 * time.Second})
	code, took = try()
	must.Equal(t, "once it has lasted", []any{code, took}, []any{base.Busy, time.Duration(0)})

	c.settle(away)
	c.wantBalances("1,70 9,130")
	must.Get(c.commit("", add(away, 1)))
	c.wantBalances("1,70 9,131")
}

func TestAnOldLogsPrepareStillSharesWithAStalledHolder(t *testing.T) {
	c := withAParticipantInDoubt(t)
	writes, _ := fold([]Op{add(away, 1)})
	old := ranges.Command{Key: key(away), Now: c.now.Add(time.Hour), Prepare: &ranges.Prepare{Txn: c.begin(), Anchor: key(away), Writes: writes}}
	must.Equal(t, "status", c.apply(old).Status, ranges.OK)
}

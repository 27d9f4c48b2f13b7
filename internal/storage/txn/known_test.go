package txn

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestAnAddBehindANewlyStalledHolderGetsADefiniteAnswer(t *testing.T) {
	c := newCluster(t)
	writes, _ := fold([]Op{add(away, 1)})
	holder := ranges.Command{Key: key(away), Now: c.now, Prepare: &ranges.Prepare{Txn: c.begin(), Anchor: key(anchor), Writes: writes}}
	must.Equal(t, "the holder's status", c.apply(holder).Status, ranges.OK)
	c.network = func(command ranges.Command) Reply {
		if result, ok := c.rangeOf(command.Key).Apply(1, statemachine.Encode(nil, &command)).Reply.(*ranges.Result); ok {
			return Reply{Result: *result}
		}
		return Reply{Err: errLost} // the range keeps its answer until the holder is decided
	}
	known.Bug(t, "hot-key-504", func() error {
		c.deadline = c.now.Add(10 * time.Second)
		_, err := c.Commit(t.Context(), Request{Ops: []Op{add(away, 1)}, LockWait: 3 * time.Second})
		switch base.CodeOf(err) {
		case base.OutcomeUnknown:
			return known.Broken("the add gets: %v", err)
		case base.Busy:
			return nil
		}
		return err
	})
}

package route

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

func TestOnlyLargeCommandsThatBeginATransactionCanBeRefused(t *testing.T) {
	large := []ranges.Write{{Row: make([]byte, bulkBytes)}}
	for name, c := range map[string]struct {
		command ranges.Command
		want    action
	}{
		"a large prepare":    {ranges.Command{Prepare: &ranges.Prepare{Writes: large}}, actBulk},
		"a large one-phase":  {ranges.Command{OnePhase: &ranges.OnePhase{Writes: large}}, actBulk},
		"adds to large rows": {ranges.Command{Prepare: &ranges.Prepare{Allowance: 2 << 20}}, actBulk},
		"a small prepare":    {ranges.Command{Prepare: &ranges.Prepare{}}, actCommand},
		"a large decision":   {ranges.Command{Decide: &ranges.Decide{Participants: make([]ranges.Bounds, bulkBytes)}}, actCommand},
	} {
		must.Equal(t, name, newCommandCall(&c.command).Action, c.want)
	}
	_, final, err := (&call{begins: true}).outcome(response{Status: swamped})
	must.Equal(t, "a refusal is final, and applied nothing", final && errors.Is(err, txn.ErrNotApplied), true)
	_, final, _ = (&call{}).outcome(response{Status: swamped})
	must.Equal(t, "whether a decision gives up at a busy leader", final, false)
}

func TestALeadersRoomForLargeCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room := bulkRoom{newRoom(100), newRoom(100)}
		ask := func(weight int64) chan func() {
			answer := make(chan func(), 1)
			room.admit(weight, func(give func()) { answer <- give })
			synctest.Wait()
			return answer
		}
		alone := <-ask(200)
		second, third, fourth := ask(60), ask(40), ask(1)
		must.Equal(t, "answers beside one that is over the limit", len(second)+len(third), 0)
		must.Equal(t, "one for which the line has no place is refused", <-fourth == nil, true)
		alone()
		alone()
		must.Equal(t, "the two in line are taken", <-second != nil && <-third != nil, true)
		began := time.Now()
		must.Equal(t, "one that waits in vain is refused", <-ask(1) == nil, true)
		must.Equal(t, "its wait", time.Since(began), bulkWait)
	})
}

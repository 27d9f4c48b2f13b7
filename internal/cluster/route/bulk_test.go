package route

import (
	"errors"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/txn"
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
	_, final, err := (&call{}).outcome(response{Status: swamped})
	must.Equal(t, "a refusal is final, and applied nothing", final && errors.Is(err, txn.ErrNotApplied), true)
}

func TestALeadersRoomForLargeCommands(t *testing.T) {
	var room bulkRoom
	alone := room.take(200, 100)
	must.Equal(t, "a command beside one that is over the limit is refused", room.take(1, 100) == nil, true)
	alone()
	alone()
	must.Equal(t, "which of three are taken", []bool{room.take(60, 100) != nil, room.take(60, 100) != nil, room.take(40, 100) != nil}, []bool{true, false, true})
}

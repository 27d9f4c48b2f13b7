package ranges

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestOnlyRowsThatNoWriteNamesAreSpared(t *testing.T) {
	r := newRig(t)
	r.expect(OK, prepare(1, put(1, 5)))
	var commands [][]byte
	for _, c := range []Command{commit(1, 7), onePhase(8, put(0, 1), del(3)), prepare(2, put(5, 1))} {
		commands = append(commands, statemachine.Encode(nil, &c))
	}
	for id, spared := range []bool{false, false, true, false, true, false, true} {
		span := base.Span{Start: key(id), End: key(id + 1)}
		must.Equal(t, "whether the row is spared", r.Spares(within(statemachine.RowSpace, span), slices.Values(commands)), spared)
		must.Equal(t, "whether its history is", r.Spares(within(statemachine.HistorySpace, span), slices.Values(commands)), false)
	}
}

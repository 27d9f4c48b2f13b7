package txn

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// The watch begins while the write is on its way to its range, with a timestamp that it took before.
func TestAOneRoundWriteThatMissedAWatchAsksForAVerdict(t *testing.T) {
	c := newCluster(t)
	var watching bool
	var named []base.TableID
	c.network = func(command ranges.Command) Reply {
		if command.OnePhase != nil && !watching {
			watching = true
			c.ts++
			must.Get(RaiseFloor(t.Context(), c, c.ts, []base.TableID{1}))
		}
		return c.apply(command)
	}
	c.verdictBatch = func(request meta.VerdictRequest) (meta.VerdictReply, error) {
		named = append(named, request.Watched...)
		return c.hear(request), nil
	}
	for range 2 { // the second knows from its start
		must.Get(c.Commit(t.Context(), Request{Ops: []Op{add(anchor, 1)}, IsWatched: func(base.TableID) bool { return watching }}))
	}
	must.Equal(t, "the tables that the verdicts name", named, []base.TableID{1, 1})
}

func TestAFloorWaitsForWhatIsPrepared(t *testing.T) {
	c := newCluster(t)
	var floor statemachine.Outcome
	c.beforeNextVerdictRequest(func() {
		floor = c.ranges[0].Apply(1, statemachine.Encode(nil, &ranges.Command{Key: key(anchor), Floor: c.ts}))
	})
	must.Get(c.commit("", transfer...))
	must.Equal(t, "it is answered before the commit, and after it", []bool{floor.Reply != nil, floor.Poll() != nil}, []bool{false, true})
}

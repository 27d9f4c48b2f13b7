package meta

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Three of five shards have a table each. They run in any order, are killed, and lose their parts.
func TestNotEveryShardIsToldToLeaveTheFinishToAnother(t *testing.T) {
	r, random := newCluster(t), rand.New(rand.NewPCG(1, 2))
	sent, left, seen := map[int]bool{}, map[int]bool{}, map[base.Code]bool{}
	for step := range 300 {
		if random.IntN(5) == 0 {
			r.elapse(time.Hour)
			clear(sent)
		}
		i := random.IntN(3)
		shard, begin := &Shard{I: i, N: 5, Working: 3}, restoring("r", strconv.Itoa(step), true, "a", "b", "c")
		if i == 0 {
			shard.I = 5 * random.IntN(2)
		}
		begin.BeginRestore.Shard = shard
		loads := r.expect("", begin).Loads
		delete(left, i)
		if random.IntN(5) == 0 {
			continue
		}
		r.storePart(r.part(loads[i].ID, base.RangeID(100+r.Catalog.Load(loads[i].ID).Table.ID), "", ""))
		var want, got base.Code
		sent[i] = true
		switch {
		case len(sent) == 3:
			clear(sent)
			clear(left)
		case len(left) == 2:
			want = base.NotFound
		default:
			want, left[i] = base.ConditionFailed, true
		}
		end := Command{Now: r.now, FinishRestore: &FinishRestore{Loads: []LoadID{loads[0].ID, loads[1].ID, loads[2].ID}, Shard: shard}}
		if err := r.Apply(r.term, statemachine.Encode(nil, &end)).Reply.(*Result).Err; err != nil {
			got = err.Code
		}
		must.Equal(t, "the answer at step "+strconv.Itoa(step), got, want)
		seen[got] = true
	}
	must.Equal(t, "the answers", slices.Sorted(maps.Keys(seen)), []base.Code{"", base.ConditionFailed, base.NotFound})
}

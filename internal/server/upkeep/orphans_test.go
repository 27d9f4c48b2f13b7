package upkeep

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func TestAnAttemptBecomesASuspectInTimeThoughItsRangesClockIsAhead(t *testing.T) {
	const began = base.Time(time.Hour)
	def := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
	key := base.RowKey(1, must.Get(must.Get(schema.Compile(def)).ParseKey([]byte(`{"id":1}`))))
	for _, ahead := range []time.Duration{0, 8 * time.Hour} {
		r := must.Get(ranges.Open(ranges.EmptyState(base.Descriptor{ID: 2, Span: base.TableSpan(1)}, def, 1<<20), machinetest.NewStore(t).NewBuffer()))
		var seen sightings
		var passed time.Duration
		apply := func(c ranges.Command) {
			c.Key, c.Now = key, max(c.Now, began.Add(passed))
			r.Apply(1, statemachine.Encode(nil, &c))
		}
		after := func(pause time.Duration, want int) {
			t.Helper()
			passed += pause
			must.Equal(t, "the suspects after "+passed.String(), len(seen.orphans(r, began.Add(passed), passed)), want)
		}
		apply(ranges.Command{Now: began.Add(ahead)})
		txn := ranges.TxnID{Coordinator: 1, Serial: 1, Began: began}
		apply(ranges.Command{Prepare: &ranges.Prepare{Txn: txn, Age: 1, Anchor: key, Writes: []ranges.Write{{Key: key, Replace: true}}}})
		after(0, 0)
		after(preparedTooLong/2, 0)
		after(preparedTooLong, 1)
		apply(ranges.Command{Decide: &ranges.Decide{Txn: txn, TS: 10}})
		after(0, 0)
		after(decidedTooLong/2, 0)
		after(decidedTooLong, 1)
	}
}

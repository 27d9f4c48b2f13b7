package route

import (
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

// The leader gives up a write that may yet commit, just after it has said that it is in office.
func TestAQueryMissesNoWriteThatItsLeaderLosesTrackOf(t *testing.T) {
	host := machinetest.LoneHost(t, func(_ base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
		return ranges.Open(state, s)
	})
	d := base.Descriptor{ID: 2, Span: base.TableSpan(1), Generation: base.FirstGeneration, Replicas: []base.Replica{{ID: base.NewReplicaID(1, 1)}}}
	host.Bootstrap(d, ranges.EmptyState(d, schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}, 1))
	rep, write := host.Replica(d.ID), &ranges.Intent{TS: 1, Span: d.Span}
	done := admit(rep, write, func([]byte, error) {})

	r := &Router{looking: semaphore.NewWeighted(1)}
	must.Do(r.looking.Acquire(t.Context(), 1))
	queryResult := must.Get(r.tryQuery(rep, &ranges.PendingQuery{Query: ranges.Query{TS: 2, Span: d.Span, Rows: 1}}, func() bool { done(nil, nil); return true }))
	must.Equal(t, "the status", queryResult.Status, ranges.Wait)
}

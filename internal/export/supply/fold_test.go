package supply

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/export/cache"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/pace"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

type unlimited struct{ pace.Governor }

func (unlimited) Wait(context.Context, governor.Consumer, time.Duration) error { return nil }
func (unlimited) Limited() bool                                                { return false }

// After a recovery, or in a folder from another cluster, a file may have another row under the same key and version.
func TestALogAndThenItsFileAreDiscardedUnlessTheirRowsMatchTheInstantsTotals(t *testing.T) {
	table := must.Get(schema.Compile(schema.Definition{Name: "ledger", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "tenant", Type: schema.Int64},
	}}))
	rowOf := func(tenant int) schema.Row {
		return must.Get(table.ParseRow(nil, fmt.Appendf(nil, `{"id":1,"tenant":%d}`, tenant)))
	}
	granted := must.Get(table.Select(schema.Slice{Where: []schema.Condition{{Column: "tenant", Op: schema.Equal, Value: []byte("1")}}}))
	plan, instant := standing.NewPlan(1, []*schema.Selection{granted}), base.Extent{Span: base.TableSpan(1), Totals: table.Measure(rowOf(1))}
	scan := func(_ context.Context, req piece.Request, yield func(base.Timestamp, schema.Row) error) (piece.Result, error) {
		return piece.Result{End: req.Span.End}, yield(5, rowOf(1))
	}
	for tenant, sound := range map[int]bool{1: true, 2: false} {
		s := &Supplier{standing: must.Get(standing.Open(t.TempDir(), memory.Scale{}, slog.New(slog.DiscardHandler))), metrics: metrics.New(nil, nil, nil)}
		s.log, s.pacer = slog.New(slog.DiscardHandler), pace.New(unlimited{}, s.metrics)
		s.background = &cache.BackgroundWriter{Pacer: s.pacer}
		var builder standing.Builder
		builder.Begin(plan, instant, false)
		builder.Add(5, rowOf(tenant))
		header, data, err := builder.Finish(time.Now(), 5, func() {}, func(int) error { return nil })
		must.Do(err)
		log := s.standing.NewLog(plan, instant)
		must.Do(s.standing.Add(header, data, log, s.standingWriter(t.Context())))

		// The log has a deletion that the instant does not.
		f := &folder{Supplier: s, onto: s.standing.Overlapping(plan.Kind, instant.Span)[0], table: table, builder: new(sorted.Builder), scan: scan, writes: log}
		log.Note(base.RowKey(1, table.AppendKey(nil, rowOf(1))), ranges.Former{}, 7, nil)
		f.changes, _ = log.Changes(9, new(standing.Room))
		f.ledger, f.takeCore = must.Get(s.standing.Ledger(f.onto, new(standing.Room))), func() error { return nil }
		folded, err := f.fold(t.Context(), storedRequest(9, instant, 0))
		must.Equal(t, "the log has ended", log.Ended(), true)
		must.Equal(t, "the piece is folded", folded, sound)
		must.Equal(t, "the file is gone", errors.Is(err, standing.ErrGone) && s.standing.Bytes() == 0, !sound)
	}
}

func TestANodeWithFewCoresHasLongerFilesInNoMoreMemory(t *testing.T) {
	for _, limit := range []int64{memory.LeastLimit, 1 << 30, 2 << 30, 8 << 30} {
		scale := must.Get(memory.NewPlan(64<<30, limit, 0)).Scale
		many := fileSizesFor(scale, 32)
		for slots := int64(1); slots < 32; slots++ {
			if few := fileSizesFor(scale, slots); few.builders > slots || few.bytes < many.bytes || few.builders*few.bytes > many.builders*many.bytes {
				t.Errorf("with %d MiB, %d slots have %+v, and 32 have %+v", limit>>20, slots, few, many)
			}
		}
	}
	must.Equal(t, "with three slots", fileSizesFor(memory.Scale{}, 3), fileSizes{3, 640 << 20 / 3})
}

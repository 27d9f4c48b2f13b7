package supply

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/metrics"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// After a recovery, or in a folder from another cluster, a file may have another row under the same key and version.
func TestAFileIsDiscardedUnlessItsRowsMatchTheInstantsTotals(t *testing.T) {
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
		var builder standing.Builder
		builder.Begin(plan, instant)
		builder.Add(5, rowOf(tenant))
		header, data, err := builder.Finish(time.Now(), func(int) error { return nil })
		must.Do(err)
		must.Do(s.standing.Add(header, int64(len(data)), func(f *os.File) error {
			_, err := f.Write(data)
			return err
		}))

		f := must.Get(s.newFolder(s.standing.Overlapping(plan.Kind, instant.Span)[0], table, new(sorted.Builder), nil))
		folded, err := f.fold(t.Context(), scan, storedRequest(9, instant, 0))
		must.Equal(t, "the piece is folded", folded, sound)
		must.Equal(t, "the file is gone", errors.Is(err, standing.ErrGone) && s.standing.Bytes() == 0, !sound)
	}
}

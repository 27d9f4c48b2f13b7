package standing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	bench "github.com/quarrytide/tidemark/internal/tools/ledger"
)

// BenchmarkUpkeep has a file of 48 MB of each shape of table, with 188 tenants and two projections. It leaves out the store's scan.
func BenchmarkUpkeep(b *testing.B) {
	for _, shape := range []bench.Shape{bench.Accounts, bench.Tickets, bench.Events, bench.Orders, bench.Features, bench.Articles} {
		b.Run(string(shape), func(b *testing.B) {
			l := must.Get(bench.New(bench.Spec{Seed: 1, Rows: 50_000_000, Width: 400, Key: bench.IntKey, Shape: shape, SkewedTenants: 188}))
			table := must.Get(schema.Compile(l.Table("t")))
			grant := schema.Slice{Where: []schema.Condition{{Column: bench.TenantColumn, Op: schema.Equal, Value: []byte(`"t"`)}}}
			all := must.Get(table.Select(grant))
			for i, c := range table.Definition().Columns {
				if i != 4 {
					grant.Columns = append(grant.Columns, c.Name)
				}
			}
			var rows []schema.Row
			extent := base.Extent{Span: base.TableSpan(1)}
			for extent.Totals.In[base.NDJSON].Bytes < 48<<20 {
				rows = append(rows, must.Get(table.ParseRow(nil, l.AppendJSON(nil, l.Row(l.ID(int64(len(rows))), 0)))))
				extent.Totals.Add(table.Measure(rows[len(rows)-1]))
			}
			benchmarkUpkeep(b, NewPlan(1, []*schema.Selection{all, must.Get(table.Select(grant))}), extent, rows)
		})
	}
}

func benchmarkUpkeep(b *testing.B, plan *Plan, extent base.Extent, rows []schema.Row) {
	text, s := float64(extent.Totals.In[base.NDJSON].Bytes), open(b.TempDir())
	perGB := func(b *testing.B) { b.ReportMetric(float64(b.Elapsed())/float64(b.N)/text, "s/GB") }
	for _, asColumns := range []bool{false, true} {
		b.Run(fmt.Sprint("build/columns=", asColumns), func(b *testing.B) {
			var builder Builder
			for b.Loop() {
				builder.Begin(plan, extent, asColumns)
				for _, row := range rows {
					builder.Add(1, row)
				}
				h, data, err := builder.Finish(noon, 1, func() {}, func(int) error { return nil })
				must.Do(err, s.Add(h, data, s.NewLog(plan, extent), write))
			}
			perGB(b)
			b.ReportMetric(float64(s.Bytes())/text, "of-text")
		})
		b.Run(fmt.Sprint("read/columns=", asColumns), func(b *testing.B) {
			f, reader := s.Overlapping(plan.Kind, extent.Span)[0], new(sorted.Reader)
			bins := sorted.Bins{Frames: must.Get(s.Bins(f, Query{SortKeys: sorted.AllKeys, To: math.MaxInt64})), Passes: func(schema.Row) bool { return false }, BySortKey: true}
			if asColumns {
				bins.Columns = columns.NewRowDecoder(plan.Table)
			}
			for b.Loop() {
				must.Get(reader.Load(bins, sorted.Bins{}, sorted.Fold{}, func(int) error { return nil }))
			}
			perGB(b)
		})
	}
	b.Run("log", func(b *testing.B) {
		random, log := rand.New(rand.NewPCG(1, 2)), s.NewLog(plan, extent)
		s.mostHeld = leastHeld
		for i := 0; b.Loop(); i++ {
			if i%(len(rows)/stalePart) == 0 {
				log.End()
				log = s.NewLog(plan, extent)
			}
			row := rows[random.IntN(len(rows))]
			log.Note(extent.Span.Start+"12345678", ranges.Former{Bytes: len(row)}, 2, row)
			if s.IsCrowded() {
				s.Spill(write)
			}
		}
	})
}

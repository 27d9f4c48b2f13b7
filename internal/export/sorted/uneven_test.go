package sorted

import (
	"math"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/columns"
	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzUnevenBatches(f *testing.F) {
	var builder Builder
	var reader Reader
	formattest.Fuzz(f, 24, func(t *testing.T, s formattest.Sample) {
		column := s.Random.IntN(s.Table.Width())
		c, cell := s.Table.Definition().Columns[column], s.Cells[s.Random.IntN(len(s.Rows))][column]
		if cell == nil || len(cell) > 1000 || c.Type == schema.JSON {
			column, _ = s.Table.Column("id")
			c, cell = s.Table.Definition().Columns[column], s.Cells[len(s.Rows)/2][column]
		}
		op := []schema.Operator{schema.Equal, schema.Less, schema.GreaterOrEqual}[s.Random.IntN(3)]
		selection := must.Get(s.Table.Select(schema.Slice{Where: []schema.Condition{{Column: c.Name, Op: op, Value: must.Get(s.Table.ValueJSON(c.Name, cell))}}}))
		order, spans := selection.Order()
		if order == nil {
			spans = selection.KeySpans(1)
		}
		builder.Reset()
		filter := selection.NewFilter()
		var want []byte
		for _, row := range s.Rows {
			if order == nil {
				builder.Add([]byte(base.RowKey(1, s.Table.AppendKey(nil, row))), row)
			} else {
				builder.Add(s.Table.AppendSortKey(nil, order, row), row)
			}
			if filter.Passes(row) {
				want = append(want, row...)
			}
		}
		for _, decoder := range []*columns.RowDecoder{nil, columns.NewRowDecoder(s.Table)} {
			var batch piece.Buffer
			if decoder == nil {
				must.Do(builder.Finish(&batch, unpaced))
			} else {
				must.Do(builder.FinishAsColumns(s.Table, &batch, func() {}, unpaced))
			}
			bins := Bins{Columns: decoder, Passes: filter.Passes, BySortKey: order != nil && selection.GoesBy(order)}
			for _, some := range ReadDirectory(batch.Index).Find(spans, 0, math.MaxInt64) {
				bins.Frames = append(bins.Frames, batch.Frames[some.Start:some.End]...)
			}
			formattest.Same(t, "the slice", []byte(strings.Join(read(&reader, bins, Bins{}, Fold{}), "")), want)
		}
	})
}

package render

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// BenchmarkSlicePiece renders every twentieth row of each shape of table, as a usual piece and as a small slice's only one.
func BenchmarkSlicePiece(b *testing.B) {
	n := newRenderer(b)
	for _, spec := range []ledger.Spec{{Width: 1667}, {Width: 400}, {Shape: ledger.Tickets}, {Shape: ledger.Events}, {Shape: ledger.Orders}, {Shape: ledger.Features}, {Shape: ledger.Articles}} {
		spec.Seed, spec.Rows, spec.Key, spec.Width = 1, 50_000_000, ledger.IntKey, max(spec.Width, ledger.MinWidth)
		l := must.Get(ledger.New(spec))
		table := must.Get(schema.Compile(l.Table("t")))
		for _, kilobytes := range []int64{2500, 500} {
			var rows []byte
			req := piece.Request{Format: base.NDJSON, Span: base.TableSpan(1), From: base.TableSpan(1).Start, Columns: true}
			for req.Want.Size.Bytes < kilobytes<<10 {
				row := must.Get(table.ParseRow(nil, l.AppendJSON(nil, l.Row(l.ID(20*req.Want.Rows), 0))))
				rows = append(binary.AppendUvarint(rows, uint64(len(row))), row...)
				req.Want.Add(piece.Tally{Rows: 1, Size: table.Measure(row).In[base.NDJSON]})
			}
			b.Run(fmt.Sprint(l.Shape, "-", l.Width, "/", kilobytes, "KB"), func(b *testing.B) {
				var out piece.Buffer
				for b.Loop() {
					out.Frames, out.Index = out.Frames[:0], out.Index[:0]
					must.Get(n.newJob(table, req, &out).run(b.Context(), storedRows{span: req.Span, data: rows}))
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(req.Want.Size.Bytes), "s/GB")
				b.ReportMetric(1000*float64(len(out.Frames))/float64(req.Want.Size.Bytes), "MB/GB")
			})
		}
	}
}

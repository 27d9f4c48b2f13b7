package columns

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzUnevenBlocks(f *testing.F) {
	var e Encoder
	formattest.Fuzz(f, 60, func(t *testing.T, uneven formattest.Sample) {
		s := sample{table: uneven.Table, rows: uneven.Rows}
		block := s.block(&e)
		some, numbers := uneven.Some()
		picked := must.Get(e.AppendPicked(nil, block, len(s.text(base.CSV)), numbers, func(int) {}))
		for _, format := range formats {
			d, all, few := NewDecoder(s.table, format), s.text(format), some.Text(format)
			formattest.Same(t, "the block's text", must.Get(d.AppendText(nil, block, len(all))), all)
			formattest.Same(t, "the picked rows' text", must.Get(d.AppendText(nil, picked, len(few))), few)
			formattest.Same(t, "the printer's text", s.printed(&e, format, nil), all)
		}
	})
}

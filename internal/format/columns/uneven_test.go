package columns

import (
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func FuzzUnevenBlocks(f *testing.F) {
	var e Encoder
	formattest.Fuzz(f, 60, func(t *testing.T, uneven formattest.Sample) {
		s := sample{table: uneven.Table, rows: uneven.Rows}
		block := s.block(&e)
		stored := slices.Concat(s.rows...)
		rows, ends, err := NewRowDecoder(s.table).AppendRows(nil, nil, block, len(stored))
		must.Do(err)
		formattest.Same(t, "the block's rows", rows, stored)
		must.Equal(t, "their count", len(ends), len(s.rows))
		for _, format := range formats {
			d, all := NewDecoder(s.table, format), s.text(format)
			formattest.Same(t, "the block's text", must.Get(d.AppendText(nil, block, len(all))), all)
			formattest.Same(t, "the printer's text", s.printed(&e, format, nil), all)
		}
	})
}

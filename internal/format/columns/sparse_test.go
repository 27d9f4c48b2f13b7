package columns

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

var identifiers = []madeUp{
	printed(schema.String, "INV-%07d", func(_ *rand.Rand, i int) []any { return []any{i} }),
	printed(schema.String, "%08x-0000-4000-8000-%012x", func(r *rand.Rand, _ int) []any { return []any{r.Uint32(), r.Uint64() >> 16} }),
	printed(schema.String, "2027-%02d-%02d", func(r *rand.Rand, _ int) []any { return []any{1 + r.IntN(12), 1 + r.IntN(28)} }),
	printed(schema.String, "%X", func(r *rand.Rand, _ int) []any { return []any{r.IntN(16)} }),
}

// nullWhere makes a column null in the rows that null chooses.
func (m madeUp) nullWhere(null func(i int) bool) madeUp {
	return madeUp{m.kind, func(r *rand.Rand, i int) any {
		if null(i) {
			return nil
		}
		return m.value(r, i)
	}}
}

// randomColumn has any kind of values, with nulls that are scattered, in runs, or at either end.
func randomColumn(r *rand.Rand) madeUp {
	kinds := [][]madeUp{everyKind, identifiers}[r.IntN(2)]
	column, n := kinds[r.IntN(len(kinds))], 1+r.IntN(1<<r.IntN(11))
	return []madeUp{
		column, column.orNull(0.03), column.orNull(0.5), column.orNull(0.97), column.orNull(0.999),
		column.nullWhere(func(i int) bool { return i < n }),
		column.nullWhere(func(i int) bool { return i >= n }),
		column.nullWhere(func(i int) bool { return i%n != 0 }),
		column.nullWhere(func(i int) bool { return i/n%2 == 0 }),
	}[r.IntN(9)]
}

func TestRandomSparseTablesGiveTheirText(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	var e Encoder
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 1))
		columns := make([]madeUp, 1+r.IntN(1<<r.IntN(6)))
		for i := range columns {
			columns[i] = randomColumn(r)
		}
		s := madeUpSample(fmt.Sprint("seed ", seed), seed, 1+r.IntN(1<<(8+r.IntN(11))), columns...)
		wantSameText(t, s, &e)
		wantNoEmptyBatchOfAPattern(t, s, s.block(&e))
	}
}

// wantNoEmptyBatchOfAPattern checks that released clients can read a block, whatever the size of their batches.
func wantNoEmptyBatchOfAPattern(t *testing.T, s sample, block []byte) {
	t.Helper()
	var r reader
	r.reset(block[1:], len(s.text(base.NDJSON)))
	rows := r.count(len(s.rows))
	for _, c := range NewDecoder(s.table, base.NDJSON).columns {
		column, ok := r.column(&c, rows).(*nullable)
		if !ok {
			continue
		}
		var values any = column.values
		if c, ok := values.(*copied); ok {
			if e, ok := c.strings.(*escaped); ok {
				values = e.raw
			}
		}
		if _, ok := values.(*patterned); !ok {
			continue
		}
		nulls := column.nulls.next(rows)
		for size := minBatchRows; size <= maxBatchRows; size++ {
			for batch := range slices.Chunk(nulls, size) {
				if !slices.Contains(batch, 0) {
					t.Fatalf("%s: %s has a pattern, and a batch of %d rows with only nulls", s.name, c.Name, len(batch))
				}
			}
		}
	}
}

// Released nodes write such blocks.
func TestAPatternMayHaveBatchesOfOnlyNulls(t *testing.T) {
	t.Parallel()
	s := madeUpSample("", 1, 100_000, identifiers[0].nullWhere(func(i int) bool { return i%1000 != 0 }))
	var e Encoder
	s.block(&e)
	p, ids, invoices := &e.packer, e.vectors[0], e.vectors[1]
	p.pace = func(int) {}
	block := p.appendValues(appendCount([]byte{Mark}, e.rows), ids.Low)
	block = appendCount(p.appendIntegers(block, invoices.Nulls), len(invoices.Low))
	block = p.appendPattern(block, texts{invoices.Text, invoices.Low})
	for _, f := range formats {
		want := s.text(f)
		must.Equal(t, "the text", string(must.Get(NewDecoder(s.table, f).AppendText(nil, block, len(want)))), string(want))
	}
}

func TestNullsDoNotCostIdentifiersTheirPattern(t *testing.T) {
	t.Parallel()
	s := madeUpSample("", 1, 1<<20, identifiers[0].nullWhere(func(i int) bool { return i < 600 }))
	if got := len(s.block(new(Encoder))); got > len(s.rows)/4 {
		t.Errorf("%d numbered invoices take %d bytes", len(s.rows), got)
	}
}

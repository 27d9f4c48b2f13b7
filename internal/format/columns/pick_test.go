package columns

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestPickedRowsMakeTheirOwnTextInAboutAsFewBytes(t *testing.T) {
	t.Parallel()
	samples, random := pieces(200_000), rand.New(rand.NewPCG(1, 2))
	for i, column := range everyKind {
		for _, nulls := range []float64{0, 0.4, 1} {
			samples = append(samples, madeUpSample(fmt.Sprint("column ", i, ", nulls ", nulls), 1, 50_000, column.orNull(nulls)))
		}
	}
	var e Encoder
	for _, s := range samples {
		block, textBytes := s.block(&e), len(s.text(base.CSV))
		for _, share := range []float64{0.002, 0.1, 1} {
			some := sample{table: s.table}
			var numbers []int
			for i, row := range s.rows {
				if random.Float64() < share || i == len(s.rows)/2 {
					some.rows, numbers = append(some.rows, row), append(numbers, i)
				}
			}
			afresh, picked := some.block(&e), must.Get(e.AppendPicked(nil, block, textBytes, numbers, func(int) {}))
			for _, format := range formats {
				want := some.text(format)
				if got, err := NewDecoder(s.table, format).AppendText(nil, picked, len(want)); err != nil || !bytes.Equal(got, want) {
					t.Errorf("%s: picking %d rows gave other text, or the error %v", s.name, len(numbers), err)
				}
			}
			if len(picked) > len(afresh)*5/4+100 {
				t.Errorf("%s: %d rows take %d bytes when picked, and %d when packed afresh", s.name, len(numbers), len(picked), len(afresh))
			}
		}
		if _, err := e.AppendPicked(nil, block, textBytes, []int{len(s.rows)}, func(int) {}); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: a row past the end gave the error %v", s.name, err)
		}
	}
}

package columns

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
)

func TestPickedRowsMakeTheSameBlockAsThoseRowsDo(t *testing.T) {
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
		for _, share := range []float64{0, 0.1, 1} {
			some := sample{table: s.table}
			var numbers []int
			for i, row := range s.rows {
				if random.Float64() < share {
					some.rows, numbers = append(some.rows, row), append(numbers, i)
				}
			}
			want := some.block(&e)
			e.Reset(s.table)
			if err := e.Pick(block, textBytes, numbers); err != nil || !bytes.Equal(e.AppendBlock(nil, func(int) {}), want) {
				t.Errorf("%s: picking %d rows gave another block, or the error %v", s.name, len(numbers), err)
			}
		}
		if err := e.Pick(block, textBytes, []int{len(s.rows)}); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: a row past the end gave the error %v", s.name, err)
		}
	}
}

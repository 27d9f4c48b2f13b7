package ranges

import (
	"math"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestManyAddsToARowCopyItOnceAndEachMustFit(t *testing.T) {
	row, adds := put(1, 5).Row, slices.Repeat(add(1, 2).Adds, 1000)
	copies := testing.AllocsPerRun(1, func() {
		if sum, failure := addAll(table, key(1), row, adds); failure != nil || len(sum) == 0 {
			t.Fatal(failure)
		}
	})
	must.Equal(t, "few copies were made", copies < 100, true)
	sum, _ := addAll(table, key(1), row, adds)
	must.Equal(t, "the row", show(sum), "1,2005")

	_, failure := addAll(table, key(1), row, slices.Concat(add(1, math.MaxInt64).Adds, add(1, -10).Adds))
	must.Equal(t, "a sum that overflows on the way", failure.Code, base.Overflow)
}

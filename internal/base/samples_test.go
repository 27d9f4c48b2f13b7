package base

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyTheLastSamplesCountAndTheyKeepTheirOrder(t *testing.T) {
	var samples []int
	must.Equal(t, "the median of none", Quantile(samples, 0.5), 0)
	samples = KeepLast(KeepLast(samples, 3, 100, 7), 3, 1, 4)
	must.Equal(t, "the quantiles", [3]int{Quantile(samples, 0), Quantile(samples, 0.5), Quantile(samples, 1)}, [3]int{1, 4, 7})
	must.Equal(t, "the samples", fmt.Sprint(samples), "[7 1 4]")
}

package latency

import (
	"bytes"
	"encoding/gob"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestWorkersSeriesAddUpToTheExactPercentiles(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var exact []time.Duration
	all := NewSeries(StandardWindow)
	for range 3 {
		worker := NewSeries(StandardWindow)
		for range 10_000 {
			took := time.Duration(math.Exp(2*rng.NormFloat64()) * float64(time.Millisecond))
			worker.At(time.Duration(2*rng.IntN(10)) * time.Second).Add(took) // every other step stays empty
			exact = append(exact, took)
		}
		for range 20 {
			worker.At(0).Fail()
			exact = append(exact, math.MaxInt64)
		}
		var wire bytes.Buffer
		var received Series
		must.Do(gob.NewEncoder(&wire).Encode(&worker))
		must.Do(gob.NewDecoder(&wire).Decode(&received))
		all.Merge(&received)
	}
	slices.Sort(exact)
	got := all.Over(Span{0, time.Minute})
	near := func(got Number, rank int) bool { return math.Abs(float64(got)/1000/exact[rank-1].Seconds()-1) < 0.01 }
	if got.Requests != 30_060 || got.Failed != 60 || got.Max != Infinite || !near(got.P50, 15_030) || !near(got.P99, 29_759) {
		t.Errorf("%+v, but the exact p50 and p99 are %v and %v", got, exact[15_029], exact[29_758])
	}
}

func TestExtremeLatenciesAreCountedAndFinite(t *testing.T) {
	var h Histogram
	h.Add(-time.Second)
	h.Add(100 * time.Hour)
	if got := h.Summary(); got.Requests != 2 || got.P50 != 0.001 || got.Max < 600_000 || got.Max == Infinite {
		t.Errorf("%+v", got)
	}
}

package bench

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestLatencyGates(t *testing.T) {
	// Each case gives the two slowest of the 100 reads in one of three windows. All others take 1 ms.
	const failure = -1
	for name, tc := range map[string]struct {
		window  int
		slowest [2]time.Duration
		passes  bool
	}{
		"within the limit":       {2, [2]time.Duration{1450 * time.Microsecond, time.Second}, true},
		"one window over":        {2, [2]time.Duration{1550 * time.Microsecond, time.Second}, false},
		"one failure":            {1, [2]time.Duration{time.Millisecond, failure}, true},
		"two failures":           {1, [2]time.Duration{failure, failure}, false},
		"a baseline of failures": {0, [2]time.Duration{failure, failure}, false},
	} {
		var rec record
		for i := range 3 {
			h := &rec.window(i).Latency[readStream]
			for n := range 100 {
				switch {
				case i != tc.window || n >= 2:
					h.add(time.Millisecond)
				case tc.slowest[n] == failure:
					h.fail()
				default:
					h.add(tc.slowest[n])
				}
			}
		}
		r := Report{Config: Config{Baseline: time.Second, Window: time.Second}}
		if r.measure(&rec, 3*time.Second); r.Passed != tc.passes {
			t.Errorf("%s: %+v", name, r.Gates)
		}
	}
}

func TestZipfHasTheRightWeights(t *testing.T) {
	const n, draws = 1000, 300_000
	for _, s := range []float64{0, 0.5, 0.99} {
		z, rng := newZipf(n, s), rand.New(rand.NewPCG(5, 6))
		var counts [n]float64
		for range draws {
			counts[z.next(rng)]++
		}
		var total float64
		for k := range n {
			total += math.Pow(float64(k+1), -s)
		}
		for k, got := range counts {
			if want := draws * math.Pow(float64(k+1), -s) / total; math.Abs(got-want) > 5*math.Sqrt(want) {
				t.Errorf("skew %v: rank %d was drawn %v times, not about %.0f", s, k, got, want)
			}
		}
	}
}

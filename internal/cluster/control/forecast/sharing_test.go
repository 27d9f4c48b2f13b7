package forecast

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// step is the plain way to forecast, which shares the capacity out anew at each ending. It returns the forecast at
// the moment when the next download finishes or expires, and the time until then. That time is infinite if no download is running.
func (f Forecast) step() (Forecast, float64) {
	var order []int
	for i, d := range f.Downloads {
		if d.Running() {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(f.Downloads[a].Most, f.Downloads[b].Most) })
	rates, spare, seconds := make([]float64, len(f.Downloads)), f.Capacity, math.Inf(1)
	for n, i := range order {
		d := f.Downloads[i]
		rates[i] = min(d.Most, spare/float64(len(order)-n))
		spare, seconds = spare-rates[i], min(seconds, d.Lease, d.Bytes/rates[i])
	}
	next := Forecast{f.Capacity, slices.Clone(f.Downloads)}
	for _, i := range order {
		d := &next.Downloads[i]
		d.Lease -= seconds
		if d.Bytes/rates[i] <= seconds {
			d.Bytes = 0
		} else {
			d.Bytes -= rates[i] * seconds
		}
	}
	return next, seconds
}

func isNear(a, b float64) bool { return a == b || math.Abs(a-b) < 1e-6 }

func TestOnePassForecastsWhatSharingOutAnewDoes(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Half of the values are common to many downloads, and some of those are zero.
		value := func(most float64) float64 {
			return most * []float64{random.Float64(), random.Float64(), random.Float64(), 0, 1 / math.Pi, 1 / math.E}[random.IntN(6)]
		}
		f := Forecast{value(30), make([]Download, random.IntN(20))}
		for i := range f.Downloads {
			f.Downloads[i] = Download{value(100), value(math.Sqrt(9000)), []float64{unlimited, value(math.Sqrt(30))}[random.IntN(2)]}
		}
		want := slices.Repeat([]float64{unlimited}, len(f.Downloads))
		for now, plain := 0.0, f; now < unlimited; {
			for i, d := range plain.Downloads {
				if got := f.after(now).Downloads[i]; !isNear(got.Bytes, d.Bytes) {
					t.Fatalf("seed %d: after %v s, download %d has %v bytes left, and not %v", seed, now, i, got.Bytes, d.Bytes)
				}
				if d.Bytes <= 0 {
					want[i] = min(want[i], now)
				}
			}
			next, seconds := plain.step()
			plain, now = next, now+seconds
		}
		if got := f.latestFinishes(); !slices.EqualFunc(got, want, func(bound, finish float64) bool { return bound >= finish-1e-6 }) {
			t.Fatalf("seed %d: the latest finishes are %v, but the finishes %v", seed, got, want)
		}
		if got := f.Finishes(); !slices.EqualFunc(got, want, isNear) {
			t.Fatalf("seed %d: the finishes are %v, and not %v", seed, got, want)
		}
	}
}

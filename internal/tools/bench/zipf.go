package bench

import (
	"math"
	"math/rand/v2"
)

// zipf draws ranks from 0 to n-1, rank k with weight (k+1)^-s. The standard library's needs s > 1.
//
// It uses rejection-inversion (Hörmann and Derflinger, 1996): draw from under the curve x^-s, and keep
// the draw if it falls within the part of its unit-wide strip whose area is the rank's weight.
type zipf struct {
	n      int64
	s      float64
	lo, hi float64
}

func newZipf(n int64, s float64) zipf {
	z := zipf{n: n, s: s}
	z.lo, z.hi = z.integral(1.5)-1, z.integral(float64(n)+0.5)
	return z
}

func (z zipf) integral(x float64) float64 { return math.Expm1((1-z.s)*math.Log(x)) / (1 - z.s) }
func (z zipf) inverse(u float64) float64  { return math.Exp(math.Log1p((1-z.s)*u) / (1 - z.s)) }

func (z zipf) next(rng *rand.Rand) int64 {
	if z.s == 0 {
		return rng.Int64N(z.n)
	}
	for {
		u := z.lo + rng.Float64()*(z.hi-z.lo)
		k := min(max(math.Round(z.inverse(u)), 1), float64(z.n))
		if u >= z.integral(k+0.5)-math.Pow(k, -z.s) {
			return int64(k) - 1
		}
	}
}

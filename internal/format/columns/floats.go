package columns

import "math"

// Most floats in tables were typed as decimals, and their bits then look random though their digits are few.
// So a column of floats is a byte, places, and then integers. Each float is its integer divided by 10^places,
// or has the integer's bits if places is floatBits.
const (
	maxPlaces = 15
	floatBits = maxPlaces + 1
)

// unscale gives the same bits on every machine, because IEEE 754 defines division exactly.
func unscale(n int64, power float64) int64 { return int64(math.Float64bits(float64(n) / power)) }

package columns

import "math"

// Most floats in tables were typed as decimals, and their bits then look random though their digits are few.
// So a column of floats is a byte, places, and then integers. Each float is its integer divided by 10^places,
// or has the integer's bits if places is floatBits.
const (
	maxPlaces = 15
	floatBits = maxPlaces + 1
)

// appendFloats takes the floats' bits.
func (p *packer) appendFloats(dst []byte, floats []int64) []byte {
	scaled := p.scratch.take(len(floats))
	for places := range maxPlaces + 1 {
		if scale(scaled, floats, math.Pow10(places)) {
			return p.appendValues(appendCount(dst, places), scaled)
		}
	}
	return p.appendValues(appendCount(dst, floatBits), floats)
}

// scale multiplies floats by a power of ten, and reports whether dividing gives every one of them back.
func scale(scaled, floats []int64, power float64) bool {
	for i, bits := range floats {
		product := math.Round(math.Float64frombits(uint64(bits)) * power)
		if scaled[i] = int64(product); math.Abs(product) > 1<<53 || unscale(scaled[i], power) != bits {
			return false
		}
	}
	return true
}

// unscale gives the same bits on every machine, because IEEE 754 defines division exactly.
func unscale(n int64, power float64) int64 { return int64(math.Float64bits(float64(n) / power)) }

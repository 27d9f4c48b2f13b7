package columns

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"
)

// allDistinct reports whether the first values of a long run have been so unlike that a dictionary is not worth pursuing.
func allDistinct(distinct, seen, total int) bool {
	return seen == max(total/16, 512) && distinct == seen
}

// appendValues is appendIntegers for a column's own values, which may be a few large ones over and over.
func (p *packer) appendValues(dst []byte, values []int64) []byte {
	start := len(dst)
	dst = p.appendIntegers(dst, values)
	if len(dst)-start <= len(values)/2 {
		return dst
	}
	places := map[int64]int64{}
	for i, v := range values {
		if places[v] = 0; len(places) > len(values)/dictionaryShare || allDistinct(len(places), i+1, len(values)) {
			return dst
		}
	}
	distinct, indexes := slices.Sorted(maps.Keys(places)), p.scratch.take(len(values))
	for i, v := range distinct {
		places[v] = int64(i)
	}
	for i, v := range values {
		indexes[i] = places[v]
	}
	second := len(dst)
	dst = p.appendIntegers(appendCount(append(dst, dictionaryIntegers), len(distinct)), distinct)
	return keepShorter(p.appendOffsets(dst, indexes), start, second)
}

func (p *packer) appendIntegers(dst []byte, values []int64) []byte {
	if len(values) == 0 {
		return dst
	}
	start := len(dst)
	dst = p.appendOffsets(append(dst, plainIntegers), values)
	if !deltasAreSmaller(values) {
		return dst
	}
	deltas := p.scratch.take(len(values))
	for i := 1; i < len(values); i++ {
		deltas[i] = values[i] - values[i-1]
	}
	deltas[0] = deltas[1] // so that it is no outlier
	second := len(dst)
	dst = binary.AppendVarint(append(dst, deltaIntegers), values[0]-deltas[0])
	return keepShorter(p.appendOffsets(dst, deltas), start, second)
}

// deltasAreSmaller reports whether the differences between values have clearly fewer bits than the values' own offsets.
func deltasAreSmaller(values []int64) bool {
	least, offsetBits, deltaBits := slices.Min(values), 0, 0
	for i, v := range values[1:] {
		delta := v - values[i]
		offsetBits += bits.Len64(uint64(v - least))
		deltaBits += bits.Len64(uint64(delta<<1 ^ delta>>63))
	}
	return deltaBits < offsetBits-offsetBits/16
}

// appendOffsets takes at least one value.
func (p *packer) appendOffsets(dst []byte, values []int64) []byte {
	least := slices.Min(values)
	var step, most uint64
	for _, v := range values {
		offset := uint64(v - least)
		for most = max(most, offset); step != 1 && offset != 0; { // Euclid's algorithm
			step, offset = offset, step%offset
		}
	}
	if step > 1 {
		scaled := p.scratch.take(len(values))
		for i, v := range values {
			scaled[i] = least + int64(uint64(v-least)/step)
		}
		values, most = scaled, most/step
	}
	width := (bits.Len64(most) + 7) / 8
	dst = append(binary.AppendUvarint(binary.AppendVarint(dst, least), step), byte(width))
	p.plane = slices.Grow(p.plane[:0], len(values))[:len(values)]
	plane := p.plane
	for shift := 0; shift < 8*width; shift += 8 {
		for i, v := range values {
			plane[i] = byte((v - least) >> (shift & 63))
		}
		p.worked(len(values) / 4)
		dst = p.appendBytes(dst, p.plane, true)
	}
	return dst
}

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

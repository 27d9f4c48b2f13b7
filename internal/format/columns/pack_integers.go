package columns

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// appendValues is appendIntegers for a column's own values, which may be a few large ones over and over.
func (p *packer) appendValues(dst []byte, values []int64) []byte {
	start := len(dst)
	dst = p.appendIntegers(dst, values)
	fill := func(keys []key, from int) {
		for i := range keys {
			keys[i] = key{low: uint64(values[from+i])}
		}
	}
	if len(dst)-start <= len(values)/2 || !p.numberValues(len(values), dictionaryShare, fill) {
		return dst
	}
	n := &p.numbering
	distinct, places := p.scratch.take(len(n.distinct)), p.scratch.take(len(n.distinct))
	for i, k := range n.distinct {
		distinct[i] = int64(k.low) ^ math.MinInt64 // so that its bytes sort as it does
	}
	distinct = p.radixSort(distinct, 0)
	for place := range distinct {
		distinct[place] ^= math.MinInt64
		places[*slotOf(n.slots, n.distinct, key{low: uint64(distinct[place])})-1] = int64(place)
	}
	second := len(dst)
	dst = p.appendIntegers(appendCount(append(dst, dictionaryIntegers), len(distinct)), distinct)
	return keepShorter(p.appendOffsets(dst, p.placesOf(n.indexes, places)), start, second)
}

// appendIntegers writes values as they are or as differences.
func (p *packer) appendIntegers(dst []byte, values []int64) []byte {
	if len(values) == 0 {
		return dst
	}
	start := len(dst)
	mayHelp, sureToHelp := deltasHelp(len(values), func(i int) int64 { return values[i] })
	if !sureToHelp {
		dst = p.appendOffsets(append(dst, plainIntegers), values)
	}
	if !mayHelp {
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

// deltasHelp judges from a sample whether to store differences. They may help if they have clearly fewer bits than the values' own offsets.
// They are sure to if neighbours are also far nearer to each other than to values from elsewhere in the run.
func deltasHelp(count int, value func(i int) int64) (may, sure bool) {
	const samples, farBits = 512, 6
	least, stride := value(0), count/samples|1
	for i := 1; i < count; i += stride {
		least = min(least, value(i))
	}
	signedBits := func(n int64) int { return bits.Len64(uint64(n<<1 ^ n>>63)) }
	var offsets, near, far int
	for i := 1; i < count; i += stride {
		v := value(i)
		offsets += bits.Len64(uint64(v - least))
		near += signedBits(v - value(i-1))
		far += signedBits(v-value(i/2)) - farBits
	}
	may = near < offsets-offsets/16
	return may, may && near < far
}

// appendOffsets appends values as offsets from the least of them. There must be at least one value.
func (p *packer) appendOffsets(dst []byte, values []int64) []byte {
	least, greatest := values[0], values[0]
	for some := range steps(p, values, 8) {
		least, greatest = bounds(some, least, greatest)
	}
	step, most := p.commonStep(values, least), uint64(greatest-least)
	if step > 1 {
		scaled := p.scratch.take(len(values))
		copy(scaled, values)
		for some := range steps(p, scaled, 2) {
			for i, v := range some {
				some[i] = least + int64(uint64(v-least)/step)
			}
		}
		values, most = scaled, most/step
	}
	width := (bits.Len64(most) + 7) / 8
	dst = appendOffsetsHead(dst, least, step, width)
	p.planes = resized(p.planes, 8*len(values))
	at := 0
	for some := range steps(p, values, 8) {
		splitPlanes(p.planes[at:], len(values), some, least, width)
		at += len(some)
	}
	for plane := range slices.Chunk(p.planes[:width*len(values)], len(values)) {
		dst = p.appendBytes(dst, plane, sampled)
	}
	return dst
}

func appendOffsetsHead(dst []byte, least int64, step uint64, width int) []byte {
	return append(binary.AppendUvarint(binary.AppendVarint(dst, least), step), byte(width))
}

// splitPlanes writes at least width of the offsets' eight planes, which begin stride bytes apart.
func splitPlanes(planes []byte, stride int, values []int64, least int64, width int) {
	for ; width > 2 && len(values) >= 8; planes, values = planes[8:], values[8:] {
		offset := func(i int) uint64 { return uint64(values[i] - least) }
		var words [8]uint64
		words[0], words[1], words[2], words[3], words[4], words[5], words[6], words[7] = transpose(
			offset(0), offset(1), offset(2), offset(3), offset(4), offset(5), offset(6), offset(7))
		for i, at := 0, 0; i < width; i, at = i+1, at+stride {
			binary.LittleEndian.PutUint64(planes[at:at+8:at+8], words[i&7])
		}
	}
	for i := 0; i < width && len(values) > 0; i += 2 {
		splitTwo(planes[i*stride:], planes[(i+1)*stride:], values, least, 8*i)
	}
}

// bounds and splitTwo are kept apart so that their few variables stay in registers.
//
//go:noinline
func bounds(values []int64, least, greatest int64) (_, _ int64) {
	for _, v := range values {
		least, greatest = min(least, v), max(greatest, v)
	}
	return least, greatest
}

//go:noinline
func splitTwo(low, high []byte, values []int64, least int64, shift int) {
	low, high = low[:len(values)], high[:len(values)]
	for i, v := range values {
		offset := (v - least) >> (shift & 63)
		low[i], high[i] = byte(offset), byte(offset>>8)
	}
}

// commonStep returns the greatest common divisor of the values' offsets.
func (p *packer) commonStep(values []int64, least int64) (step uint64) {
	for some := range steps(p, values, 4) {
		for _, v := range some {
			for offset := uint64(v - least); offset != 0; { // Euclid's algorithm
				if step != 0 {
					offset %= step
				}
				if offset != 0 {
					step, offset = offset, step
				}
			}
			if step == 1 {
				return 1
			}
		}
	}
	return step
}

// appendFloats appends a column of floats, which are given as their bits.
func (p *packer) appendFloats(dst []byte, floats []int64) []byte {
	scaled := p.scratch.take(len(floats))
	for places := range maxPlaces + 1 {
		if p.scale(scaled, floats, math.Pow10(places)) {
			return p.appendValues(appendCount(dst, places), scaled)
		}
	}
	return p.appendValues(appendCount(dst, floatBits), floats)
}

// scale multiplies floats by a power of ten, and reports whether dividing gives every one of them back.
func (p *packer) scale(scaled, floats []int64, power float64) bool {
	for some := range steps(p, floats, 2) {
		for i, bits := range some {
			product := math.Round(math.Float64frombits(uint64(bits)) * power)
			scaled[i] = int64(product)
			if math.Abs(product) > 1<<53 || unscale(scaled[i], power) != bits {
				return false
			}
		}
		scaled = scaled[len(some):]
	}
	return true
}

package columns

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
)

// A run of integers, whose count the reader knows, begins with one of these. An empty run takes no bytes at all.
//
//	offsets = least step width plane...
//
// Each integer is least + step × offset, modulo 2^64. least is a zigzag varint. An offset has width bytes, and each plane
// is a run of bytes with one of those from every offset, the lowest first. So bytes that vary little are compressed together.
const (
	plainIntegers      = iota // offsets
	deltaIntegers             // a zigzag varint to start from, and the offsets of what each integer adds to the one before
	dictionaryIntegers        // a count, so many distinct integers, and the offsets of indexes into those
)

// dictionaryShare is how many times as many values as distinct ones make a dictionary of integers worth trying.
const dictionaryShare = 4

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

// integers yields a run a few at a time, so that they are used while they are in the processor's cache.
type integers struct {
	planes      [8][]byte // what is left of them; those past the width are zeros
	width       int
	least, step int64
	isDelta     bool
	last        int64
	dictionary  []int64 // nil if there is none
	batch       []int64
}

func (r *reader) integers(n int) *integers {
	run := r.newRun()
	switch {
	case n == 0:
		return run
	case r.skip(deltaIntegers):
		run.isDelta, run.last = true, r.varint()
	case r.skip(dictionaryIntegers):
		size := r.count(n / dictionaryShare) // which also keeps dictionaries from nesting deeply
		require(size > 0)
		run.dictionary = r.integers(size).next(size)
	default:
		require(r.skip(plainIntegers))
	}
	r.spend(8 * n) // for the batch, which a block may make as long as the run
	run.least, run.step, run.width = r.varint(), int64(r.uvarint()), r.count(8)
	for i := range run.planes {
		if i < run.width {
			run.planes[i] = r.bytes(n)
		} else {
			run.planes[i] = r.zeros(n)
		}
	}
	return run
}

// next returns n more integers. The caller may change them, and they last until the next call.
func (run *integers) next(n int) []int64 {
	require(n <= len(run.planes[0]))
	run.batch = slices.Grow(run.batch[:0], n)
	values := run.batch[:n]
	run.offsets(values)
	switch {
	case run.isDelta:
		sum := run.last
		for i, delta := range values {
			sum += delta
			values[i] = sum
		}
		run.last = sum
	case run.dictionary != nil:
		for i, index := range values {
			require(uint64(index) < uint64(len(run.dictionary)))
			values[i] = run.dictionary[index]
		}
	}
	return values
}

// offsets fills values.
func (run *integers) offsets(values []int64) {
	switch p := &run.planes; {
	case run.width <= 2:
		joinTwo(values, p[0], p[1], run.least, run.step)
	case run.width <= 4:
		joinFour(values, p[0], p[1], p[2], p[3], run.least, run.step)
	default:
		joinEight(values, p, run.least, run.step)
	}
	for i := range run.planes {
		run.planes[i] = run.planes[i][len(values):]
	}
}

// The loops that join planes are kept apart, so that their variables stay in registers.

//go:noinline
func joinTwo(values []int64, a, b []byte, least, step int64) {
	a, b = a[:len(values)], b[:len(values)]
	for i := range values {
		values[i] = least + step*(int64(a[i])|int64(b[i])<<8)
	}
}

//go:noinline
func joinFour(values []int64, a, b, c, d []byte, least, step int64) {
	a, b, c, d = a[:len(values)], b[:len(values)], c[:len(values)], d[:len(values)]
	for i := range values {
		values[i] = least + step*(int64(a[i])|int64(b[i])<<8|int64(c[i])<<16|int64(d[i])<<24)
	}
}

func joinEight(values []int64, planes *[8][]byte, least, step int64) {
	joinFour(values, planes[0], planes[1], planes[2], planes[3], least, step)
	n := len(values)
	a, b, c, d := planes[4][:n], planes[5][:n], planes[6][:n], planes[7][:n]
	for i := range values {
		values[i] += step << 32 * (int64(a[i]) | int64(b[i])<<8 | int64(c[i])<<16 | int64(d[i])<<24)
	}
}

package columns

import (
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

// A dictionary of integers is tried only if there are at least dictionaryShare values for each distinct one.
const dictionaryShare = 4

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
	case run.width <= 1:
		joinOne(values, p[0], run.least, run.step)
	case run.width == 2:
		joinTwo(values, p[0], p[1], run.least, run.step)
	case run.width <= 4:
		joinFour(values, p[0], p[1], p[2], p[3], run.least, run.step)
	default:
		joinEight(values, p, run.least, run.step)
	}
	run.skip(len(values))
}

func (run *integers) skip(n int) {
	for i := range run.planes {
		run.planes[i] = run.planes[i][n:]
	}
}

// nextPlanes is [integers.next] for a run whose integers are just their two lowest planes. For any other it returns nil, and takes nothing.
func (run *integers) nextPlanes(n int) (low, high []byte) {
	if run.width > 2 || run.least != 0 || run.step != 1 || run.isDelta || run.dictionary != nil {
		return nil, nil
	}
	require(n <= len(run.planes[0]))
	low, high = run.planes[0][:n], run.planes[1][:n]
	run.skip(n)
	return low, high
}

// The loops that join planes are kept apart, so that their variables stay in registers.

//go:noinline
func joinOne(values []int64, a []byte, least, step int64) {
	a = a[:len(values)]
	for i := range values {
		values[i] = least + step*int64(a[i])
	}
}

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

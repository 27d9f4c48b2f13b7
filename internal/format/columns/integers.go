package columns

import (
	"encoding/binary"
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
	planes      [8][]byte // those past the width are zeros
	taken       int
	width       int
	least, step int64
	isDelta     bool
	last        int64
	dictionary  []int64 // nil if there is none
	batch       []int64
	split       []byte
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
	require(n <= run.left())
	run.batch = resized(run.batch, n)
	values := run.batch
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
	switch p, at := &run.planes, run.taken; {
	case run.width <= 1:
		joinOne(values, p[0][at:], run.least, run.step)
	case run.width == 2:
		joinTwo(values, p[0][at:], p[1][at:], run.least, run.step)
	case run.width <= 4:
		joinFour(values, p[0][at:], p[1][at:], p[2][at:], p[3][at:], run.least, run.step)
	default:
		joinEight(values, p, at, run.least, run.step)
	}
	run.taken += len(values)
}

func (run *integers) left() int { return len(run.planes[0]) - run.taken }

// possible returns all that a run with no dictionary could yield, by their offsets, or nil if those are many.
func (run *integers) possible() []int64 {
	if run.isDelta || run.width > 1 || run.left() < labelUses<<(8*run.width) {
		return nil
	}
	values := make([]int64, 1<<(8*run.width))
	for offset := range values {
		values[offset] = run.least + run.step*int64(offset)
	}
	return values
}

// asIndexes makes a run yield indexes into its dictionary, or into what [integers.possible] returns.
func (run *integers) asIndexes() *integers {
	if run.dictionary == nil {
		run.least, run.step = 0, 1
	}
	run.dictionary = nil
	return run
}

// nextPlanes is [integers.next] for integers below 2^16. It returns the low and high bytes of each.
func (run *integers) nextPlanes(n int) (low, high []byte) {
	if run.width > 2 || run.least != 0 || run.step != 1 || run.isDelta || run.dictionary != nil {
		run.split = resized(run.split, 2*n)
		for i, v := range run.next(n) {
			require(uint64(v) < 1<<16)
			run.split[i], run.split[n+i] = byte(v), byte(v>>8)
		}
		return run.split[:n], run.split[n:]
	}
	require(n <= run.left())
	run.taken += n
	return run.planes[0][run.taken-n : run.taken], run.planes[1][run.taken-n : run.taken]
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

func joinEight(values []int64, planes *[8][]byte, at int, least, step int64) {
	for ; len(values) >= 8; values, at = values[8:], at+8 {
		load := func(plane int) uint64 { return binary.LittleEndian.Uint64(planes[plane][at : at+8 : at+8]) }
		a, b, c, d, e, f, g, h := transpose(load(0), load(1), load(2), load(3), load(4), load(5), load(6), load(7))
		values[0], values[1], values[2], values[3] = least+step*int64(a), least+step*int64(b), least+step*int64(c), least+step*int64(d)
		values[4], values[5], values[6], values[7] = least+step*int64(e), least+step*int64(f), least+step*int64(g), least+step*int64(h)
	}
	for i := range values {
		var offset int64
		for j, plane := range planes {
			offset |= int64(plane[at+i]) << (8 * j)
		}
		values[i] = least + step*offset
	}
}

// transpose makes byte i of word j into byte j of word i.
func transpose(a, b, c, d, e, f, g, h uint64) (_, _, _, _, _, _, _, _ uint64) {
	const bytes, pairs, halves = 0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff
	swap := func(x, y uint64, shift int, mask uint64) (_, _ uint64) {
		differ := (x>>shift ^ y) & mask
		return x ^ differ<<shift, y ^ differ
	}
	a, b = swap(a, b, 8, bytes)
	c, d = swap(c, d, 8, bytes)
	e, f = swap(e, f, 8, bytes)
	g, h = swap(g, h, 8, bytes)
	a, c = swap(a, c, 16, pairs)
	b, d = swap(b, d, 16, pairs)
	e, g = swap(e, g, 16, pairs)
	f, h = swap(f, h, 16, pairs)
	a, e = swap(a, e, 32, halves)
	b, f = swap(b, f, 32, halves)
	c, g = swap(c, g, 32, halves)
	d, h = swap(d, h, 32, halves)
	return a, b, c, d, e, f, g, h
}

package sorted

import (
	"encoding/binary"
	"math/bits"
	"sort"
)

// Fold says which rows of a standing batch are also rows of an instant, and which numbers they have there. The instant's own batch has only its other rows.
// Both are in key order, so the nth row that is kept is the nth that is inherited. The zero value keeps none.
type Fold struct {
	kept      bitmap // by number in the standing batch
	inherited bitmap // by number at the instant
}

// standingEnd returns a number in the standing batch that just those kept rows are below that precede a row of the instant's own.
func (f Fold) standingEnd(own int64) int64 {
	before := f.inherited.before(own)
	if before == 0 {
		return 0
	}
	return f.kept.nth(before-1) + 1
}

// Bounds turns bounds on the instant's numbers into bounds on the standing batch's.
func (f Fold) Bounds(from, to int64) (_, _ int64) {
	first, end := f.inherited.before(from), f.inherited.before(to)
	if first >= end {
		return 0, 0
	}
	return f.kept.nth(first), f.kept.nth(end-1) + 1
}

// bitmap is a set of numbers that can be counted and indexed.
type bitmap struct {
	words  []byte  // little-endian, of eight bytes each
	counts []int32 // of the numbers in the words before each, and then in all
}

// inheritance is some rows that are consecutive both in a standing batch and at an instant, with their first numbers there.
type inheritance struct{ standing, here, rows int32 }

func appendFold(dst []byte, all []inheritance) []byte {
	dst = appendBitmap(dst, all, func(i inheritance) int32 { return i.standing })
	return appendBitmap(dst, all, func(i inheritance) int32 { return i.here })
}

// appendBitmap appends the length and the words of some runs of numbers, which are in order.
func appendBitmap(dst []byte, runs []inheritance, first func(inheritance) int32) []byte {
	length := 0
	if n := len(runs); n > 0 {
		length = 8 * int((first(runs[n-1])+runs[n-1].rows+63)/64)
	}
	dst = append(binary.AppendUvarint(dst, uint64(length)), make([]byte, length)...)
	words := dst[len(dst)-length:]
	for _, run := range runs {
		for n, end := first(run), first(run)+run.rows; n < end; n += 8 - n%8 {
			words[n/8] |= 0xff >> max(8-(end-n), 0) << (n % 8)
		}
	}
	return dst
}

func cutBitmap(encoded []byte) (b bitmap, rest []byte) {
	b.words, rest = cut(encoded)
	b.counts = make([]int32, len(b.words)/8+1)
	for i := range len(b.words) / 8 {
		b.counts[i+1] = b.counts[i] + int32(bits.OnesCount64(b.word(i)))
	}
	return b, rest
}

func (b bitmap) word(i int) uint64 { return binary.LittleEndian.Uint64(b.words[8*i:]) }

func (b bitmap) has(n int64) bool { return n/8 < int64(len(b.words)) && b.words[n/8]&(1<<(n%8)) != 0 }

// before returns how many of the numbers are below n.
func (b bitmap) before(n int64) int64 {
	switch {
	case len(b.words) == 0:
		return 0
	case n/8 >= int64(len(b.words)):
		return int64(b.counts[len(b.counts)-1])
	}
	return int64(b.counts[n/64]) + int64(bits.OnesCount64(b.word(int(n/64))&(1<<(n%64)-1)))
}

// nth returns the number that has so many before it.
func (b bitmap) nth(before int64) int64 {
	i := sort.Search(len(b.counts), func(i int) bool { return int64(b.counts[i]) > before }) - 1
	word, skip, at := b.word(i), int(before)-int(b.counts[i]), 0
	for width := 32; width > 0; width /= 2 {
		if low := bits.OnesCount64(word & (1<<width - 1)); low <= skip {
			word, skip, at = word>>width, skip-low, at+width
		}
	}
	return int64(64*i + at)
}

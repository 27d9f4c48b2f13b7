package columns

import (
	"encoding/binary"

	"github.com/klauspost/compress/huff0"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

// slack is the room after each run of bytes that a reader makes, for copies that write a little past its end.
const slack = schema.SlotBytes

// Decoding a block takes at most memoryFactor bytes of memory for each byte of its text, plus memoryAllowance.
// The worst is a table of one-letter strings.
const memoryFactor, memoryAllowance = 48, 1 << 20

// malformed is what a reader panics with. [Decoder.AppendText] turns it into [ErrMalformed].
type malformed struct{}

func require(ok bool) {
	if !ok {
		panic(malformed{})
	}
}

// reader takes a block apart. What it returns lasts until the next reset.
type reader struct {
	rest      []byte
	textBytes int // that the block should make, which bounds every count in it
	budget    int // bytes of memory that it may still take

	byteArena    arena[byte]
	wordArena    arena[word]
	runs         []*integers
	runsTaken    int
	labelArena   arena[label]
	labelText    []byte
	batchText    []byte
	batches      []*cells
	batchesTaken int
	lines        lineMaker
	wordEnds     []uint32
	zeroBytes    []byte
	huffman      huff0.Scratch

	// These are for a [RowDecoder].
	vectors []schema.Vector
	taken   []int
}

func (r *reader) reset(block []byte, textBytes int) {
	r.rest, r.textBytes, r.budget = block, textBytes, memoryFactor*textBytes+memoryAllowance
	r.byteArena.reset()
	r.wordArena.reset()
	r.labelArena.reset()
	r.runsTaken, r.batchesTaken = 0, 0
}

func (r *reader) take(n int) (taken []byte) {
	require(n <= len(r.rest))
	taken, r.rest = r.rest[:n:n], r.rest[n:]
	return taken
}

func (r *reader) byte() byte { return r.take(1)[0] }

// skip takes the next byte if that is b.
func (r *reader) skip(b byte) bool {
	found := len(r.rest) > 0 && r.rest[0] == b
	if found {
		r.rest = r.rest[1:]
	}
	return found
}

func (r *reader) uvarint() uint64 {
	n, width := binary.Uvarint(r.rest)
	require(width > 0)
	r.rest = r.rest[width:]
	return n
}

func (r *reader) varint() int64 {
	n := r.uvarint()
	return int64(n>>1) ^ -int64(n&1)
}

func (r *reader) count(most int) int {
	n := r.uvarint()
	require(n <= uint64(most))
	return int(n)
}

// stringBytes reads the sum of some strings' lengths.
func (r *reader) stringBytes() int {
	bytes := r.count(r.textBytes)
	r.spendOnStrings(bytes)
	return bytes
}

// spendOnStrings allows for the strings, and for the same again with escapes, which make at most six bytes of one.
func (r *reader) spendOnStrings(bytes int) { r.spend(7 * bytes) }

// sum adds up lengths or counts, none of which may be negative.
func sum(lengths []int64, most int) int {
	var total, all uint64
	for _, n := range lengths {
		total, all = total+uint64(n), all|uint64(n)
	}
	require(all < 1<<32 && total <= uint64(most))
	return int(total)
}

func (r *reader) spend(bytes int) {
	r.budget -= bytes
	require(r.budget >= 0)
}

// newBytes returns n bytes of any content, with room for slack more.
func (r *reader) newBytes(n int) []byte {
	r.spend(n)
	return r.byteArena.take(n + slack)[:n]
}

// newRun returns an empty run of integers, with the memory of an earlier block's.
func (r *reader) newRun() *integers {
	run := reuse(&r.runs, &r.runsTaken)
	*run = integers{batch: run.batch}
	return run
}

// newCells returns cells with the memory of an earlier block's.
func (r *reader) newCells() *cells { return reuse(&r.batches, &r.batchesTaken) }

func reuse[T any](kept *[]*T, taken *int) *T {
	*taken++
	if *taken > len(*kept) {
		*kept = append(*kept, new(T))
	}
	return (*kept)[*taken-1]
}

// zeros returns n bytes that must stay zero.
func (r *reader) zeros(n int) []byte {
	if len(r.zeroBytes) < n {
		r.zeroBytes = make([]byte, 2*n)
	}
	return r.zeroBytes[:n]
}

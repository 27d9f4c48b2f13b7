package columns

import (
	"encoding/binary"
	"math"
)

// Prose repeats its words far more than its phrases. A word's index in a vocabulary is shorter than zstd's
// reference to its last use, and several times quicker to read.
//
//	words = count vocabulary integers sum integers
//
// The vocabulary is so many plain or prefixed strings, of up to maxWordBytes. The first integers say how many
// words each string has, and the second are all of those words' indexes.
const (
	maxWordBytes = 15
	maxWords     = 1 << 16
	// wordUses is how often a word must be used, on average, for a vocabulary to be worth trying.
	wordUses = 2
)

// word has its length in its last byte, so that one move copies it.
type word [maxWordBytes + 1]byte

// worded is a source of strings that are made of words.
type worded struct {
	margins
	vocabulary      []word
	counts, indexes *integers
}

func (r *reader) words(n int, m margins) (_ source, alphabet []byte) {
	size := r.count(maxWords)
	r.spend(size * len(word{}))
	s := &worded{margins: m, vocabulary: r.wordArena.take(size)}
	vocabulary, alphabet := r.literal(size, noMargins)
	vocabulary.readWords(s.vocabulary)
	s.counts = r.integers(n)
	total := r.count(r.textBytes)
	r.spend(total * maxWordBytes) // for the cells, if one batch has them all
	s.indexes = r.integers(total)
	return s, alphabet
}

// readWords is [literal.print] for a whole vocabulary, which has about as many words as a block has rows.
// It keeps the last word in two registers.
func (s *literal) readWords(words []word) {
	lengths, shared := s.lengths.next(len(words)), []int64(nil)
	if sum(lengths, len(s.data)); s.shared != nil {
		shared = s.shared.next(len(words))
	}
	var low, high uint64
	rest, order := s.data, binary.LittleEndian
	for i, length := range lengths {
		var kept uint64
		if shared != nil {
			kept = uint64(shared[i])
		}
		require(kept <= maxWordBytes && kept+uint64(length) <= maxWordBytes)
		// A shift by 64 or more gives zero, and so does one by a count that has wrapped around.
		restLow, restHigh, shift := order.Uint64(rest[:8]), order.Uint64(rest[8:16]), 8*kept
		high = high&^(math.MaxUint64<<(max(shift, 64)-64)) | restHigh<<shift | restLow>>(64-shift) | restLow<<(shift-64)
		low = low&^(math.MaxUint64<<shift) | restLow<<shift
		order.PutUint64(words[i][:], low)
		order.PutUint64(words[i][8:], high<<8>>8|(kept+uint64(length))<<56)
		rest = rest[length:]
	}
}

func (s *worded) print(out *cells, n int) {
	counts := s.counts.next(n)
	indexes := s.indexes.next(sum(counts, MaxTextBytes))
	data, at := out.prepare(n, len(indexes)*maxWordBytes+n*s.len()), 0
	var gathered [gatheredWords]word
	var words []word
	for i, count := range counts {
		end := put(data, at, s.left)
		for left := int(count); left > 0; {
			if len(words) == 0 {
				words = gathered[:min(len(indexes), len(gathered))]
				gather(words, s.vocabulary, indexes)
				indexes = indexes[len(words):]
			}
			some := min(left, len(words))
			end, words, left = putWords(data, end, words[:some]), words[some:], left-some
		}
		end = put(data, end, s.right)
		out.spans[i], at = span{uint32(at), uint32(end)}, end
	}
}

// gatheredWords are looked up before any is placed. A word's place depends on the length of the one before,
// so otherwise the processor would wait for each miss of its first cache in turn.
const gatheredWords = 256

// gather and putWords are kept apart so that their few variables stay in registers.
//
//go:noinline
func gather(words, vocabulary []word, indexes []int64) {
	for i, index := range indexes[:len(words)] {
		require(uint64(index) < uint64(len(vocabulary)))
		words[i] = vocabulary[index]
	}
}

//go:noinline
func putWords(out []byte, at int, words []word) int {
	for i := range words {
		w := &words[i]
		length := int(w[maxWordBytes])
		*(*word)(out[at : at+len(w)]) = *w
		at += length
	}
	return at
}

package columns

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/schema"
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

// worded is a run of strings that are made of words.
type worded struct {
	vocabulary      []word
	long            [][]byte // see [worded.escape]
	counts, indexes *integers
	textBytes       int       // of the block
	ends            *[]uint32 // room for where each of a batch's words ends
	out             *cells
}

func (r *reader) words(n int) (_ *worded, alphabet []byte) {
	size := r.count(maxWords)
	r.spend(size * len(word{}))
	s := &worded{vocabulary: r.wordArena.take(size), textBytes: r.textBytes, ends: &r.wordEnds, out: r.newCells()}
	vocabulary, alphabet := r.literal(size)
	vocabulary.readWords(s.vocabulary)
	s.counts = r.integers(n)
	total := r.count(r.textBytes)
	r.spend(total * maxWordBytes) // for the cells, if one batch has them all
	s.indexes = r.integers(total)
	return s, alphabet
}

// escape gives each word its JSON escapes, which is far less work than looking for them in each string.
// A word that no longer fits goes to s.long. Its entry then has that index, and a length that is too great.
func (s *worded) escape(r *reader) {
	var text []byte
	for i := range s.vocabulary {
		w := &s.vocabulary[i]
		if !schema.NeedsEscapes((*[len(w)]byte)(w), w[maxWordBytes]) {
			continue
		}
		text = schema.AppendEscaped(text[:0], w[:w[maxWordBytes]])
		if copy(w[:maxWordBytes], text) < len(text) {
			r.spend(len(text))
			binary.LittleEndian.PutUint16(w[:], uint16(len(s.long)))
			s.long = append(s.long, slices.Clone(text))
		}
		w[maxWordBytes] = byte(len(text))
	}
}

// readWords is [literal.next] for a whole vocabulary, which has about as many words as a block has rows.
// It keeps the last word in two registers.
func (s *literal) readWords(words []word) {
	lengths, shared := s.lengths.next(len(words)), []int64(nil)
	sum(lengths, len(s.data))
	if s.shared != nil {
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

// next puts all of a batch's words in a row. A loop for each string would end where no processor can predict.
func (s *worded) next(n int) *cells {
	counts := s.counts.next(n)
	total := sum(counts, s.indexes.left())
	*s.ends = resized(*s.ends, total+1)
	text, ends := s.out.data[:0], *s.ends
	ends[0] = 0
	low, high := s.indexes.nextPlanes(total)
	for done := 0; done < total; {
		text = slices.Grow(text, len(wordRoom{}))
		some := ends[done+1:][:min(total-done, wordsAtOnce)]
		count := putWords((*wordRoom)(text[len(text):cap(text)]), uint32(len(text)), some, low[done:], high[done:], s.vocabulary)
		done += count
		text = text[:ends[done]]
		if count < len(some) {
			text = append(text, s.long[binary.LittleEndian.Uint16(s.vocabulary[int(low[done])|int(high[done])<<8][:])]...)
			require(len(text) <= s.textBytes)
			done++
			ends[done] = uint32(len(text))
		}
	}
	spans, start, words := resized(s.out.spans, n), uint32(0), int64(0)
	for i, count := range counts[:len(spans)] {
		words += count
		spans[i], start = span{start, ends[words]}, ends[words]
	}
	*s.out = cells{slices.Grow(text, slack), spans}
	return s.out
}

// wordRoom holds so many words, and lets a mask bound the place of each.
const (
	wordsAtOnce   = 256
	wordRoomBytes = wordsAtOnce * len(word{})
)

type wordRoom [wordRoomBytes + len(word{})]byte

// putWords puts a word for each of ends into room, which is at an offset of the text. It stops at a long word, and returns how many it has put.
// It is kept apart so that its few variables stay in registers.
//
//go:noinline
func putWords(room *wordRoom, offset uint32, ends []uint32, low, high []byte, vocabulary []word) int {
	low, high = low[:len(ends)], high[:len(ends)]
	at := 0
	for i := range ends {
		index := uint(low[i]) | uint(high[i])<<8
		require(index < uint(len(vocabulary)))
		w := &vocabulary[index]
		length := int(w[maxWordBytes])
		if length > maxWordBytes {
			return i
		}
		at &= wordRoomBytes - 1
		*(*word)(room[at : at+len(w) : at+len(w)]) = *w
		at += length
		ends[i] = offset + uint32(at)
	}
	return len(ends)
}

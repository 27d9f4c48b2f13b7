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

// worded is a source of strings that are made of words.
type worded struct {
	margins
	vocabulary      []word
	long            [][]byte // see [worded.escape]
	counts, indexes *integers
	textBytes       int // of the block
	room            *wordRoom
}

func (r *reader) words(n int, m margins) (_ *worded, alphabet []byte) {
	size := r.count(maxWords)
	r.spend(size * len(word{}))
	s := &worded{margins: m, vocabulary: r.wordArena.take(size), textBytes: r.textBytes, room: &r.wordRoom}
	vocabulary, alphabet := r.literal(size, noMargins)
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

// print puts all of a batch's words in a row, and then copies out each string. A loop for each string would end where no processor can predict.
func (s *worded) print(out *cells, n int) {
	counts, room := s.counts.next(n), s.room
	total := sum(counts, len(s.indexes.planes[0]))
	room.text, room.ends = slices.Grow(room.text[:0], slack), slices.Grow(room.ends[:0], total+1)
	ends := room.ends[:total+1]
	ends[0] = 0
	for done := 0; done < total; done += gatheredWords {
		words := room.gathered[:min(total-done, gatheredWords)]
		if low, high := s.indexes.nextPlanes(len(words)); low != nil {
			gatherByPlanes(words, s.vocabulary, low, high)
		} else {
			gather(words, s.vocabulary, s.indexes.next(len(words)))
		}
		room.text = s.appendWords(room.text, words, ends[done+1:])
	}
	data, at, start := out.prepare(n, int(ends[total])+n*s.len()), 0, uint32(0)
	for i, count := range counts {
		ends = ends[count:]
		end := put(data, put(data, at, s.left), room.text[start:ends[0]])
		data[end] = '"' // which counts if there is a right margin
		end += len(s.right)
		out.spans[i], at, start = span{uint32(at), uint32(end)}, end, ends[0]
	}
}

// appendWords notes where each word ends, and leaves room for slack more bytes.
func (s *worded) appendWords(text []byte, words []word, ends []uint32) []byte {
	for {
		text = slices.Grow(text, len(words)*maxWordBytes+slack)
		end, done := putWords(text, uint32(len(text)), words, ends)
		if text = text[:end]; done == len(words) {
			return text
		}
		text = append(text, s.long[binary.LittleEndian.Uint16(words[done][:])]...)
		require(len(text) <= s.textBytes)
		ends[done], words, ends = uint32(len(text)), words[done+1:], ends[done+1:]
	}
}

// wordRoom is where a batch's words are put together.
type wordRoom struct {
	gathered [gatheredWords]word
	text     []byte
	ends     []uint32 // 0, and then where each word ends in text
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
func gatherByPlanes(words, vocabulary []word, low, high []byte) {
	low, high = low[:len(words)], high[:len(words)]
	for i := range words {
		index := int(low[i]) | int(high[i])<<8
		require(index < len(vocabulary))
		words[i] = vocabulary[index]
	}
}

// putWords stops at a long word.
//
//go:noinline
func putWords(out []byte, at uint32, words []word, ends []uint32) (end uint32, done int) {
	ends = ends[:len(words)]
	for i := range words {
		w := &words[i]
		length := uint32(w[maxWordBytes])
		if length > maxWordBytes {
			return at, i
		}
		*(*word)(out[at : int(at)+len(w)]) = *w
		at += length
		ends[i] = at
	}
	return at, len(words)
}

package columns

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// texts is a run of strings.
type texts struct {
	data []byte
	ends []int64
}

// textPadding is the room after a run of strings, for loads that read a little past its end. So any byte is a place in a string.
const textPadding = 256

// newTexts returns room for count strings, of the given bytes in all. It lasts until the next column.
func (p *packer) newTexts(count, bytes int) texts {
	return texts{p.textScratch.take(bytes + textPadding)[:0], p.scratch.take(count)[:0]}
}

func (t *texts) add(text []byte) {
	if at := len(t.data); len(text) <= len(word{}) && cap(text) >= len(word{}) { // which spares a call
		*(*word)(t.data[at : at+len(word{})]) = word(text[:len(word{})])
		t.data = t.data[:at+len(text)]
	} else {
		t.data = append(t.data, text...)
	}
	t.ends = append(t.ends, int64(len(t.data)))
}

func (t *texts) len() int { return len(t.ends) }

func (t *texts) start(i int) int64 {
	if i == 0 {
		return 0
	}
	return t.ends[i-1]
}

func (t *texts) at(i int) []byte { return t.data[t.start(i):t.ends[i]] }

// padded returns the bytes, and textPadding more of any value.
func (t *texts) padded() []byte { return t.data[:len(t.data)+textPadding] }

// appendStrings writes a column's strings. emptyBatches says that a decoder may ask for none of them at a time.
func (p *packer) appendStrings(dst []byte, t texts, emptyBatches bool) []byte {
	if t.len() == 0 {
		return dst
	}
	start := len(dst)
	if distinct, indexes, ok := p.dictionaryOf(t); ok {
		dst = p.appendDistinct(appendCount(append(dst, dictionaryStrings), distinct.len()), distinct)
		// With so few distinct strings nothing else is likely to be shorter, and nothing is as quick to read.
		dst = p.appendIntegers(dst, indexes)
		if distinct.len() <= t.len()/8 || len(distinct.data) > maxWordBytes*distinct.len() && distinct.len() <= t.len()/4 {
			return dst
		}
	}
	second := len(dst)
	dst = p.appendDistinct(dst, t)
	if emptyBatches && dst[second] == patternStrings {
		dst = p.asDictionary(dst, second, t.len())
	}
	return keepShorter(dst, start, second)
}

// asDictionary turns the count strings at dst[start:] into a dictionary whose entries are each used once, in order, which adds a few bytes.
// Clients of release 4dc95b4 panic when they print an empty batch of a pattern, but they print a dictionary's strings all at once.
func (p *packer) asDictionary(dst []byte, start, count int) []byte {
	indexes := p.scratch.take(count)
	for i := range indexes {
		indexes[i] = int64(i)
	}
	return p.appendIntegers(slices.Insert(dst, start, appendCount([]byte{dictionaryStrings}, count)...), indexes)
}

// dictionaryOf returns the distinct strings, and each string's index among them, unless over half are distinct.
func (p *packer) dictionaryOf(t texts) (distinct texts, indexes []int64, ok bool) {
	data := t.padded()
	fill := func(keys []key, from int) {
		start := t.start(from)
		for i, end := range t.ends[from:][:len(keys)] {
			if end-start <= maxWordBytes {
				keys[i] = keyOfWord((*word)(data[start:]), int(end-start))
			} else {
				hash := xxh3.Hash128(data[start:end])
				keys[i] = key{hash.Lo, hash.Hi | 1<<63} // which no word's length has
				p.worked(int(end-start) / 64)
			}
			start = end
		}
	}
	if !p.numberValues(t.len(), 2, fill) {
		return texts{}, nil, false
	}
	n := &p.numbering
	distinct = p.newTexts(len(n.distinct), len(t.data))
	for i, index := range n.indexes {
		if int(index) == distinct.len() {
			distinct.add(t.at(i))
		} else if n.distinct[index].high >= 1<<63 && !bytes.Equal(t.at(i), distinct.at(int(index))) {
			return texts{}, nil, false // two strings have one hash
		}
	}
	distinct, places := p.sortNumbered(distinct)
	return distinct, p.placesOf(n.indexes, places), true
}

// appendDistinct writes strings that seldom repeat as a whole.
func (p *packer) appendDistinct(dst []byte, t texts) []byte {
	start := len(dst)
	dst = p.appendPattern(dst, t)
	if len(dst) > start {
		return dst
	}
	dst = p.appendWords(dst, t)
	second := len(dst)
	if second > start && p.wordsSuffice(second-start, t) {
		return dst
	}
	return keepShorter(p.appendLiterally(dst, t, tried), start, second)
}

// wordsSuffice reports whether the encoding as words, which took size bytes, is so likely to be shortest that zstd need not be tried. That would take three times as long.
//
// zstd refers back to whole phrases, so what it takes follows the number of new pairs of words, however uneven the text.
// It seldom spends less than leastPairBits on each, or less in the whole text than at its start.
func (p *packer) wordsSuffice(size int, t texts) bool {
	const leastPairBits, sampledStrings = 27, 256
	data, first := t.data, texts{t.data, t.ends[:min(t.len(), sampledStrings)]}
	if _, shared := p.sharedPrefixes(first); len(data) <= 2*planeSample || 2*int64(shared) > t.start(first.len()) {
		return false
	}
	pairs := p.newPairs(p.numbering.indexes)
	if 8*size < leastPairBits*pairs {
		return true
	}
	return len(data) > 3*zstdStep && 16*size*p.newPairs(p.firstWords(zstdStep)) < 15*len(p.compress(data[:zstdStep]))*pairs
}

// sharedPrefixes returns how many bytes each string has of the one before, and their sum.
func (p *packer) sharedPrefixes(t texts) ([]int64, int) {
	shared, total, data := p.scratch.take(t.len()), 0, t.padded()
	var before, start int64
	for i, end := range t.ends {
		n := sharedLen(data[before:], data[start:], int(min(start-before, end-start)))
		shared[i], total, before, start = int64(n), total+n, start, end
		p.worked(1 + n/32)
	}
	return shared, total
}

// appendLiterally appends the strings' own bytes. It leaves out the prefix that each shares with the one before, if that saves much, as it does for keys.
func (p *packer) appendLiterally(dst []byte, t texts, zstd zstdUse) []byte {
	shared, total := p.sharedPrefixes(t)
	if total <= len(t.data)/4 {
		return p.appendPlain(append(dst, plainStrings), t, zstd)
	}
	return p.appendPrefixed(dst, t, shared, total, zstd)
}

// appendPrefixed takes what [packer.sharedPrefixes] has returned.
func (p *packer) appendPrefixed(dst []byte, t texts, shared []int64, total int, zstd zstdUse) []byte {
	rests := p.newTexts(t.len(), len(t.data)-total)
	for i, n := range shared {
		rests.add(t.at(i)[n:])
		p.worked(1)
	}
	return p.appendPlain(appendCount(p.appendIntegers(append(dst, prefixedStrings), shared), total), rests, zstd)
}

// sharedLen returns how many of their first bytes, up to most, a and b have in common. Both must have eight bytes of padding beyond most.
func sharedLen(a, b []byte, most int) int {
	for n := 0; n < most; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return min(n+bits.TrailingZeros64(differ)/8, most)
		}
	}
	return most
}

func (p *packer) appendPlain(dst []byte, t texts, zstd zstdUse) []byte {
	lengths := p.scratch.take(t.len())
	var start int64
	for i, end := range t.ends {
		lengths[i], start = end-start, end
	}
	return p.appendBytes(appendCount(p.appendIntegers(dst, lengths), len(t.data)), t.data, zstd)
}

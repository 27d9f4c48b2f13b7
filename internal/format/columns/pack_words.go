package columns

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// isLetter holds for the bytes of ASCII's letters and digits, and for all bytes of other scripts.
var isLetter = func() (table [256]bool) {
	for b := range table {
		table[b] = b >= 0x80 || '0' <= b && b <= '9' || 'a' <= b|0x20 && b|0x20 <= 'z'
	}
	return table
}()

// wordLen returns the length of the first word, which includes the spaces and punctuation after it.
func wordLen(text []byte) (n int) {
	text = text[:min(len(text), maxWordBytes)]
	for n < len(text) && isLetter[text[n]] {
		n++
	}
	for n < len(text) && !isLetter[text[n]] {
		n++
	}
	return n
}

// appendWords appends nothing if the strings have too many distinct words.
func (p *packer) appendWords(dst []byte, t texts) []byte {
	table, counts := &p.words, p.scratch.take(t.len())
	clear(counts)
	table.reset()
	for i := range counts {
		for text := t.at(i); len(text) > 0; counts[i]++ {
			n := wordLen(text)
			if table.add(text[:n], p.worked); table.distinct.len() > maxWords {
				return dst
			}
			text = text[n:]
		}
	}
	if len(table.indexes) <= wordUses*table.distinct.len() {
		return dst
	}
	dst = p.appendLiterally(appendCount(append(dst, wordStrings), table.distinct.len()), table.sorted(p.worked))
	return p.appendIntegers(appendCount(p.appendIntegers(dst, counts), len(table.indexes)), table.indexes)
}

// wordTable numbers the distinct strings that it is given. Go's map takes three times as long.
type wordTable struct {
	distinct texts
	uses     []int   // of each distinct string
	indexes  []int64 // of each string that was given
	slots    []int32 // an index into distinct plus one, or zero; found by hash, and at most a quarter full
	order    []ranked
	unpaced  int
}

type ranked struct {
	rank  uint64 // how rare it is, and then its first seven bytes
	index int
}

func (w *wordTable) reset() {
	w.distinct, w.uses, w.indexes = texts{w.distinct.data[:0], w.distinct.ends[:0]}, w.uses[:0], w.indexes[:0]
	w.resize(256)
}

func (w *wordTable) resize(slots int) {
	w.slots = slices.Grow(w.slots[:0], slots)[:slots]
	clear(w.slots)
	for i := range w.distinct.len() {
		*w.slotOf(w.distinct.at(i)) = int32(i + 1)
	}
}

// slotOf returns the slot that a string has, or else the empty one that it should take.
func (w *wordTable) slotOf(text []byte) *int32 {
	for at := xxh3.Hash(text); ; at++ {
		if slot := &w.slots[at&uint64(len(w.slots)-1)]; *slot == 0 || bytes.Equal(w.distinct.at(int(*slot-1)), text) {
			return slot
		}
	}
}

func (w *wordTable) add(text []byte, worked func(int)) {
	slot := w.slotOf(text)
	if *slot == 0 {
		w.distinct.add(text)
		w.uses, *slot = append(w.uses, 0), int32(w.distinct.len())
	}
	w.uses[*slot-1]++
	if w.indexes = append(w.indexes, int64(*slot-1)); 4*w.distinct.len() > len(w.slots) {
		w.resize(4 * len(w.slots))
	}
	if w.unpaced += len(text) + 1; w.unpaced >= stepBytes {
		worked(w.unpaced / 2)
		w.unpaced = 0
	}
}

// sorted returns the distinct strings in a new order, and renumbers the indexes to suit. Common strings come first,
// so that the high bytes of indexes compress. Those that are about as common are in alphabetical order, so that they share prefixes.
func (w *wordTable) sorted(worked func(int)) texts {
	w.order = slices.Grow(w.order[:0], w.distinct.len())[:w.distinct.len()]
	order := w.order
	for i := range order {
		var rank [8]byte
		rank[0] = byte(bits.LeadingZeros(uint(w.uses[i])) / 2)
		copy(rank[1:], w.distinct.at(i))
		order[i] = ranked{binary.BigEndian.Uint64(rank[:]), i}
	}
	slices.SortFunc(order, func(a, b ranked) int {
		if a.rank != b.rank {
			return cmp.Compare(a.rank, b.rank)
		}
		return bytes.Compare(w.distinct.at(a.index), w.distinct.at(b.index))
	})
	worked(16 * len(order))
	sorted, places := texts{make([]byte, 0, len(w.distinct.data)), make([]int64, 0, len(order))}, make([]int64, len(order))
	for place, e := range order {
		sorted.add(w.distinct.at(e.index))
		places[e.index] = int64(place)
	}
	for i, index := range w.indexes {
		w.indexes[i] = places[index]
	}
	return sorted
}

package columns

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// key stands for an integer or a string, in a form that two registers hold.
type key struct{ low, high uint64 }

// keyBatch is how many keys are made before they are numbered. Both loops then seldom wait for a branch.
const keyBatch = 1024

// keyMasks[n] has ones in the first n bytes of a key.
var keyMasks = func() (masks [maxWordBytes + 1]key) {
	for n := range masks {
		masks[n] = key{1<<(8*n) - 1, 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

// keyOfWord returns the first n bytes, which are maxWordBytes at most, laid out as a [word].
func keyOfWord(text *word, n int) key {
	mask := &keyMasks[n&maxWordBytes]
	return key{binary.LittleEndian.Uint64(text[:]) & mask.low, binary.LittleEndian.Uint64(text[8:])&mask.high | uint64(n)<<56}
}

// These are mixed into a key's halves, which are then multiplied. No word has either, so neither factor is zero.
const lowSeed, highSeed = 0xff51afd7ed558ccd, 0xc4ceb9fe1a85ec53

func (k key) hash() uint64 {
	high, low := bits.Mul64(k.low^lowSeed, k.high^highSeed)
	return (high ^ low) * goldenRatio >> 32
}

// numbering numbers distinct keys in the order of their first use. Go's map takes five times as long.
type numbering struct {
	distinct []key
	indexes  []uint32 // into distinct, of each key that was added
	slots    []uint32 // an index into distinct plus one, or zero; found by hash, and at most a quarter full
	batch    [keyBatch]key
	bounds   wordBounds // of a batch of words
}

// reset empties the table, and sizes it for about the expected number of distinct keys.
func (n *numbering) reset(expected int) {
	n.distinct, n.indexes = n.distinct[:0], n.indexes[:0]
	n.resize(expected)
}

func (n *numbering) resize(keys int) {
	size := 4 << bits.Len(uint(keys))
	n.slots = slices.Grow(n.slots[:0], size)[:size]
	clear(n.slots)
	for i, k := range n.distinct {
		*slotOf(n.slots, n.distinct, k) = uint32(i + 1)
	}
}

// slotOf returns the slot that a key has, or else the empty one that it should take.
func slotOf(slots []uint32, distinct []key, k key) *uint32 {
	for at := k.hash(); ; at++ {
		if slot := &slots[at&uint64(len(slots)-1)]; *slot == 0 || distinct[*slot-1] == k {
			return slot
		}
	}
}

// goldenRatio is a multiplier that spreads a number's bits over the high bits of the product.
const goldenRatio = 0x9e3779b97f4a7c15

func (n *numbering) add(keys []key) {
	if most := len(n.distinct) + len(keys); 4*most > len(n.slots) {
		n.resize(2 * most)
	}
	at := len(n.indexes)
	n.indexes = slices.Grow(n.indexes, len(keys))[:at+len(keys)]
	count := len(n.distinct)
	distinct, indexes := slices.Grow(n.distinct, len(keys))[:count+len(keys)], n.indexes[at:]
	var missed [keyBatch]uint16
	for _, i := range missed[:findKnown(n.slots, distinct, keys, indexes, &missed)] {
		slot := slotOf(n.slots, distinct, keys[i])
		if *slot == 0 {
			distinct[count] = keys[i]
			count++
			*slot = uint32(count)
		}
		indexes[i] = *slot - 1
	}
	n.distinct = distinct[:count]
}

// findKnown numbers the keys that are in the first slots that they could have, lists the others, and returns how many those are.
// It does not branch, so the processor waits for many slots at once.
func findKnown(slots []uint32, distinct, keys []key, indexes []uint32, missed *[keyBatch]uint16) (count uint64) {
	indexes = indexes[:len(keys)]
	for i, k := range keys {
		index := int64(slots[k.hash()&uint64(len(slots)-1)]) - 1
		found := &distinct[index&^(index>>63)]
		differ := (found.low ^ k.low) | (found.high ^ k.high) | uint64(index>>63)
		indexes[i], missed[count%keyBatch] = uint32(index), uint16(i)
		count += (differ | -differ) >> 63
	}
	return count
}

// numberValues numbers a column's values, whose keys fill makes a batch at a time.
// It gives up if more than one in share are distinct, or if hardly any of the first ones repeat.
func (p *packer) numberValues(count, share int, fill func(keys []key, from int)) bool {
	n, trial := &p.numbering, max(count/16, 512)
	n.reset(min(count, keyBatch))
	for from := 0; from < count; {
		keys := n.batch[:min(keyBatch, count-from)]
		if from < trial {
			keys = keys[:min(len(keys), trial-from)]
		}
		fill(keys, from)
		n.add(keys)
		p.worked(2 * len(keys))
		from += len(keys)
		if len(n.distinct) > count/share || from == trial && len(n.distinct) > trial-trial/128 {
			return false
		}
	}
	return true
}

// sortNumbered returns the strings that have been numbered in a new order, and the place of each in that. Common strings come
// first, so that the high bytes of indexes compress. Those that are about as common are in alphabetical order, so that they share prefixes.
func (p *packer) sortNumbered(distinct texts) (sorted texts, places []int64) {
	indexes, uses := p.numbering.indexes, p.scratch.take(distinct.len())
	clear(uses)
	for step := range steps(p, indexes, 8) {
		for _, index := range step {
			uses[index]++
		}
	}
	// The strings' ranks by use are set aside, and then filled in alphabetical order.
	var next [65]int64
	rank := func(index int64) int { return bits.LeadingZeros64(uint64(uses[index])) / 2 }
	for i := range uses {
		next[rank(int64(i))+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	places, order := p.scratch.take(len(uses)), p.scratch.take(len(uses))
	for _, index := range p.alphabetical(distinct) {
		r := rank(index)
		places[index], order[next[r]] = next[r], index
		next[r]++
	}
	sorted = p.newTexts(len(order), len(distinct.data))
	for step := range steps(p, order, 1) {
		for _, index := range step {
			sorted.add(distinct.at(int(index)))
		}
	}
	return sorted, places
}

// placesOf returns the place of each index.
func (p *packer) placesOf(indexes []uint32, places []int64) []int64 {
	placed := p.scratch.take(len(indexes))[:0]
	for step := range steps(p, indexes, 8) {
		for _, index := range step {
			placed = append(placed, places[index])
		}
	}
	return placed
}

// alphabetical returns the indexes of distinct strings in their order. A radix sort by
// their first bytes leaves little to compare, and takes a fifth of the time of comparing them all.
func (p *packer) alphabetical(t texts) []int64 {
	indexBits := 8 * ((bits.Len(uint(t.len())) + 7) / 8)
	indexMask := int64(1)<<indexBits - 1
	entries, data := p.scratch.take(t.len()), t.padded()
	for i, start := 0, int64(0); i < len(entries); i, start = i+1, t.ends[i] {
		first := binary.LittleEndian.Uint64(data[start:]) & keyMasks[min(t.ends[i]-start, 8)].low
		entries[i] = int64(bits.ReverseBytes64(first))&^indexMask | int64(i)
	}
	entries = p.radixSort(entries, indexBits)
	compare := func(a, b int64) int {
		p.worked(3)
		return bytes.Compare(t.at(int(a&indexMask)), t.at(int(b&indexMask)))
	}
	for start, end := 0, 1; start < len(entries); start, end = end, end+1 {
		for end < len(entries) && entries[end]&^indexMask == entries[start]&^indexMask {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(entries[start:end], compare)
		}
	}
	for i := range entries {
		entries[i] &= indexMask
	}
	return entries
}

// radixSort returns entries in the order of their bits as unsigned numbers, ignoring the lowest ignoredBits. It overwrites them.
func (p *packer) radixSort(entries []int64, ignoredBits int) []int64 {
	var counts [8][256]int32
	for _, v := range entries {
		counts[0][byte(v)]++
		counts[1][byte(v>>8)]++
		counts[2][byte(v>>16)]++
		counts[3][byte(v>>24)]++
		counts[4][byte(v>>32)]++
		counts[5][byte(v>>40)]++
		counts[6][byte(v>>48)]++
		counts[7][byte(v>>56)]++
	}
	spare := p.scratch.take(len(entries))
	for shift := ignoredBits; shift < 64; shift += 8 {
		if !slices.Contains(counts[shift/8][:], int32(len(entries))) { // or all have the same byte there
			sortByByte(spare, entries, shift, &counts[shift/8])
			entries, spare = spare, entries
		}
		p.worked(len(entries) / 2)
	}
	return entries
}

// sortByByte is one stable pass of a radix sort. It is given how many have each byte, and overwrites that.
//
//go:noinline
func sortByByte(to, from []int64, shift int, next *[256]int32) {
	var at int32
	for b, count := range next {
		next[b], at = at, at+count
	}
	for _, v := range from {
		place := &next[byte(v>>(shift&63))]
		at := *place
		*place, to[at] = at+1, v
	}
}

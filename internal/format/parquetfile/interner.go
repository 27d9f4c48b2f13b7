package parquetfile

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// interner is the dictionary of a part's column. Unlike [dictionary] it takes values of any type, a page at a time,
// and is only as large as it has to be, since every column has one at once.
type interner struct {
	plain []byte   // the distinct values, in the plain encoding
	ends  []int32  // where each ends in plain, after a 0
	keys  []key    // of each
	slots []uint16 // an index plus one, or zero; at most a quarter are taken
	seen  int      // values
}

// key is a plain value of up to keyBytes, with zeros after it, or else a longer string's length and hash.
type key struct{ low, high uint64 }

const keyBytes, leastSlots = 16, 256

// keyOf returns the key of a value, which must have keyBytes of capacity. For a short one it does not branch on the length.
func keyOf(value []byte) key {
	if len(value) > keyBytes {
		return key{uint64(len(value)), xxh3.Hash(value)}
	}
	words, bits := value[:keyBytes], 8*uint(len(value))
	return key{binary.LittleEndian.Uint64(words) & (1<<bits - 1), binary.LittleEndian.Uint64(words[8:]) & (^uint64(0) >> (128 - bits))}
}

func (d *interner) reset() {
	d.plain, d.ends, d.keys, d.seen = d.plain[:0], append(d.ends[:0], 0), d.keys[:0], 0
	d.rehash(leastSlots)
}

func (d *interner) len() int { return len(d.keys) }

func (d *interner) firstSlot(k key) int {
	const mix = 0x9e3779b97f4a7c15
	hash := k.high*mix + k.low
	return int((hash^hash>>32)*mix>>40) & (len(d.slots) - 1)
}

func (d *interner) rehash(slots int) {
	d.slots = append(d.slots[:0], make([]uint16, slots)...)
	for i, k := range d.keys {
		at := d.firstSlot(k)
		for d.slots[at] != 0 {
			at = (at + 1) & (slots - 1)
		}
		d.slots[at] = uint16(i + 1)
	}
}

// appendIndexes numbers a page's plain values, which have some width, or else are strings. plain must have keyBytes of spare capacity.
// If they do not repeat enough, it reports false and leaves them out, and then takes no more pages.
func (d *interner) appendIndexes(indexes []int32, plain []byte, width int) (_ []int32, ok bool) {
	before := d.len()
	for ok = true; ok && len(plain) > 0; {
		value := plain[:width]
		if width == 0 {
			value = plain[:lengthBytes+binary.LittleEndian.Uint32(plain)]
		}
		k := keyOf(value)
		at := d.firstSlot(k)
		number := d.slots[at]
		for number != 0 && (d.keys[number-1] != k || len(value) > keyBytes && string(d.plain[d.ends[number-1]:d.ends[number]]) != string(value)) {
			at = (at + 1) & (len(d.slots) - 1)
			number = d.slots[at]
		}
		if number == 0 {
			number = d.insert(at, k, value)
			ok = d.len() <= min(freeEntries+(d.seen+len(indexes))/valuesPerEntry, maxEntries) && len(d.plain) <= maxDictionaryBytes
		}
		indexes, plain = append(indexes, int32(number)-1), plain[len(value):]
	}
	// A page may have too few strings for the other limits to show that they are unique.
	d.seen += len(indexes)
	if !ok || 8*d.len() >= 7*d.seen {
		d.plain, d.ends, d.keys = d.plain[:d.ends[before]], d.ends[:before+1], d.keys[:before]
		return indexes, false
	}
	return indexes, true
}

func (d *interner) insert(slot int, k key, value []byte) (number uint16) {
	d.plain = append(d.plain, value...)
	d.ends, d.keys = append(d.ends, int32(len(d.plain))), append(d.keys, k)
	d.slots[slot] = uint16(d.len())
	if 4*d.len() > len(d.slots) {
		d.rehash(2 * len(d.slots))
	}
	return uint16(d.len())
}

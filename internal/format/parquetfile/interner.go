package parquetfile

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// interner is the dictionary of a part's column. Unlike [dictionary] it takes values of any type, a page at a time,
// and is only as large as it has to be, since every column has one at once.
type interner struct {
	plain  []byte   // the distinct values, in the plain encoding
	ends   []int32  // where each ends in plain, after a 0
	hashes []uint64 // of each; that of a value of up to eight bytes stands for it
	slots  []uint16 // an index plus one, or zero; at most a quarter are taken
	seen   int      // values
}

const leastSlots = 64

func (d *interner) reset() {
	d.plain, d.ends, d.hashes, d.seen = d.plain[:0], append(d.ends[:0], 0), d.hashes[:0], 0
	d.rehash(leastSlots)
}

func (d *interner) len() int { return len(d.hashes) }

func (d *interner) firstSlot(hash uint64) int { return int(hash>>40) & (len(d.slots) - 1) }

func (d *interner) rehash(slots int) {
	d.slots = append(d.slots[:0], make([]uint16, slots)...)
	for i, hash := range d.hashes {
		at := d.firstSlot(hash)
		for d.slots[at] != 0 {
			at = (at + 1) & (slots - 1)
		}
		d.slots[at] = uint16(i + 1)
	}
}

// appendIndexes numbers a page's plain values, which have some width, or else are strings.
// If they do not repeat enough, it reports false and leaves them out, and then takes no more pages.
func (d *interner) appendIndexes(indexes []int32, plain []byte, width int) (_ []int32, ok bool) {
	const mix = 0x9e3779b97f4a7c15 // it is odd, so no two words get the same hash
	before := d.len()
	for ok = true; ok && len(plain) > 0; {
		length, hash := width, uint64(0)
		switch width {
		case 4:
			hash = uint64(binary.LittleEndian.Uint32(plain)) * mix
		case 8:
			word := binary.LittleEndian.Uint64(plain)
			hash = (word ^ word>>32) * mix
		case 0:
			length = lengthBytes + int(binary.LittleEndian.Uint32(plain))
			fallthrough
		default:
			hash = xxh3.Hash(plain[:length])
		}
		at := d.firstSlot(hash)
		number := d.slots[at]
		for number != 0 && (d.hashes[number-1] != hash || width%fixedBytes == 0 && string(d.plain[d.ends[number-1]:d.ends[number]]) != string(plain[:length])) {
			at = (at + 1) & (len(d.slots) - 1)
			number = d.slots[at]
		}
		if number == 0 {
			number = d.insert(at, hash, plain[:length])
			ok = d.len() <= min(freeEntries+(d.seen+len(indexes))/valuesPerEntry, maxEntries) && len(d.plain) <= maxDictionaryBytes
		}
		indexes, plain = append(indexes, int32(number)-1), plain[length:]
	}
	// A page may have too few strings for the other limits to show that they are unique.
	if d.seen += len(indexes); !ok || 8*d.len() >= 7*d.seen {
		d.plain, d.ends, d.hashes = d.plain[:d.ends[before]], d.ends[:before+1], d.hashes[:before]
		return indexes, false
	}
	return indexes, true
}

func (d *interner) insert(slot int, hash uint64, value []byte) (number uint16) {
	d.plain = append(d.plain, value...)
	d.ends, d.hashes = append(d.ends, int32(len(d.plain))), append(d.hashes, hash)
	if d.slots[slot] = uint16(d.len()); 4*d.len() > len(d.slots) {
		d.rehash(2 * len(d.slots))
	}
	return uint16(d.len())
}

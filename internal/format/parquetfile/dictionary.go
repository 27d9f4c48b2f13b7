package parquetfile

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A dictionary is given up once it has more than freeEntries and one for every valuesPerEntry so far, so a column of
// unique strings costs only a few thousand lookups. It is also given up at maxEntries or maxDictionaryBytes.
const (
	freeEntries, valuesPerEntry = 4096, 4
	maxEntries                  = 1 << 15
	maxDictionaryBytes          = 1 << 20
)

// dictionary numbers the distinct strings of a column chunk. Go's map takes twice as long.
type dictionary struct {
	plain   []byte                 // the distinct strings, in the plain encoding
	ends    []int32                // where each ends in plain, after a 0
	indexes []int32                // of each value
	slots   [2 * maxEntries]uint16 // an index plus one, or zero; found by hash
}

func (d *dictionary) len() int { return len(d.ends) - 1 }

// build reports whether strings, in the plain encoding, repeat enough for a dictionary.
func (d *dictionary) build(plain []byte) bool {
	clear(d.slots[:])
	d.plain, d.ends, d.indexes = d.plain[:0], append(d.ends[:0], 0), d.indexes[:0]
	for value := range plainStrings(plain) {
		slot := d.slotOf(value)
		if *slot == 0 {
			if d.len() >= min(freeEntries+len(d.indexes)/valuesPerEntry, maxEntries) || len(d.plain)+len(value) > maxDictionaryBytes {
				return false
			}
			d.plain = append(binary.LittleEndian.AppendUint32(d.plain, uint32(len(value))), value...)
			d.ends = append(d.ends, int32(len(d.plain)))
			*slot = uint16(d.len())
		}
		d.indexes = append(d.indexes, int32(*slot)-1)
	}
	return 0 < d.len() && d.len() <= len(d.indexes)/2
}

// slotOf returns the slot that a string has, or else the empty one that it should take.
func (d *dictionary) slotOf(value []byte) *uint16 {
	for at := xxh3.Hash(value); ; at++ {
		if slot := &d.slots[at%uint64(len(d.slots))]; *slot == 0 || bytes.Equal(d.plain[d.ends[*slot-1]+lengthBytes:d.ends[*slot]], value) {
			return slot
		}
	}
}

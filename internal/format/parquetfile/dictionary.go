package parquetfile

import "encoding/binary"

// A dictionary is given up once it has more than freeEntries and one for every valuesPerEntry so far, or more than maxDictionaryBytes.
// So a column of unique strings costs only a few thousand lookups.
const (
	freeEntries, valuesPerEntry = 4096, 4
	maxDictionaryBytes          = 1 << 20
)

// dictionary numbers the distinct strings of a column chunk.
type dictionary struct {
	plain   []byte  // the distinct strings, in the plain encoding
	indexes []int32 // of each value
	places  map[string]int32
}

func (d *dictionary) len() int { return len(d.places) }

// build reports whether strings, in the plain encoding, repeat enough for a dictionary.
func (d *dictionary) build(plain []byte) bool {
	if d.places == nil {
		d.places = map[string]int32{}
	}
	clear(d.places)
	d.plain, d.indexes = d.plain[:0], d.indexes[:0]
	for value := range plainStrings(plain) {
		index, known := d.places[string(value)]
		if !known {
			if d.len() > freeEntries+len(d.indexes)/valuesPerEntry || len(d.plain)+len(value) > maxDictionaryBytes {
				return false
			}
			index = int32(d.len())
			d.places[string(value)] = index
			d.plain = append(binary.LittleEndian.AppendUint32(d.plain, uint32(len(value))), value...)
		}
		d.indexes = append(d.indexes, index)
	}
	return 0 < d.len() && d.len() <= len(d.indexes)/2
}

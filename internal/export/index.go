package export

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/patch"
)

// An index lists a rendering's rows. With it a replica can find what has changed since, place each edit
// and total the result, without the rendering itself, which is eight times as long and lies on another node.
// It has an entry for each row, in order:
//
//	key length | key | length of the text | checksum's low 32 bits (4) | its high bits | length of the block
//
// The other numbers are varints. Keys leave out what the whole piece has in common. The block's length, as
// frames, is zero except on its last row. The index is patched along with the rendering, so it is a stack too.

// maxIndexBytes is more than the index of any piece, with its patches.
const maxIndexBytes = 32 << 20

var errBadIndex = errors.New("a piece's index is damaged")

// indexRow is a decoded entry.
type indexRow struct {
	key      []byte
	size     base.Size
	blockLen int64
	entryLen int64
}

// appendEntry adds a row that does not end a block.
func appendEntry(index, key []byte, size base.Size) []byte {
	index = append(binary.AppendUvarint(index, uint64(len(key))), key...)
	index = binary.AppendUvarint(index, uint64(size.Bytes))
	index = binary.LittleEndian.AppendUint32(index, uint32(size.Checksum))
	return append(binary.AppendUvarint(index, size.Checksum>>32), 0)
}

// markBlockEnd says that the last row ends a block after all.
func markBlockEnd(index []byte, blockLen int) []byte {
	return binary.AppendUvarint(index[:len(index)-1], uint64(blockLen))
}

// decodedIndex is memory for decoding indexes in.
type decodedIndex struct {
	entries []byte
	rows    []indexRow
}

var spareDecodedIndexes = sync.Pool{New: func() any { return new(decodedIndex) }}

// decode returns the rows of an index that has been on a disk and a network. They are valid until the next call.
func (d *decodedIndex) decode(stack []byte, shape patch.Shape) (_ []indexRow, err error) {
	if crc32.Checksum(stack, castagnoli) != shape.Sum {
		return nil, errBadIndex
	}
	if d.entries, err = patch.Resolve(d.entries[:0], stack, shape.Base); err != nil {
		return nil, err
	}
	d.rows = d.rows[:0]
	for rest := d.entries; len(rest) > 0; {
		row, ok := decodeEntry(rest)
		if !ok {
			return nil, errBadIndex
		}
		d.rows, rest = append(d.rows, row), rest[row.entryLen:]
	}
	return d.rows, nil
}

func decodeEntry(b []byte) (row indexRow, ok bool) {
	keyLen, rest := cutVarint(b)
	if keyLen >= uint64(len(rest)) {
		return row, false
	}
	row.key = rest[:keyLen]
	textLen, rest := cutVarint(rest[keyLen:])
	if len(rest) < 4 {
		return row, false
	}
	low := binary.LittleEndian.Uint32(rest)
	high, rest := cutVarint(rest[4:])
	blockLen, rest := cutVarint(rest)
	row.size = base.Size{Bytes: int64(textLen), Checksum: high<<32 | uint64(low)}
	row.blockLen, row.entryLen = int64(blockLen), int64(len(b)-len(rest))
	return row, rest != nil
}

// cutVarint returns a nil rest if b does not begin with a varint.
func cutVarint(b []byte) (n uint64, rest []byte) {
	n, width := binary.Uvarint(b)
	if width <= 0 {
		return 0, nil
	}
	return n, b[width:]
}

// commonPrefix returns what all the keys of a span begin with.
func commonPrefix(span base.Span) base.Key {
	n := 0
	for n < min(len(span.Start), len(span.End)) && span.Start[n] == span.End[n] {
		n++
	}
	return span.Start[:n]
}

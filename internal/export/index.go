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
	for b := d.entries; len(b) > 0; {
		keyLen, keyAt := varint(b, 0)
		if keyLen > uint64(len(b)) {
			return nil, errBadIndex
		}
		textLen, lowAt := varint(b, keyAt+int(keyLen))
		high, at := varint(b, lowAt+4)
		blockLen, end := varint(b, at)
		if end > len(b) {
			return nil, errBadIndex
		}
		d.rows = append(d.rows, indexRow{})
		row := &d.rows[len(d.rows)-1]
		row.key, row.blockLen, row.entryLen = b[keyAt:][:keyLen], int64(blockLen), int64(end)
		row.size = base.Size{Bytes: int64(textLen), Checksum: high<<32 | uint64(binary.LittleEndian.Uint32(b[lowAt:]))}
		b = b[end:]
	}
	return d.rows, nil
}

// varint returns the number at an offset, and where it ends. That is past the end of b if the number is cut short.
// Unlike the standard library's, it is inlined.
func varint(b []byte, at int) (n uint64, end int) {
	for shift := uint(0); at < len(b); at, shift = at+1, shift+7 {
		if n |= uint64(b[at]&0x7f) << (shift & 63); b[at] < 0x80 {
			break
		}
	}
	return n, at + 1
}

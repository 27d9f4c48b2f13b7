package render

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// An index lists a rendering's rows. With it each change can be placed, and the result totalled and digested,
// without the rendering itself, which is several times as long.
// It has an entry for each row, in order:
//
//	key length and flag | key | hash of the text (16) | [unused (4)] | length of the text | checksum's low 32 bits (4) | its high bits | length of the block
//
// The flag is the lowest bit. Only entries from a node of release 0.5 have it, and the unused bytes.
// The other numbers are varints. Keys leave out what the whole piece has in common. The block's length, as
// frames, is zero except on its last row. The index is patched along with the rendering, so it is a stack too.

var errBadIndex = errors.New("a piece's index is damaged")

// appendEntry adds a row that does not end a block.
func appendEntry(index, key, text []byte, size base.Size) []byte {
	hash := digest.OfRow(text)
	index = append(append(binary.AppendUvarint(index, uint64(len(key))<<1), key...), hash[:]...)
	index = binary.AppendUvarint(index, uint64(size.Bytes))
	index = binary.LittleEndian.AppendUint32(index, uint32(size.Checksum))
	return append(binary.AppendUvarint(index, size.Checksum>>32), 0)
}

// markBlockEnd says that the last row ends a block after all.
func markBlockEnd(index []byte, blockLen int) []byte {
	return binary.AppendUvarint(index[:len(index)-1], uint64(blockLen))
}

// indexCursor passes over an index's rows in order. It is far cheaper than listing them.
type indexCursor struct {
	entries []byte
	at      int
	err     error // why it ended early
}

// indexRun totals some consecutive rows of an index.
type indexRun struct {
	piece.Tally
	entriesLen, blocksLen int64
}

// openIndex returns a cursor before the first row of an index that has been on a disk, and perhaps a network.
func openIndex(stack []byte, shape patch.Shape) (*indexCursor, error) {
	if piece.IndexSum(0, stack) != shape.Sum {
		return nil, errBadIndex
	}
	entries, err := patch.Resolve(piece.SpareIndexes.Grow(nil, 0), stack, shape.Base)
	return &indexCursor{entries: entries}, err
}

func (c *indexCursor) close()  { piece.SpareIndexes.Put(c.entries) }
func (c *indexCursor) rewind() { c.at = 0 }

// key returns the next row's key, if there is one. It lasts until the cursor is closed.
func (c *indexCursor) key() (key []byte, ok bool) {
	keyLen, at := varint(c.entries, c.at)
	keyLen >>= 1
	if at > len(c.entries) || keyLen > uint64(len(c.entries)-at) {
		return nil, false
	}
	return c.entries[at:][:keyLen], true
}

// passKey passes the next row if it has a key.
func (c *indexCursor) passKey(key []byte) indexRun {
	if next, ok := c.key(); !ok || !bytes.Equal(next, key) {
		return indexRun{}
	}
	return c.pass(untilRow, nil)
}

// until says how far a cursor is to go.
type until uint8

const (
	untilEnd   until = iota
	untilKey         // stop before the given key
	untilRow         // stop after one row
	untilBlock       // stop at the end of a block
)

// pass is the inner loop of every patch, so it decodes in place.
func (c *indexCursor) pass(stop until, key []byte) indexRun {
	b, at := c.entries, c.at
	var rows, textLens, checksums, blockLens uint64
	for at < len(b) && (stop != untilRow || rows == 0) && (stop != untilBlock || blockLens == 0) {
		head, keyAt := varint(b, at)
		keyEnd, hashesEnd := afterHead(b, head, keyAt)
		textLen, lowAt := varint(b, hashesEnd)
		high, blockAt := varint(b, lowAt+4)
		blockLen, end := varint(b, blockAt)
		if end > len(b) {
			at, c.err = len(b), errBadIndex
			break
		}
		if stop == untilKey && string(b[keyAt:keyEnd]) >= string(key) {
			break
		}
		rows, textLens, blockLens, at = rows+1, textLens+textLen, blockLens+blockLen, end
		checksums += high<<32 | uint64(binary.LittleEndian.Uint32(b[lowAt:]))
	}
	passed := indexRun{piece.Tally{Rows: int64(rows), Size: base.Size{Bytes: int64(textLens), Checksum: checksums}}, int64(at - c.at), int64(blockLens)}
	c.at = at
	return passed
}

// DigestOf returns the digest of the rendering that an index lists, given as a base and any patches on it.
func DigestOf(stack []byte, baseLen int64) (_ digest.Hash, err error) {
	entries := stack
	if baseLen < int64(len(stack)) {
		if entries, err = patch.Resolve(piece.SpareIndexes.Grow(nil, 0), stack, baseLen); err != nil {
			return digest.Hash{}, err
		}
		defer piece.SpareIndexes.Put(entries)
	}
	var rows digest.Builder
	for at := 0; at < len(entries); {
		head, keyAt := varint(entries, at)
		hashAt, hashesEnd := afterHead(entries, head, keyAt)
		_, lowAt := varint(entries, hashesEnd)
		at = entryEnd(entries, lowAt)
		if at > len(entries) {
			return digest.Hash{}, errBadIndex
		}
		rows.Add(digest.Hash(entries[hashAt:]))
	}
	return rows.Digest(), nil
}

// afterHead returns where an entry's key and hashes end, given its first number.
func afterHead(b []byte, head uint64, keyAt int) (keyEnd, hashesEnd int) {
	keyEnd = keyAt + int(min(head>>1, uint64(len(b))))
	return keyEnd, keyEnd + digest.Size + 4*int(head&1)
}

// entryEnd returns where an entry ends, given where its checksum begins.
func entryEnd(b []byte, lowAt int) int {
	_, blockAt := varint(b, lowAt+4)
	_, end := varint(b, blockAt)
	return end
}

// varint returns the number at an offset, and where it ends. That is past the end of b if the number is cut short.
// Unlike the standard library's, it is inlined.
func varint(b []byte, at int) (n uint64, end int) {
	for shift := uint(0); at < len(b); at, shift = at+1, shift+7 {
		n |= uint64(b[at]&0x7f) << (shift & 63)
		if b[at] < 0x80 {
			break
		}
	}
	return n, at + 1
}

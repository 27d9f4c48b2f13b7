package render

import (
	"encoding/binary"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/format/delta"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// Summarize returns what [delta.Summarize] would for the text of a span, from the index of its columns.
func Summarize(span base.Span, index []byte, shape patch.Shape, rows int64) (s delta.Summary, _ error) {
	c, err := openIndex(index, shape)
	if err != nil {
		return s, err
	}
	defer c.close()
	s.Hashes, s.Ends = make([]uint32, 0, rows), make([]int, 0, rows)
	first, _ := c.key()
	last, end := first, 0
	for b, at := c.entries, 0; at < len(b); {
		head, keyAt := varint(b, at)
		keyEnd, hashesEnd := afterHead(b, head, keyAt)
		textLen, lowAt := varint(b, hashesEnd)
		at = entryEnd(b, lowAt)
		if at > len(b) || head&1 == 0 {
			return s, errBadIndex
		}
		last, end = b[keyAt:keyEnd], end+int(textLen)
		s.Hashes, s.Ends = append(s.Hashes, binary.LittleEndian.Uint32(b[keyEnd+digest.Size:])), append(s.Ends, end)
	}
	if int64(len(s.Ends)) != rows || rows == 0 {
		return s, errBadIndex
	}
	primary := func(key []byte) []byte { return append([]byte(span.Prefix()), key...)[piece.TableKeyLen:] }
	s.FirstKey, s.LastKey = primary(first), primary(last)
	return s, nil
}

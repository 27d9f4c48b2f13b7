// Package piece is what the packages of exports share: a piece's name, the frames and buffers that hold it,
// and the requests for it and their answers.
package piece

import (
	"hash/crc32"

	"github.com/quarrytide/tidemark/internal/base"
)

// ID names the renderings of a piece at all instants. A piece's span seldom changes between them.
type ID struct {
	Format  base.Format
	Span    base.Span
	Columns bool // the rows are packed as columns, for the Go client, and not as compressed text
	// Revision is that of a whole table's columns, so that no piece is built on one that has others.
	Revision base.Revision
	// Recipe is set for a piece of a measured export, so that it is never taken for one with other rows or columns.
	Recipe base.RecipeID
	// SortedBy is set for a sorted batch of some pieces, which no client is ever sent. It names the order.
	SortedBy string
	// Encoder is set for a chunk of a part. Sum begins the hash of that part, so no other bytes are ever taken for it.
	Encoder base.Encoder
	Sum     [8]byte
	Chunk   int
	// Question is set for the reply to a client that compares the piece with its earlier copy. It begins the question's SHA-256.
	Question [16]byte
}

// TableKeyLen is how much of a key names its table.
var TableKeyLen = len(base.RowKey(0, nil))

// Limits on what nodes keep and send each other.
const (
	// MaxMessageBytes bounds an encoded request or result.
	MaxMessageBytes = 2 << 20
	// MaxIndexBytes is more than the index of any piece, with its patches.
	MaxIndexBytes = 32 << 20
)

// MaxBytes is the most NDJSON that a piece may have. It is twice the largest size at which ranges cut their segments.
const MaxBytes = 8 << 20

// Parts reports whether rows that start at two offsets of a longer extent's NDJSON belong to different pieces.
func Parts(a, b int64) bool { return a/(MaxBytes/2) != b/(MaxBytes/2) }

// IndexSum extends the checksum of an index over more of it.
func IndexSum(sum uint32, index []byte) uint32 { return crc32.Update(sum, castagnoli, index) }

// StackSurplus is the part of a piece's length by which its stack may be longer than the piece. A longer stack would cost the clients
// more on the wire than rendering afresh costs once. Patches are always text, so they add relatively more to a piece of columns.
func (id ID) StackSurplus() int64 {
	if id.Columns {
		return 10
	}
	return 4
}

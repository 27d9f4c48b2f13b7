// Package digest computes the digest of a piece of an export: the XXH3-128 hash of its rows' XXH3-128 hashes, in order.
//
// An export's checksum is a sum of CRC-32s, so it ignores order, and changes to two rows can cancel in it. A digest has
// neither weakness. It is built on a hash of each row so that a node, which keeps those hashes in a piece's index,
// can give the digest of a patched piece without reading its text. It guards against accidents, not against forgery.
package digest

import (
	"encoding/hex"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/schema"
)

// Header gives the digest of the whole piece, in an answer whose bytes all lie within one piece.
const Header = "Tidemark-Piece-Digest"

// Size is the length of a [Hash] in bytes.
const Size = 16

// Hash is a row's hash or a piece's digest, most significant byte first.
type Hash [Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// OfRow returns the hash of a row's text, which includes its line end.
func OfRow(text []byte) Hash { return xxh3.Hash128(text).Bytes() }

// OfPiece returns the digest of a piece's text. A CSV header counts as a row, and so does an unfinished row at the end.
func OfPiece(format base.Format, text []byte) Hash {
	var b Builder
	for len(text) > 0 {
		n := schema.RowLen(format, text)
		if n == 0 {
			n = len(text)
		}
		b.Add(OfRow(text[:n]))
		text = text[n:]
	}
	return b.Digest()
}

// Builder makes a piece's digest from the hashes of its rows. Its zero value is ready.
type Builder struct{ hasher xxh3.Hasher }

// Add takes the hash of the next row.
func (b *Builder) Add(row Hash) { _, _ = b.hasher.Write(row[:]) } // which never fails

// Digest returns the digest of the rows so far.
func (b *Builder) Digest() Hash { return b.hasher.Sum128().Bytes() }

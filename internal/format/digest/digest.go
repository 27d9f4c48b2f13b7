// Package digest computes the digest of a piece of an export: the XXH3-128 hash of its rows' XXH3-128 hashes, in order.
//
// An export's checksum is a sum of CRC-32s, so it ignores order, and changes to two rows can cancel in it. A digest has
// neither weakness. It is built on a hash of each row so that a node, which keeps those hashes in a piece's index,
// can give the digest of a patched piece without reading its text. It guards against accidents, not against forgery.
package digest

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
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
	_, hash := WithChecksum(format, text)
	return hash
}

// WithChecksum returns a piece's [schema.Checksum] and its digest. One pass over the text is quicker than two.
func WithChecksum(format base.Format, text []byte) (checksum uint64, _ Hash) {
	return (&Summer{Format: format}).Sums(text)
}

// Summer is [WithChecksum] for a text that grows. It must be given all of the text so far each time.
type Summer struct {
	Format base.Format

	rows     Builder
	checksum uint64
	summed   int // bytes
}

// AddRows takes the rows that lie between start and each of ends, so that it need not find them. A row must end at start.
func (s *Summer) AddRows(text []byte, start int, ends []int) {
	s.catchUp(text[:start])
	for _, end := range ends {
		s.add(text[s.summed:end])
	}
}

// Sums returns the checksum and the digest of the whole text.
func (s *Summer) Sums(text []byte) (checksum uint64, _ Hash) {
	s.catchUp(text)
	return s.checksum, s.rows.Digest()
}

func (s *Summer) catchUp(text []byte) {
	for s.summed < len(text) {
		rest := text[s.summed:]
		s.add(rest[:cmp.Or(schema.RowLen(s.Format, rest), len(rest))])
	}
}

func (s *Summer) add(row []byte) {
	hash, into := xxh3.Hash128(row), s.rows.next()
	binary.BigEndian.PutUint64(into[:], hash.Hi)
	binary.BigEndian.PutUint64(into[8:], hash.Lo)
	s.summed, s.checksum = s.summed+len(row), s.checksum+RowChecksum(s.Format, row)
}

// RowChecksum is [schema.Checksum] for one row.
func RowChecksum(format base.Format, row []byte) uint64 {
	if format == base.NDJSON {
		return uint64(schema.LineCRC(row)) // a row is one line
	}
	return schema.Checksum(row)
}

// Builder makes a piece's digest from the hashes of its rows. Its zero value is ready.
type Builder struct {
	hasher xxh3.Hasher
	// Hashes gather here, since each call of the hasher costs more than hashing sixteen bytes does.
	gathered [64 * Size]byte
	used     int
}

// Add takes the hash of the next row.
func (b *Builder) Add(row Hash) { *b.next() = row }

// next returns the place for the next row's hash.
func (b *Builder) next() *Hash {
	if b.used == len(b.gathered) {
		b.flush()
	}
	b.used += Size
	return (*Hash)(b.gathered[b.used-Size:])
}

func (b *Builder) flush() {
	_, _ = b.hasher.Write(b.gathered[:b.used]) // which never fails
	b.used = 0
}

// Digest returns the digest of the rows so far.
func (b *Builder) Digest() Hash {
	b.flush()
	return b.hasher.Sum128().Bytes()
}

package digest

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/zeebo/xxh3"
)

// A piece's text hash is the XXH3-128 hash of its whole text, followed by its checksum. The node that renders the piece hashes the checksum
// that it has computed from that text, and a client hashes the one that the write path has totalled. If their hashes agree, the client has
// the node's text, and that text has the write path's checksum. So it need not work on each row, which takes six times as long.
//
// A node has no text hash for a piece that it has patched, or that two ranges have rendered, since it never had all of that text.

// TextHashHeader goes with [Header] if the node has the piece's text hash.
const TextHashHeader = "Tidemark-Piece-Hash"

// TextHasher computes a text hash. Its zero value is ready.
type TextHasher struct {
	hasher xxh3.Hasher
	bytes  int
}

// Add takes more of the text.
func (t *TextHasher) Add(more []byte) {
	_, _ = t.hasher.Write(more) // which never fails
	t.bytes += len(more)
}

// Sum returns the hash of the text so far, with a checksum.
func (t *TextHasher) Sum(checksum uint64) Hash {
	ended := t.hasher
	_, _ = ended.Write(binary.BigEndian.AppendUint64(nil, checksum))
	return ended.Sum128().Bytes()
}

// Parse is the inverse of [Hash.String]. For any other text it returns the zero hash, which stands for none.
func Parse(text string) Hash {
	if bytes, err := hex.DecodeString(text); err == nil && len(bytes) == Size {
		return Hash(bytes)
	}
	return Hash{}
}

// Check compares a piece's text, as it grows, with what is known of it. Its methods must be given all of the text so far.
type Check struct {
	Rows     Summer // is needed only if there is no text hash
	Checksum uint64
	Digest   string // empty if there is none
	TextHash Hash   // zero if there is none

	whole TextHasher
}

// AddRows is as [Summer.AddRows].
func (c *Check) AddRows(text []byte, start int, ends []int) {
	if c.TextHash == (Hash{}) {
		c.Rows.AddRows(text, start, ends)
	} else {
		c.whole.Add(text[c.whole.bytes:])
	}
}

// Passes reports whether the whole text is the piece's.
func (c *Check) Passes(text []byte) bool {
	if c.TextHash == (Hash{}) {
		checksum, digest := c.Rows.Sums(text)
		return checksum == c.Checksum && (c.Digest == "" || digest.String() == c.Digest)
	}
	c.whole.Add(text[c.whole.bytes:])
	return c.whole.Sum(c.Checksum) == c.TextHash
}

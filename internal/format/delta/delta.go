// Package delta lets a client that has an earlier copy of a table, its base, fetch only the rows of a piece that it lacks.
// Rows are compared by hashes of their text. So neither side needs to know when the base was made, or that it is sound.
//
//  1. The node sends the piece's [Outline]: its first and last keys, and a hash of each group of rows.
//  2. The client takes the rows between those keys from its base, and looks for each group among them. If some are
//     missing, it sends a [Question]: which groups those are, and a short hash of each row that it has left over.
//  3. The node answers with two bitmaps, which say which rows of those groups the client has and which of its spare
//     rows they are, and then the text of the others.
//
// The hashes are short, and now and then two rows share one. So the client checks what it has made against the
// piece's digest, and fetches the whole piece if they differ. All that a node sends follows from the piece and the question.
package delta

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

//go:generate go tool msgp -file delta.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Outline Question

const (
	// MaxMessageBytes bounds an encoded outline, question or answer. A piece that needs more is fetched whole.
	MaxMessageBytes = 1 << 20

	// leastGroupRows balances the outline, which grows as groups shrink, against the question, which grows with them.
	leastGroupRows = 16
	// An outline's groups take at most one part in outlineShare of the whole piece's bytes on the wire.
	outlineShare = 100
	samples      = 64

	// A group is looked for at every row of the base, and a spare row only among a few, so its hash can be shorter.
	groupHashBytes, rowHashBytes = 4, 3
)

// ErrMalformed means that a message does not fit the piece, or the question that it answers.
var ErrMalformed = errors.New("a comparison with an earlier copy is malformed")

// Outline describes a piece that has at least one row.
type Outline struct {
	FirstKey, LastKey []byte // encoded primary keys
	Rows              int
	WholeBytes        int64 // that the piece takes on the wire
	GroupRows         int
	// Groups has the sum of each group's row hashes. If the last group is short, its sum also covers rows of the group before, so that it too has GroupRows.
	Groups []byte
	// Samples has the hashes of a few rows, which show about how many the client has.
	Samples []byte
}

// Question asks for the rows that a client lacks.
type Question struct {
	GroupRows int    // as the outline had it
	Wanted    []byte // a bitmap of the groups that were not found
	Spare     []byte // in order, the hashes of the base's rows that are in no group that was found
}

// RowHash returns the hash by which a row's text is compared.
func RowHash(text []byte) uint32 { return uint32(xxh3.Hash(text)) }

// RowHashFrom is [RowHash] for a row whose XXH3-128 hash is known. For a long text, XXH3 defines the shorter hash as the low half of that.
func RowHashFrom(text []byte, hash [16]byte) uint32 {
	const longestShortText = 240
	if len(text) <= longestShortText {
		return RowHash(text)
	}
	return binary.BigEndian.Uint32(hash[12:])
}

// rows is some text, divided into rows.
type rows struct {
	text   []byte
	ends   []int
	hashes []uint32
}

// split divides text into rows, and leaves out an unfinished row at the end.
func split(format base.Format, text []byte) rows {
	r := rows{text: text, ends: appendRowEnds(nil, format, text)}
	r.hashes = make([]uint32, len(r.ends))
	for i := range r.hashes {
		r.hashes[i] = RowHash(r.at(i))
	}
	return r
}

func appendRowEnds(ends []int, format base.Format, text []byte) []int {
	for at := 0; ; {
		n := schema.RowLen(format, text[at:])
		if n == 0 {
			return ends
		}
		at += n
		ends = append(ends, at)
	}
}

func (r rows) len() int { return len(r.ends) }

// start returns where row i begins, or where the last ends.
func (r rows) start(i int) int {
	if i == 0 {
		return 0
	}
	return r.ends[i-1]
}

func (r rows) at(i int) []byte { return r.text[r.start(i):r.ends[i]] }

func keyOf(table *schema.Table, format base.Format, line []byte) ([]byte, error) {
	row, err := table.ParseLine(format, line)
	if err != nil {
		return nil, err
	}
	return table.AppendKey(nil, row), nil
}

func groupCount(rows, groupRows int) int { return (rows + groupRows - 1) / groupRows }

// groupStart returns the first row that a group's hash covers.
func groupStart(group, rows, groupRows int) int { return min(group*groupRows, rows-groupRows) }

// shortHash returns the part of a row's hash that is sent.
func shortHash(hash uint32) (short [rowHashBytes]byte) {
	return [...]byte{byte(hash), byte(hash >> 8), byte(hash >> 16)}
}

// bitmap is a list of bits, which starts at the lowest bit of the first byte.
type bitmap []byte

func bitmapBytes(bits int) int { return (bits + 7) / 8 }

func (b bitmap) set(i int)      { b[i/8] |= 1 << (i % 8) }
func (b bitmap) has(i int) bool { return b[i/8]&(1<<(i%8)) != 0 }

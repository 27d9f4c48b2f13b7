// Package delta lets a client that has an earlier copy of a table, its base, fetch only the cells of a piece that it lacks.
// Everything is compared by hashes of its text. So neither side needs to know when the base was made, or that it is sound.
//
// A day's writes mostly change the same few fields of many rows, where a field is a column or a member of a JSON value. Those are
// hot, and are sent without being compared. The rest of a row is its skeleton. The client asks up to three questions:
//
//  1. It asks for the outline: the piece's first and last keys, and hashes of each field of a few rows. It takes the rows between
//     those keys from its base, and learns from the samples which fields are hot, and whether to go on at all.
//  2. It sends hashes of groups of its rows. The node says where it has found those, and sends hashes of the keys and skeletons of its other rows.
//  3. It says what it wants of each row: nothing, the hot fields, the whole row, or the hot fields and what the skeleton has
//     besides some chunks, whose hashes it sends. The node packs all that by column.
//
// If the cluster still holds the base's instant, the node answers the first question with the changes: see history.go.
//
// The hashes are short, and now and then two texts share one. So the client checks what it has made against the
// piece's digest, and fetches the whole piece if they differ. All that a node sends follows from the piece and the question.
package delta

import (
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// MaxQuestionBytes bounds a question. A piece that needs more is fetched whole.
	MaxQuestionBytes = 1 << 20
	// MaxReplyBytes bounds what a node sends back.
	MaxReplyBytes = 8 << 20
)

// A question's first byte says which it is. None begins as those of release 0.5 did, which compared whole rows.
const (
	askOutline = 'o'
	askMatches = 'm'
	askCells   = 'c'
)

// The first byte of a reply to the first question says which it is.
const replyOutline, replyHistory = 'o', 'h'

// ErrMalformed means that a message does not fit the piece, or the question that it answers.
var ErrMalformed = errors.New("a comparison with an earlier copy is malformed")

// rows is some text, divided into rows.
type rows struct {
	text []byte
	ends []int
}

// set divides text into rows, and leaves out an unfinished row at the end.
func (r *rows) set(format base.Format, text []byte) {
	r.text, r.ends = text, r.ends[:0]
	for r.extend(format) {
		continue
	}
}

// extend finds one more row, if the text has one.
func (r *rows) extend(format base.Format) bool {
	at := r.start(r.len())
	n := schema.RowLen(format, r.text[at:])
	if n > 0 {
		r.ends = append(r.ends, at+n)
	}
	return n > 0
}

func (r *rows) len() int { return len(r.ends) }

// start returns where row i begins, or where the last ends.
func (r *rows) start(i int) int {
	if i == 0 {
		return 0
	}
	return r.ends[i-1]
}

func (r *rows) at(i int) []byte { return r.text[r.start(i):r.ends[i]] }

package delta

import "github.com/quarrytide/tidemark/internal/format/columns"

// Piece is the node's side of a comparison. It is not safe for concurrent use.
type Piece struct {
	*Layout
	rows
	wholeBytes int
	encoder    *columns.Encoder
	worked     func(bytes int)

	// These are of the row that was cut last.
	cells []span
	holes []hole
}

// NewPiece takes the text of a piece, which has wholeBytes on the wire. It needs [Piece.WorkWith] before it replies.
func (l *Layout) NewPiece(text []byte, wholeBytes int) *Piece {
	p := &Piece{Layout: l, wholeBytes: wholeBytes}
	p.set(l.format, text)
	return p
}

// WorkWith lends the piece an encoder for its next replies. worked is as for [columns.Encoder.AppendBlock].
func (p *Piece) WorkWith(encoder *columns.Encoder, worked func(bytes int)) *Piece {
	p.encoder, p.worked = encoder, worked
	return p
}

// Reply answers any of a client's questions.
func (p *Piece) Reply(question []byte) ([]byte, error) {
	if len(question) == 0 || p.len() == 0 {
		return nil, ErrMalformed
	}
	switch m := (&message{rest: question[1:]}); {
	case question[0] == askOutline && len(m.rest) == 0:
		return p.outline(p.wholeBytes)
	case question[0] == askMatches:
		return p.matches(m)
	case question[0] == askCells:
		return p.lackingCells(m)
	}
	return nil, ErrMalformed
}

// cut returns a row, and finds its cells and holes.
func (p *Piece) cut(row int, hot []field) []byte {
	line := p.at(row)
	p.split(p.cells, line)
	p.holes = p.appendHoles(p.holes[:0], hot, line, p.cells)
	p.worked(passCost(line, hot))
	return line
}

// passCost returns how many bytes zstd would compress in the time that it takes to cut a line.
func passCost(line []byte, hot []field) int { return len(line) * (8 + len(hot)) / 64 }

package delta

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/format/columns"
)

//	question = 'c' hot fields, the mean length of a chunk, wants, and for each row to be repaired a count of chunks and their hashes
//	wants    = for each run of rows, its length<<2 | what is wanted of them
//	reply    = the scripts, the literals, the values of each hot field, the whole rows
//	script   = a count of steps; for each, the old chunks to pass over and then to keep, after the next literal. With no steps, the row comes whole.
//
// Each part of a reply is the length of its text, and unless that is zero the length of a block of columns, and the block.

// want is what a client lacks of a row.
type want uint8

const (
	wantNothing want = iota
	wantHot
	wantRepair // the hot fields, and a script that makes the skeleton from the old one
	wantWhole

	wantBits = 2
)

func appendWants(dst []byte, wants []want) []byte {
	for len(wants) > 0 {
		n := 1
		for n < len(wants) && wants[n] == wants[0] {
			n++
		}
		dst, wants = appendCounts(dst, n<<wantBits|int(wants[0])), wants[n:]
	}
	return dst
}

func readWants(m *message, wants []want) {
	for len(wants) > 0 {
		run := m.count(1<<wantBits, (len(wants)+1)<<wantBits-1)
		for i := range run >> wantBits {
			wants[i] = want(run % (1 << wantBits))
		}
		wants = wants[run>>wantBits:]
	}
}

// HasCells reports whether a reply is the last about a piece, and so stands for it.
func HasCells(question, reply []byte) bool {
	return len(reply) > 0 && (question[0] == askCells || question[0] == askOutline && reply[0] == replyHistory)
}

// Complete reports whether the base has all of the piece, so that there is no third question.
func (p *Plan) Complete() bool {
	return !slices.ContainsFunc(p.wants, func(w want) bool { return w != wantNothing })
}

// CellQuestion returns the third question, unless the matches show that the piece is better fetched whole.
func (p *Plan) CellQuestion() (_ []byte, ok bool) {
	q, whole := appendWants(appendCounts(appendFields([]byte{askCells}, p.hot), p.chunkBytes), p.wants), 0
	for row, w := range p.wants {
		if w == wantWhole {
			whole++
		}
		if w == wantRepair {
			p.chunk(int(p.sources[row]))
			q = appendCounts(q, p.chunks.len())
			for _, hash := range p.chunks.hashes {
				q = appendHash(q, hash, chunkHashBytes)
			}
		}
	}
	cost := float64(len(q))/float64(p.outline.WholeBytes) + float64(whole)/float64(len(p.wants))
	return q, cost < worthwhile
}

// chunk cuts the skeleton of a row of the base.
func (p *Plan) chunk(old int) {
	p.chunks.set(appendSkeleton(p.chunks.text[:0], p.old.at(old), p.holesOf(old)), p.chunkBytes)
	p.worked(len(p.chunks.text) / 4)
}

// lacking is what a client is sent, by part.
type lacking struct {
	scripts  []byte
	literals [][]byte
	hot      [][][]byte
	whole    [][]byte

	skeleton chunks
	held     []uint64 // the hashes of the client's chunks
	matcher  matcher
	steps    []int
}

func (p *Piece) lackingCells(m *message) ([]byte, error) {
	hot, chunkBytes, wants := p.readFields(m), m.count(0, mostChunkBytes), make([]want, p.len())
	readWants(m, wants)
	sent := lacking{hot: make([][][]byte, len(hot))}
	p.cells = p.cellsFor(hot)
	for row, w := range wants {
		m.require(w != wantRepair || chunkBytes >= leastChunkBytes)
		if w == wantNothing || m.failed {
			continue
		}
		line := p.cut(row, hot)
		if w == wantRepair {
			sent.skeleton.set(appendSkeleton(sent.skeleton.text[:0], line, p.holes), chunkBytes)
			w = sent.addScript(m)
		}
		if w == wantWhole {
			sent.whole = append(sent.whole, line)
			continue
		}
		for _, h := range p.holes {
			sent.hot[h.field] = append(sent.hot[h.field], h.in(line))
		}
	}
	if err := m.end(); err != nil {
		return nil, err
	}
	return p.pack(hot, &sent)
}

// addScript reads the hashes of a client's chunks, and makes the skeleton from them. It returns [wantWhole] if too few are of use.
func (l *lacking) addScript(m *message) want {
	l.held = resized(l.held, m.count(0, len(m.rest)/chunkHashBytes))
	for i := range l.held {
		l.held[i] = m.hash(chunkHashBytes)
	}
	l.matcher.reset(l.held)
	l.steps = l.steps[:0]
	c, literals, literalBytes, literalFrom := &l.skeleton, len(l.literals), 0, 0
	step := func(chunk, passed int) {
		literal := c.text[c.start(literalFrom):c.start(chunk)]
		l.steps, l.literals, literalBytes = append(l.steps, passed, 0), append(l.literals, slices.Clone(literal)), literalBytes+len(literal)
	}
	for i := range c.hashes {
		next := l.matcher.next
		if found, ok := l.matcher.take(c.hashes[i:]); ok {
			if len(l.steps) == 0 || literalFrom < i || found > next {
				step(i, found-next)
			}
			l.steps[len(l.steps)-1]++
			literalFrom = i + 1
		}
	}
	if literalFrom < c.len() {
		step(c.len(), 0)
	}
	if literalCost*float64(literalBytes) > float64(len(c.text)) {
		l.scripts, l.literals = append(l.scripts, 0), l.literals[:literals]
		return wantWhole
	}
	l.scripts = appendCounts(appendCounts(l.scripts, len(l.steps)/2), l.steps...)
	return wantRepair
}

func (p *Piece) pack(hot []field, sent *lacking) (out []byte, err error) {
	var block []byte
	part := func(textBytes int) {
		out = appendCounts(out, textBytes)
		if textBytes > 0 {
			out = appendString(out, block)
		}
	}
	series := func(s *columns.Series, cells [][]byte) {
		textBytes := 0
		if len(cells) > 0 && err == nil {
			block, textBytes, err = p.encoder.AppendSeries(block[:0], s, cells, p.worked)
		}
		part(textBytes)
	}
	series(columns.RawSeries, [][]byte{sent.scripts}[:min(len(sent.scripts), 1)])
	series(columns.RawSeries, sent.literals)
	for i, f := range hot {
		series(p.seriesOf(f), sent.hot[i])
	}
	if err != nil {
		return nil, err
	}
	p.encoder.Reset(p.table)
	textBytes := 0
	for _, line := range sent.whole {
		row, err := p.table.ParseLine(p.format, line)
		if err != nil {
			return nil, err
		}
		p.encoder.Add(row)
		p.worked(len(line))
		textBytes += len(line)
	}
	block = p.encoder.AppendBlock(block[:0], p.worked)
	part(textBytes)
	return out, nil
}

// received is a reply to the third question, decoded. Its scripts fail if anything else is missing.
type received struct {
	scripts         message
	literals, whole columns.Lines
	hot             []columns.Lines
	skeleton        []byte
}

func (p *Plan) unpack(reply []byte) (*received, error) {
	const mostPerRow = 4 // bytes of counts and line ends, for each byte of text
	m, room := &message{rest: reply}, mostPerRow*p.textBytes
	part := func(decode func([]byte, int) (columns.Lines, error)) columns.Lines {
		textBytes := m.count(0, room)
		if textBytes == 0 {
			return columns.Lines{}
		}
		room -= textBytes
		lines, err := decode(m.string(), textBytes)
		m.require(err == nil)
		return lines
	}
	scripts := part(columns.RawSeries.Cells)
	r := &received{literals: part(columns.RawSeries.Cells)}
	r.scripts.rest, _ = scripts.Next()
	for _, f := range p.hot {
		r.hot = append(r.hot, part(p.seriesOf(f).Cells))
	}
	r.whole = part(p.decoder().Lines)
	return r, m.end()
}

func (r *received) appendNext(dst []byte, from *columns.Lines) []byte {
	text, ok := from.Next()
	r.scripts.require(ok)
	return append(dst, text...)
}

const watchedRows = 16

// AppendPiece appends the text that the base and the reply to [Plan.CellQuestion] make. A complete plan needs no reply.
// watch, unless it is nil, is shown all but the last few rows.
func (p *Plan) AppendPiece(dst, reply []byte, watch columns.Watcher) (_ []byte, err error) {
	r, end, rowEnds := new(received), len(dst)+p.textBytes, make([]int, 0, watchedRows)
	watched := len(dst)
	if !p.Complete() {
		if r, err = p.unpack(reply); err != nil {
			return dst, err
		}
	}
	for row, w := range p.wants {
		switch old := int(p.sources[row]); w {
		case wantNothing:
			dst = append(dst, p.old.at(old)...)
		case wantHot:
			line, at := p.old.at(old), int32(0)
			for _, h := range p.holesOf(old) {
				dst, at = r.appendNext(append(dst, line[at:h.start]...), &r.hot[h.field]), h.end
			}
			dst = append(dst, line[at:]...)
		case wantRepair:
			p.chunk(old)
			dst = r.appendRepaired(dst, &p.chunks)
		case wantWhole:
			dst = r.appendNext(dst, &r.whole)
		}
		if len(dst) > end || r.scripts.failed {
			return dst, ErrMalformed
		}
		if watch != nil {
			rowEnds = append(rowEnds, len(dst))
		}
		if len(rowEnds) == watchedRows {
			watch(dst, watched, rowEnds)
			watched, rowEnds = len(dst), rowEnds[:0]
		}
		p.worked(len(p.hot) + 1)
	}
	return dst, r.scripts.end()
}

func (r *received) appendRepaired(dst []byte, old *chunks) []byte {
	m := &r.scripts
	steps, next := m.count(0, old.len()+1), 0
	if steps == 0 {
		return r.appendNext(dst, &r.whole)
	}
	r.skeleton = r.skeleton[:0]
	for range steps {
		from := next + m.count(0, old.len()-next)
		next = from + m.count(0, old.len()-from)
		r.skeleton = append(r.appendNext(r.skeleton, &r.literals), old.text[old.start(from):old.start(next)]...)
	}
	for rest := r.skeleton; !m.failed; {
		text, after, found := bytes.Cut(rest, []byte{holeMark})
		dst = append(dst, text...)
		if !found {
			break
		}
		field, width := binary.Uvarint(after)
		m.require(width > 0 && field < uint64(len(r.hot)))
		if !m.failed {
			dst, rest = r.appendNext(dst, &r.hot[field]), after[width:]
		}
	}
	return dst
}

package delta

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/columns"
)

// A node that still has the instant of a client's base can ask and answer the other questions by itself, and spare the link their hashes.
//
//	question = 'o' the instant
//	reply    = 'h' the head of an outline, the rows of the base, hot fields, the mean length of a chunk, wants, sources, the third question's reply
//	sources  = for each run of rows that do not come whole, the rows of the base to pass over, and then how many follow in both

// historySamples stands for the whole piece's bytes in the node's own outline, which never crosses the link, so that it has all samples.
const historySamples = 1 << 30

// HistoryQuestion is [OutlineQuestion] for a client whose base should be the whole table at an instant.
func HistoryQuestion(instant base.Timestamp) []byte {
	return binary.AppendUvarint(OutlineQuestion(), uint64(instant))
}

// InstantIn returns the instant of a [HistoryQuestion].
func InstantIn(question []byte) (_ base.Timestamp, ok bool) {
	rest, isOutline := bytes.CutPrefix(question, OutlineQuestion())
	instant, width := binary.Uvarint(rest)
	return base.Timestamp(instant), isOutline && width > 0 && width == len(rest)
}

// ReplyFrom answers a [HistoryQuestion], given the text of that instant from some row up to the piece's on. A CSV text begins with its header.
// The reply is only an outline if the earlier rows are of little use.
func (p *Piece) ReplyFrom(earlier io.Reader) ([]byte, error) {
	described, err := p.outline(historySamples)
	if err != nil {
		return nil, err
	}
	o, err := p.ReadOutline(described, len(p.text))
	if err != nil {
		return nil, err
	}
	b := p.NewBase(earlier)
	plan := b.newPlan(o, len(p.text), b.AppendRows(nil, nil, o.FirstKey, o.LastKey, MostBaseBytes(len(p.text))), p.worked)
	defer plan.Release()
	plan.strategy = plan.weighSamples(0).choose()
	plan.dense, plan.groupRows, plan.hashBytes = false, 0, mostHashBytes
	cells, ok := p.converse(plan)
	if !ok {
		return p.outline(p.wholeBytes)
	}
	out := appendCounts(appendFields(appendCounts(o.appendHead(replyHistory), plan.old.len()), plan.hot), plan.chunkBytes)
	return append(plan.appendSources(appendWants(out, plan.wants)), cells...), nil
}

// converse follows a plan as a client would, and returns the reply to its third question if that is short and gives the piece.
func (p *Piece) converse(plan *Plan) (cells []byte, ok bool) {
	if !plan.Worthwhile() {
		return nil, false
	}
	matches, err := p.Reply(plan.MatchQuestion())
	if err != nil || plan.TakeMatches(matches) != nil {
		return nil, false
	}
	if !plan.Complete() {
		question, _ := plan.CellQuestion()
		if cells, err = p.Reply(question); err != nil || float64(len(cells)) > worthwhile*float64(p.wholeBytes) {
			return nil, false
		}
	}
	text, err := plan.AppendPiece(make([]byte, 0, len(p.text)), cells, nil)
	return cells, err == nil && bytes.Equal(text, p.text)
}

// appendSources relies on there being no groups, so that rows were matched in order.
func (p *Plan) appendSources(dst []byte) []byte {
	var runs []int
	next := 0
	for row, w := range p.wants {
		if w == wantWhole {
			continue
		}
		old := int(p.sources[row])
		if len(runs) == 0 || old > next {
			runs = append(runs, old-next, 0)
		}
		runs[len(runs)-1]++
		next = old + 1
	}
	return appendCounts(dst, runs...)
}

// FromHistory reports whether the node has sent what changed since the instant of a [HistoryQuestion], in place of samples.
func (o *Outline) FromHistory() bool { return o.changes != nil }

// AppendChanged appends the piece of textBytes that an outline [Outline.FromHistory] makes of what [Base.AppendRows] gave for its keys.
// That is wrong, or fails, unless the base is that instant's. It may be called while the base is being read.
func (b *Base) AppendChanged(dst []byte, o *Outline, textBytes int, old []byte, watch columns.Watcher) ([]byte, error) {
	p, m := b.bind(o, textBytes, old, func(int) {}, func(*Plan, []byte) {}), &message{rest: o.changes}
	defer p.Release()
	m.count(p.old.len(), p.old.len())
	p.strategy = strategy{hot: p.readFields(m), chunkBytes: m.count(0, mostChunkBytes)}
	p.wants, p.sources = resized(p.wants, o.rows), resized(p.sources, o.rows)
	readWants(m, p.wants)
	m.require(p.chunkBytes >= leastChunkBytes || !slices.Contains(p.wants, wantRepair))
	for row, next, left := 0, 0, 0; row < o.rows && !m.failed; row++ {
		if p.wants[row] == wantWhole {
			continue
		}
		if left == 0 {
			next += m.count(0, p.old.len()-next)
			left = m.count(1, p.old.len()-next)
		}
		p.sources[row], next, left = int32(next), next+1, left-1
	}
	if m.failed {
		return dst, ErrMalformed
	}
	p.cut(func([]byte, []hole) {})
	return p.AppendPiece(dst, m.rest, watch)
}

package delta

import (
	"encoding/binary"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// scatterCost is the factor by which a row takes more bytes in an answer than in its whole piece, where it compresses better.
const scatterCost = 1.5

// Plan is what a client has found of a piece in its base.
type Plan struct {
	format   base.Format
	outline  Outline
	old      rows
	found    []int // for each group, the row of old at which its hash begins, or -1
	wanted   int   // rows in the groups that were not found
	spare    []int // rows of old
	question Question
}

// NewPlan looks for a piece of textBytes in the base's text between its keys.
func NewPlan(format base.Format, o Outline, textBytes int64, old []byte) (*Plan, error) {
	if o.GroupRows < 1 || o.GroupRows > o.Rows || int64(o.Rows) > textBytes ||
		len(o.Groups) != groupHashBytes*groupCount(o.Rows, o.GroupRows) || len(o.Samples)%groupHashBytes != 0 {
		return nil, ErrMalformed
	}
	p := &Plan{format: format, outline: o, old: split(format, old), found: slices.Repeat([]int{-1}, len(o.Groups)/groupHashBytes)}
	groups := make(map[uint32]int, len(p.found))
	for group := range p.found {
		groups[binary.LittleEndian.Uint32(o.Groups[group*groupHashBytes:])] = group
	}
	var sum uint32 // of the last GroupRows rows
	for i, hash := range p.old.hashes {
		first := i + 1 - o.GroupRows
		sum += hash
		if first < 0 {
			continue
		}
		if group, ok := groups[sum]; ok {
			p.found[group] = first
		}
		sum -= p.old.hashes[first]
	}

	p.question = Question{GroupRows: o.GroupRows, Wanted: make([]byte, bitmapBytes(len(p.found)))}
	used := make(bitmap, bitmapBytes(p.old.len()))
	for group := range p.found {
		from, count := p.rowsOf(group)
		if from < 0 {
			bitmap(p.question.Wanted).set(group)
			p.wanted += count
		}
		for i := 0; from >= 0 && i < count; i++ {
			used.set(from + i)
		}
	}
	for i, hash := range p.old.hashes {
		if short := shortHash(hash); !used.has(i) {
			p.spare, p.question.Spare = append(p.spare, i), append(p.question.Spare, short[:]...)
		}
	}
	return p, nil
}

// rowsOf returns how many rows a group has, and the first of them in the base, or -1.
func (p *Plan) rowsOf(group int) (from, count int) {
	o := &p.outline
	first := group * o.GroupRows
	from, count = p.found[group], min(o.GroupRows, o.Rows-first)
	if from >= 0 {
		from += first - groupStart(group, o.Rows, o.GroupRows)
	}
	return from, count
}

// Complete reports whether the base has all of the piece, so that there is nothing to ask.
func (p *Plan) Complete() bool { return p.wanted == 0 }

// Question returns what to ask the node, and whether that and its answer are likely to be shorter than the whole piece.
func (p *Plan) Question() (_ Question, worthwhile bool) {
	o, lacking, highest := &p.outline, map[uint32]bool{}, uint32(0)
	for sample := range slices.Chunk(o.Samples, groupHashBytes) {
		hash := binary.LittleEndian.Uint32(sample)
		lacking[hash], highest = true, max(highest, hash)
	}
	sampled := max(len(lacking), 1)
	for _, hash := range p.old.hashes {
		if hash <= highest {
			delete(lacking, hash)
		}
	}
	share := min(float64(len(lacking))/float64(sampled), float64(p.wanted)/float64(o.Rows))
	asking, answer := p.question.Msgsize(), scatterCost*share*float64(o.WholeBytes)
	return p.question, asking <= MaxMessageBytes && float64(asking)+answer < float64(o.WholeBytes)
}

// MaxAnswerBytes returns the longest that an answer can be, once it is decoded, for a piece of textBytes.
func (p *Plan) MaxAnswerBytes(textBytes int64) int64 { return textBytes + int64(p.bitmapsBytes()) }

func (p *Plan) bitmapsBytes() int {
	if p.Complete() {
		return 0
	}
	return bitmapBytes(p.wanted) + bitmapBytes(len(p.spare))
}

// AppendPiece appends the text that the base and the decoded answer make. A complete plan needs no answer.
func (p *Plan) AppendPiece(dst, answer []byte) ([]byte, error) {
	if len(answer) < p.bitmapsBytes() {
		return dst, ErrMalformed
	}
	sent, used, lines := bitmap(answer), bitmap(answer[bitmapBytes(p.wanted):]), answer[p.bitmapsBytes():]
	wanted, spare, copied := 0, 0, 0
	for group := range p.found {
		from, count := p.rowsOf(group)
		if from >= 0 {
			dst = append(dst, p.old.text[p.old.start(from):p.old.start(from+count)]...)
			copied += count
			if copied > p.old.len() { // no sound outline has the same rows twice
				return dst, ErrMalformed
			}
			continue
		}
		for end := wanted + count; wanted < end; wanted++ {
			if sent.has(wanted) {
				n := schema.RowLen(p.format, lines)
				if n == 0 {
					return dst, ErrMalformed
				}
				dst, lines = append(dst, lines[:n]...), lines[n:]
				continue
			}
			for spare < len(p.spare) && !used.has(spare) {
				spare++
			}
			if spare == len(p.spare) {
				return dst, ErrMalformed
			}
			dst, spare = append(dst, p.old.at(p.spare[spare])...), spare+1
		}
	}
	return dst, nil
}

package delta

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// collides reports whether a row came from the base by a hash, its own or its group's, that other rows share. The client's digest then has the piece fetched whole.
func collides(p *Plan, s Summary, row int, taken uint32) bool {
	size := p.outline.GroupRows
	from := p.found[row/size]
	if from < 0 {
		return shortHash(taken) == shortHash(s.Hashes[row])
	}
	theirs, ours := p.old.hashes[from:][:size], s.Hashes[groupStart(row/size, len(s.Hashes), size):][:size]
	var difference uint32
	for i := range size {
		difference += theirs[i] - ours[i]
	}
	return difference == 0 && !slices.Equal(theirs, ours)
}

func FuzzUnevenComparisons(f *testing.F) {
	formattest.Fuzz(f, 24, func(t *testing.T, s formattest.Sample) {
		was, _ := s.Some()
		is, _ := s.Some()
		for _, format := range formattest.Formats {
			copied := NewBase(s.Table, format, bytes.NewReader(slices.Concat(s.Table.Header(format), was.Text(format))))
			for lines := range slices.Chunk(is.Lines(format), 1+len(is.Rows)/3) {
				piece := slices.Concat(lines...)
				summary := must.Get(Summarize(s.Table, format, piece))
				var o Outline
				must.Get(o.UnmarshalMsg(must.Get(new(summary.Outline(int64(1 + len(piece)/10))).MarshalMsg(nil))))
				plan := must.Get(NewPlan(format, o, int64(len(piece)), copied.AppendRows(nil, o.FirstKey, o.LastKey, 2*len(piece))))
				var answer []byte
				if q, _ := plan.Question(); !plan.Complete() {
					bitmaps, lacking, err := summary.Answer(q)
					must.Do(err)
					answer = slices.Concat(bitmaps, slices.Concat(summary.Lines(piece, lacking)...))
				}
				got := split(format, must.Get(plan.AppendPiece(nil, answer)))
				must.Equal(t, "rows", got.len(), len(lines))
				for i, want := range lines {
					if !bytes.Equal(got.at(i), want) && !collides(plan, summary, i, got.hashes[i]) {
						formattest.Same(t, "a row", got.at(i), want)
					}
				}
			}
		}
	})
}

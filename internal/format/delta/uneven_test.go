package delta

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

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
					// Short hashes now and then collide, and the client's digest then has the piece fetched whole.
					if collides := got.hashes[i] != summary.Hashes[i] && shortHash(got.hashes[i]) == shortHash(summary.Hashes[i]); !collides {
						formattest.Same(t, "a row", got.at(i), want)
					}
				}
			}
		}
	})
}

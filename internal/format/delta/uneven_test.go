package delta

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/formattest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// swapCells gives some cells of some lines the values of the line before.
func swapCells(s formattest.Sample, l *Layout, lines [][]byte) []byte {
	o, share := newOrigin(l), s.Random.Float64()
	cells, before := make([][]byte, len(l.columns)), make([][]byte, len(l.columns))
	var text []byte
	for i, line := range lines {
		o.find(cells, line)
		o.find(before, lines[max(i-1, 0)])
		for column := range cells {
			if !slices.Contains(l.key, column) && s.Random.Float64() < share/float64(1+column%3*10) {
				cells[column] = before[column]
			}
		}
		text = l.appendLine(text, cells)
	}
	return text
}

// groupsCollide reports whether a group of the base passes for other rows of the piece. The client's digest then has the piece fetched whole.
func groupsCollide(plan *Plan, piece *Piece) bool {
	width, groups := groupHashBytes(piece.len(), plan.groupRows), map[uint64]uint64{}
	for group := range plan.groups() {
		sum := plan.hashes.ofGroup(group*plan.groupRows, plan.groupRows)
		groups[shorten(sum, width)] = sum
	}
	var theirs rowHashes
	piece.cells = piece.cellsFor(plan.hot)
	for row := range piece.len() {
		line := piece.cut(row, plan.hot)
		theirs.add(&plan.strategy, line, piece.holes)
	}
	for row := 0; len(groups) > 0 && row+plan.groupRows <= piece.len(); row++ {
		sum := theirs.ofGroup(row, plan.groupRows)
		if ours, found := groups[shorten(sum, width)]; found && ours != sum {
			return true
		}
	}
	return false
}

// Any strategy must give the piece, however badly it suits. The rows' hashes are made too long for a false match.
func FuzzUnevenComparisons(f *testing.F) {
	formattest.Fuzz(f, 32, func(t *testing.T, s formattest.Sample) {
		was, _ := s.Some()
		is, _ := s.Some()
		for _, format := range formattest.Formats {
			l := NewLayout(s.Table, format)
			earlier := slices.Concat(s.Table.Header(format), swapCells(s, l, was.Lines(format)))
			must.Equal(t, "wrong pieces from history", fetchFromHistory(l, earlier, is.Lines(format), 1+len(is.Rows)/2).spoilt, 0)
			copied := l.NewBase(bytes.NewReader(earlier))
			for lines := range slices.Chunk(is.Lines(format), 1+len(is.Rows)/3) {
				piece := newPiece(l, lines)
				ask := func(question []byte) []byte { return must.Get(piece.Reply(question)) }
				o := must.Get(l.ReadOutline(ask(OutlineQuestion()), len(piece.text)))
				plan := copied.NewPlan(o, len(piece.text), copied.AppendRows(nil, nil, o.FirstKey, o.LastKey, MostBaseBytes(len(piece.text))))
				if s.Random.IntN(3) > 0 {
					hot := slices.DeleteFunc(slices.Clone(o.fields), func(f field) bool { return slices.Contains(l.key, f.column) || s.Random.IntN(2) == 0 })
					plan.strategy = strategy{hot: hot, dense: s.Random.IntN(2) == 0, groupRows: s.Random.IntN(9), chunkBytes: leastChunkBytes * s.Random.IntN(9)}
				}
				plan.hashBytes = 8
				if made := follow(plan, ask); !groupsCollide(plan, piece) {
					formattest.Same(t, "the piece", made, piece.text)
				}
				plan.Release()
			}
		}
	})
}

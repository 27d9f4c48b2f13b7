package delta

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The node keeps nothing between questions, so the protocol has no interleavings. This tries every fate of a few rows under every kind of strategy.
func TestEveryFateOfAFewRowsUnderEveryStrategy(t *testing.T) {
	const rows, fates = 4, 5
	l, records := NewLayout(table, base.NDJSON), someRecords(rows)
	var strategies []strategy
	for _, hot := range [][]field{nil, {{column: 2, name: `"risk":`}, {column: 3}}} {
		for _, dense := range []bool{false, true} {
			for groupRows := range 3 {
				strategies = append(strategies, strategy{hot: hot, dense: dense, groupRows: groupRows, hashBytes: 4, chunkBytes: leastChunkBytes * (groupRows % 2)})
			}
		}
	}
	copied := l.NewBase(bytes.NewReader(nil))
	for choice := range fates * fates * fates * fates {
		var old, now []record
		for i, rest := 0, choice; i < rows; i, rest = i+1, rest/fates {
			was, is := records[i], maps.Clone(records[i])
			switch rest % fates {
			case 0:
				was = nil
			case 1:
				is = nil
			case 2:
				is["balance"] += "1"
			case 3:
				is["balance"], is["note"] = "0", is["note"]+"!"
			}
			old, now = append(old, was), append(now, is)
		}
		isNil := func(r record) bool { return r == nil }
		now = slices.DeleteFunc(now, isNil)
		if len(now) == 0 {
			continue
		}
		piece, text := newPiece(l, linesOf(table, base.NDJSON, now)), slices.Concat(linesOf(table, base.NDJSON, slices.DeleteFunc(old, isNil))...)
		ask := func(question []byte) []byte { return must.Get(piece.Reply(question)) }
		outline := must.Get(l.ReadOutline(ask(OutlineQuestion()), len(piece.text)))
		for _, s := range strategies {
			plan := copied.NewPlan(outline, len(piece.text), text)
			plan.strategy = s
			if !bytes.Equal(follow(plan, ask), piece.text) {
				t.Fatalf("the fates %d in base %d give a wrong piece with %+v", choice, fates, s)
			}
			plan.Release()
		}
	}
}

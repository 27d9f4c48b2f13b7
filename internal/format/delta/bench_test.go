package delta

import (
	"bytes"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// BenchmarkSecondNight times each side's work on one piece of the benchmark's second night.
func BenchmarkSecondNight(b *testing.B) {
	day := ledger.Customers{Rows: 5000, Touched: 0.99, Risks: true}
	var old []byte
	var lines [][]byte
	for id := range day.Rows {
		was, is := day.Lines(id)
		old = append(old, was...)
		if is != nil {
			lines = append(lines, is)
		}
	}
	l := NewLayout(must.Get(schema.Compile(day.Definition("t"))), base.NDJSON)
	piece, copied, replies := newPiece(l, lines), l.NewBase(bytes.NewReader(nil)), map[string][]byte{}
	var made []byte
	client := func() {
		ask := func(question []byte) []byte {
			if replies[string(question)] == nil {
				replies[string(question)] = must.Get(piece.Reply(question))
				b.Logf("%c: %d bytes up and %d down, of %d", question[0], len(question), len(replies[string(question)]), piece.wholeBytes)
			}
			return replies[string(question)]
		}
		plan := copied.NewPlan(must.Get(l.ReadOutline(ask(OutlineQuestion()), len(piece.text))), len(piece.text), old)
		must.Do(plan.TakeMatches(ask(plan.MatchQuestion())))
		question, _ := plan.CellQuestion()
		made = must.Get(plan.AppendPiece(made[:0], ask(question), nil))
		plan.Release()
	}
	client()
	node := func() {
		opened := l.NewPiece(piece.text, piece.wholeBytes).WorkWith(&encoder, func(int) {})
		for question := range replies {
			must.Get(opened.Reply([]byte(question)))
		}
	}
	for name, work := range map[string]func(){"client": client, "node": node} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(len(lines)), "ns/row")
		})
	}
}

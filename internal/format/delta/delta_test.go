package delta

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Every column is a string, so that the CSV header could pass for a row, with a key above all others.
var table = must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"key"}, Columns: []schema.Column{
	{Name: "note", Type: schema.String}, {Name: "key", Type: schema.String},
}}))

func line(format base.Format, id int, note string) []byte {
	b := table.NewBuilder()
	must.Do(errors.Join(b.Set(0, []byte(note)), b.Set(1, fmt.Appendf(nil, "%08d", id))))
	return table.AppendLine(nil, format, must.Get(b.AppendRow(nil)))
}

// fetch makes a piece as a client would, and returns how many rows it had to be sent.
func fetch(t *testing.T, format base.Format, b *Base, piece []byte) (sent int) {
	t.Helper()
	summary := must.Get(Summarize(table, format, piece))
	o := summary.Outline(int64(len(piece)))
	plan := must.Get(NewPlan(format, o, int64(len(piece)), b.AppendRows(nil, o.FirstKey, o.LastKey, 1<<30)))
	var answer []byte
	if q, _ := plan.Question(); !plan.Complete() {
		bitmaps, lacking, err := summary.Answer(q)
		lines := summary.Lines(piece, lacking)
		must.Do(err)
		answer, sent = slices.Concat(bitmaps, bytes.Join(lines, nil)), len(lines)
	}
	if got, err := plan.AppendPiece(nil, answer); err != nil || !bytes.Equal(got, piece) {
		t.Fatalf("made %d bytes that are not the piece's %d; the error is %v", len(got), len(piece), err)
	}
	return sent
}

func TestOnlyRowsThatDifferAreSent(t *testing.T) {
	for seed := range uint64(24) {
		random, format := rand.New(rand.NewPCG(seed, 0)), base.Format(seed%2)
		churn, pieceRows := []float64{0, 0.01, 0.2, 1}[seed/2%4], []int{1, 37, 2000}[seed/8]
		note := strings.Repeat("two\nlines, \"quoted\" ", 1+int(seed%3)*40) // the longest take several windows
		old, differ := table.Header(format), 0
		var lines [][]byte
		for id, gone := 0, 0; id < 5000; id++ {
			was, is := line(format, id, note), line(format, id, note)
			if random.Float64() < churn/100 {
				gone = 100
			}
			gone--
			switch {
			case gone > 0:
				is = nil
			case random.Float64() < churn:
				changed := line(format, id, "changed")
				pair := [][2][]byte{{nil, is}, {was, nil}, {was, changed}}[random.IntN(3)]
				was, is = pair[0], pair[1]
			}
			old = append(old, was...)
			if is != nil {
				lines = append(lines, is)
				if !bytes.Equal(was, is) {
					differ++
				}
			}
		}
		b, sent := NewBase(table, format, iotest.HalfReader(bytes.NewReader(old))), 0
		for piece := range slices.Chunk(lines, pieceRows) {
			sent += fetch(t, format, b, bytes.Join(piece, nil))
		}
		if sent < differ || sent > differ+differ/20 {
			t.Errorf("seed %d: %d rows were sent, and %d differ", seed, sent, differ)
		}
	}
}

func TestADamagedBaseLosesOnlyWhatIsDamaged(t *testing.T) {
	for _, format := range []base.Format{base.NDJSON, base.CSV} {
		var lines [][]byte
		for id := range 3000 {
			lines = append(lines, line(format, id, "a note"))
		}
		whole := bytes.Join(lines, nil)
		with := func(at int, other []byte) io.Reader {
			return bytes.NewReader(bytes.Join(slices.Replace(slices.Clone(lines), at, at+1, other), nil))
		}
		for name, tc := range map[string]struct {
			source io.Reader
			sent   int
		}{
			"a first row that is no row":  {with(0, []byte("\x00\xff\n")), 1},
			"a middle row that is no row": {with(1500, []byte("\x00\xff\n")), 1},
			"a key out of order":          {with(1000, line(format, 99_999, "a note")), 1},
			"megabytes with no line end":  {with(10, append(make([]byte, 2*windowBytes), '\n')), 1},
			"cut short":                   {bytes.NewReader(whole[:len(whole)-5]), 1},
			"unreadable from the middle":  {io.MultiReader(bytes.NewReader(whole[:len(whole)/2]), iotest.ErrReader(io.ErrClosedPipe)), 1500},
			"empty":                       {strings.NewReader(""), 3000},
			"of another table":            {strings.NewReader(strings.Repeat("1,2,3\n", 5000)), 3000},
		} {
			b, sent := NewBase(table, format, tc.source), 0
			for piece := range slices.Chunk(lines, 500) {
				sent += fetch(t, format, b, bytes.Join(piece, nil))
			}
			must.Equal(t, fmt.Sprint(format, ", ", name, ": rows sent"), sent, tc.sent)
		}
	}
}

// FuzzMessages checks that neither side can be made to fail, other than with an error, by what the other sends.
func FuzzMessages(f *testing.F) {
	var old, piece []byte
	for id := range 40 {
		old, piece = append(old, line(base.CSV, id, "a")...), append(piece, line(base.CSV, id, string(rune('a'+id/30)))...)
	}
	summary := must.Get(Summarize(table, base.CSV, piece))
	outline := summary.Outline(1000)
	question, _ := must.Get(NewPlan(base.CSV, outline, int64(len(piece)), old)).Question()
	bitmaps, lacking, _ := summary.Answer(question)
	lines := summary.Lines(piece, lacking)
	f.Add(must.Get(outline.MarshalMsg(nil)), must.Get(question.MarshalMsg(nil)), slices.Concat(bitmaps, bytes.Join(lines, nil)))
	f.Fuzz(func(t *testing.T, outline, question, answer []byte) {
		var q Question
		if _, err := q.UnmarshalMsg(question); err == nil {
			_, _, _ = summary.Answer(q)
		}
		var o Outline
		if _, err := o.UnmarshalMsg(outline); err != nil {
			return
		}
		if plan, err := NewPlan(base.CSV, o, int64(len(piece)), old); err == nil {
			plan.Question()
			if made, _ := plan.AppendPiece(nil, answer); len(made) > 3*len(old)+len(answer) {
				t.Fatalf("made %d bytes from %d and %d", len(made), len(old), len(answer))
			}
		}
	})
}

// Package formattest makes large, uneven tables for the tests of encoders.
//
// Encoders choose by samples, and have paths for sizes that tidy data never reaches. So in these tables a column's
// manner changes part of the way down, a few values are far more common or far longer than the rest, and nulls come in runs.
package formattest

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Formats lists the formats of text.
var Formats = []base.Format{base.NDJSON, base.CSV}

// Sample is some rows of a table, in key order.
type Sample struct {
	Table *schema.Table
	Rows  []schema.Row
	// Cells has the texts from which each row was built, and nil for a null.
	Cells [][][]byte
	// Random is for the test's own choices.
	Random *rand.Rand
}

// Fuzz has check try the samples of the first few seeds. With go test -fuzz it goes on to other seeds and sizes, and mixes the fuzzer's text into the values.
func Fuzz(f *testing.F, seeds uint64, check func(*testing.T, Sample)) {
	for seed := range seeds {
		f.Add(seed, uint8(255-seed%4*40), "")
	}
	f.Fuzz(func(t *testing.T, seed uint64, size uint8, text string) {
		check(t, New(seed, int(math.Exp2(6+float64(size)/16)), text)) // up to 4 MB, as a piece has
	})
}

// New returns a sample of about so many bytes of NDJSON, with at least one row. The text adds to the seed, and some strings have parts of it.
func New(seed uint64, size int, text string) Sample {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(text))))), extra: strings.SplitAfter(strings.ToValidUTF8(text[:min(len(text), 1000)], "?"), " ")}
	def, cells := g.table()
	wanted := size
	s := Sample{Table: must.Get(schema.Compile(def)), Random: g.Rand}
	for b, i := s.Table.NewBuilder(), 0; size > 0; i++ {
		b.Reset()
		texts := make([][]byte, len(cells))
		for column, cell := range cells {
			if value, ok := cell(i); ok {
				texts[column] = []byte(value)
				must.Do(b.Set(column, texts[column]))
			}
		}
		row, err := b.AppendRow(nil)
		if base.CodeOf(err) == base.TooLarge {
			return New(g.Uint64(), wanted, text)
		}
		s.Rows, s.Cells = append(s.Rows, must.Get(row, err)), append(s.Cells, texts)
		size -= int(s.Table.Measure(row).In[base.NDJSON].Bytes)
	}
	return s
}

// Lines returns the text of each row.
func (s Sample) Lines(f base.Format) (lines [][]byte) {
	for _, row := range s.Rows {
		lines = append(lines, s.Table.AppendLine(nil, f, row))
	}
	return lines
}

// Text returns the text of all rows.
func (s Sample) Text(f base.Format) []byte { return bytes.Join(s.Lines(f), nil) }

// Some returns a few, many or all of the rows, singly or in runs, and their numbers. There is at least one.
func (s Sample) Some() (some Sample, numbers []int) {
	g := generator{Rand: s.Random}
	some = Sample{Table: s.Table, Random: s.Random}
	taken, always := g.inRuns(pick(g.Rand, 0.01, 0.5, 0.99, 1)), g.IntN(len(s.Rows))
	for i, row := range s.Rows {
		if taken() || i == always {
			some.Rows, some.Cells, numbers = append(some.Rows, row), append(some.Cells, s.Cells[i]), append(numbers, i)
		}
	}
	return some, numbers
}

// Same fails a test unless two texts are equal, and shows where they part.
func Same(t *testing.T, what string, got, want []byte) {
	t.Helper()
	if bytes.Equal(got, want) {
		return
	}
	at := 0
	for at < min(len(got), len(want)) && got[at] == want[at] {
		at++
	}
	from := max(at-40, 0)
	t.Fatalf("%s differs at byte %d of %d: got %.120q, want %.120q", what, at, len(want), got[from:], want[from:])
}

type generator struct {
	*rand.Rand
	extra []string // words
}

func pick[T any](r *rand.Rand, list ...T) T { return list[r.IntN(len(list))] }

// skewed returns a number below n. Each power of two is as likely as any other, so small numbers are far more common.
func (g *generator) skewed(n int) int { return int(math.Pow(float64(n+1), g.Float64())) - 1 }

// inRuns returns a function that is true for about a share of its calls, which may come in long runs.
func (g *generator) inRuns(share float64) func() bool {
	longest, left, is := pick(g.Rand, 1, 1, 40, 5000), 0, false
	return func() bool {
		left--
		if left < 0 {
			left, is = g.skewed(longest), g.Float64() < share
		}
		return is
	}
}

// cell returns a column's text in row i, or false for a null.
type cell func(i int) (string, bool)

func (g *generator) table() (def schema.Definition, cells []cell) {
	def = schema.Definition{Name: "t", PrimaryKey: []string{"id"}}
	width := pick(g.Rand, 1, 1, 1, 2, 3, 8, 40, 300)
	for i := range width {
		c := schema.Column{Name: fmt.Sprint(pick(g.Rand, "c", "booked at ", `a "b", \é`, strings.Repeat("n", g.skewed(200))), i), Nullable: g.IntN(2) == 0}
		c.Type = pick(g.Rand, schema.String, schema.String, schema.String, schema.String, schema.String, schema.JSON, schema.Bytes,
			schema.Int64, schema.Decimal, schema.Float64, schema.Bool, schema.Timestamp, schema.Date, schema.UUID)
		if c.Type == schema.Decimal {
			c.Scale = new(pick(g.Rand, 0, 2, 2, g.IntN(schema.MaxDigits+1)))
		}
		def.Columns, cells = append(def.Columns, c), append(cells, g.cell(c))
	}
	key, layout := schema.Column{Name: "id", Type: schema.Int64}, "%d"
	if g.IntN(3) == 0 {
		key.Type, layout = schema.String, pick(g.Rand, "%08x", "acme/orders/%012d", strings.Repeat("long, ", 40)+"%09d")
	}
	at, step := g.IntN(width+1), 1+g.skewed(1000)
	def.Columns = slices.Insert(def.Columns, at, key)
	return def, slices.Insert(cells, at, func(i int) (string, bool) { return fmt.Sprintf(layout, i*step), true })
}

func (g *generator) cell(c schema.Column) cell {
	usual, other := g.values(c), g.values(c)
	isOther, isNull := g.inRuns(pick(g.Rand, 0, 0, 0, 0.0005, 0.02, 0.5)), g.inRuns(pick(g.Rand, 0, 0.001, 0.3, 0.3, 0.99, 1))
	return func(i int) (string, bool) {
		switch {
		case c.Nullable && isNull():
			return "", false
		case isOther():
			return other(i), true
		}
		return usual(i), true
	}
}

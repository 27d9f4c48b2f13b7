package columns

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// sample is some rows of a table.
type sample struct {
	name  string
	table *schema.Table
	rows  []schema.Row
}

func (s sample) text(f base.Format) (text []byte) {
	for _, row := range s.rows {
		text = s.table.AppendLine(text, f, row)
	}
	return text
}

func (s sample) block(e *Encoder) []byte {
	e.Reset(s.table)
	for _, row := range s.rows {
		e.Add(row)
	}
	return e.AppendBlock(nil, func(int) {})
}

// newSample parses rows until they make so many bytes of JSON.
func newSample(name string, def schema.Definition, bytes int, row func(i int) []byte) sample {
	s := sample{name: name, table: must.Get(schema.Compile(def))}
	for bytes > 0 {
		line := row(len(s.rows))
		s.rows, bytes = append(s.rows, must.Get(s.table.ParseRow(nil, line))), bytes-len(line)
	}
	return s
}

func ledgerSample(width int, key ledger.KeyShape, bytes int) sample {
	return benchSample(fmt.Sprint("ledger-", width, "-", key), ledger.Spec{Width: width, Key: key}, bytes)
}

func shapeSample(shape ledger.Shape, bytes int) sample {
	return benchSample(string(shape), ledger.Spec{Width: 256, Key: ledger.IntKey, Shape: shape}, bytes)
}

func benchSample(name string, spec ledger.Spec, bytes int) sample {
	spec.Seed, spec.Rows = 1, 50_000_000
	l := must.Get(ledger.New(spec))
	return newSample(name, l.Table("t"), bytes, func(i int) []byte {
		return l.AppendJSON(nil, l.Row(l.ID(20_000_000+int64(i)), 0))
	})
}

// madeUp is a column, and a way to make its value in row i.
type madeUp struct {
	kind  schema.Type
	value func(r *rand.Rand, i int) any
}

// madeUpSample has an id, and then the given columns, which are nullable.
func madeUpSample(name string, seed uint64, bytes int, columns ...madeUp) sample {
	def := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
	for i, c := range columns {
		def.Columns = append(def.Columns, schema.Column{Name: fmt.Sprint("column_", i), Type: c.kind, Nullable: true})
	}
	r := rand.New(rand.NewPCG(seed, 0))
	return newSample(name, def, bytes, func(i int) []byte {
		row := map[string]any{"id": i}
		for j, c := range columns {
			row[def.Columns[j+1].Name] = c.value(r, i)
		}
		return must.Get(json.Marshal(row))
	})
}

func oneOf(kind schema.Type, values ...any) madeUp {
	return madeUp{kind, func(r *rand.Rand, _ int) any { return values[r.IntN(len(values))] }}
}

func (m madeUp) orNull(share float64) madeUp {
	return madeUp{m.kind, func(r *rand.Rand, i int) any {
		if r.Float64() < share {
			return nil
		}
		return m.value(r, i)
	}}
}

func printed(kind schema.Type, format string, number func(r *rand.Rand, i int) []any) madeUp {
	return madeUp{kind, func(r *rand.Rand, i int) any { return fmt.Sprintf(format, number(r, i)...) }}
}

func noise(bytes int) madeUp {
	return madeUp{schema.String, func(r *rand.Rand, _ int) any {
		raw := make([]byte, bytes*3/4)
		for i := range raw {
			raw[i] = byte(r.Uint32())
		}
		return base64.StdEncoding.EncodeToString(raw)
	}}
}

// phrases makes strings of up to so many of the given parts.
func phrases(most int, parts ...string) madeUp {
	return madeUp{schema.String, func(r *rand.Rand, _ int) any {
		var phrase strings.Builder
		for range r.IntN(most + 1) {
			phrase.WriteString(parts[r.IntN(len(parts))])
		}
		return phrase.String()
	}}
}

func twoNumbers(r *rand.Rand, _ int) []any { return []any{r.Uint64(), r.Uint64() >> 20} }

var (
	amounts  = printed(schema.Decimal, "%d.%02d", func(r *rand.Rand, _ int) []any { return []any{int(r.NormFloat64() * 500), r.IntN(100)} })
	prices   = madeUp{schema.Float64, func(r *rand.Rand, _ int) any { return float64(r.IntN(100_000)) / 100 }}
	measures = madeUp{schema.Float64, func(r *rand.Rand, _ int) any { return r.NormFloat64() }}
	seconds  = madeUp{schema.Timestamp, func(r *rand.Rand, i int) any { return time.Unix(int64(1.8e9+3*i+r.IntN(9)), 0).UTC() }}
	paths    = printed(schema.String, "https://example.com/users/%d/orders/%d", func(r *rand.Rand, i int) []any { return []any{i / 7, r.IntN(1e6)} })
	flags    = oneOf(schema.Bool, true, false, false)
)

// retyped makes values of another type from a column of strings.
func (m madeUp) retyped(kind schema.Type, convert func(string) any) madeUp {
	return madeUp{kind, func(r *rand.Rand, i int) any { return convert(m.value(r, i).(string)) }}
}

// everyKind reaches every encoding, and the edges of every type.
var everyKind = func() []madeUp {
	all := append(slices.Clone(firstKinds),
		oneOf(schema.Date, "0001-01-01", "9999-12-31", "1969-12-31", "2028-02-29"),
		oneOf(schema.UUID, "00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff", "7fffffff-ffff-ffff-8000-000000000000"),
		printed(schema.UUID, "%08x-0000-7000-8000-%012x", func(r *rand.Rand, i int) []any { return []any{i, r.Uint64() >> 16} }),
		oneOf(schema.JSON, 1, true, "", []int{}),
		madeUp{schema.Bytes, noise(40).value},
	)
	for _, m := range firstKinds {
		if m.kind == schema.String {
			all = append(all, m.retyped(schema.Bytes, func(s string) any { return []byte(s + "\xff")[:len(s)+len(s)%2] }),
				m.retyped(schema.JSON, func(s string) any { return map[string]any{"a": s} }))
		}
	}
	return all
}()

// firstKinds are the columns of the golden block.
var firstKinds = []madeUp{
	amounts, prices, measures, seconds, paths, flags, noise(30),
	oneOf(schema.Int64, int64(math.MinInt64), int64(math.MaxInt64), 0, -1),
	oneOf(schema.Int64, int64(math.MinInt64), int64(math.MaxInt64)),
	{schema.Int64, func(r *rand.Rand, _ int) any { return int64(r.Uint64()) >> r.IntN(64) }},
	{schema.Int64, func(_ *rand.Rand, i int) any { return -1000 * i }},
	oneOf(schema.Decimal, strings.Repeat("9", 36)+".99", "-"+strings.Repeat("9", 36)+".99", "92233720368547758.08", "-0.01", "0"),
	oneOf(schema.Float64, math.Copysign(0, -1), 0, 1.5),
	oneOf(schema.Float64, math.MaxFloat64, math.SmallestNonzeroFloat64, 1e21, 1e-7, -1<<53),
	oneOf(schema.Timestamp, "0000-01-01T00:00:00Z", "9999-12-31T23:59:59.999999Z", "1969-12-31T23:59:59.999999Z"),
	oneOf(schema.String, "", `\.`, `a "b", c`, "two\nlines", "\x00", "é"),
	oneOf(schema.String, ""),
	oneOf(schema.String, "a\x00b"),
	printed(schema.String, "%016x-%011x", twoNumbers),
	printed(schema.String, `"%016X,%011X"`, twoNumbers),
	printed(schema.String, "a prefix of more than sixteen bytes %[1]016x%[2]016x%[1]016x and a long suffix after it", twoNumbers),
	phrases(12, "the ", "quick ", "brown", "fox. ", "Übergrößenträger ", "日本語"),
	phrases(12, "the ", `"quoted" `, "a, b ", "line\n", `\`, "."),
	phrases(2, `\`, ".", "x"),
	phrases(1, "a", "b"),
}

// pieces are like those of real tables, in size and content.
func pieces(bytes int) []sample {
	sparse := make([]madeUp, 200)
	for i := range sparse {
		sparse[i] = []madeUp{amounts, flags, paths, seconds}[i%4].orNull(0.9)
	}
	return []sample{
		ledgerSample(256, ledger.IntKey, bytes),
		ledgerSample(256, ledger.StringKey, bytes),
		ledgerSample(1667, ledger.IntKey, bytes),
		ledgerSample(ledger.MaxWidth, ledger.IntKey, bytes),
		shapeSample(ledger.Tickets, bytes),
		shapeSample(ledger.Events, bytes),
		madeUpSample("orders", 1, bytes, amounts, amounts.orNull(0.7), prices, seconds, paths, flags),
		madeUpSample("measurements", 1, bytes, seconds, measures, measures, measures.orNull(0.1)),
		madeUpSample("sparse", 1, bytes, sparse...),
		madeUpSample("noise", 1, bytes, noise(200)),
		madeUpSample("noise-1MB", 1, bytes, noise(1_000_000)),
	}
}

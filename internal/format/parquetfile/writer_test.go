package parquetfile

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestParquetRefusesRowsThatDoNotFitTheExport(t *testing.T) {
	row, _, _ := strings.Cut(everyValue, "\n")
	for name, lines := range map[string]string{
		"too few rows":     "",
		"an open line":     row + "\n{",
		"a missing column": `{"id":1}` + "\n",
		"another column":   strings.Replace(row, "rate", "fee", 1) + "\n",
		"an open string":   strings.Split(row, "é")[0] + "\n",
		"a huge integer":   strings.Replace(row, "-9223372036854775808", "9223372036854775808", 1) + "\n",
		"a null key":       strings.Replace(row, "-9223372036854775808", "null", 1) + "\n",
		"another type":     strings.Replace(row, "true", `"yes"`, 1) + "\n",
	} {
		w, err := NewWriter(io.Discard, Export{Table: everyType, Rows: 1}, 0)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.WriteString(w, lines); err == nil && w.Close(nil) == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// randomExport returns a table with a column of each type, and its lines. The seed decides how often values are null or repeat.
func randomExport(seed uint64, rows int) (schema.Definition, [][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	definition := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
	makers := map[schema.Type]func(n int64) any{
		schema.Int64:     func(n int64) any { return n },
		schema.Decimal:   func(n int64) any { return fmt.Sprintf("%d%d.5", n, uint64(n)%1e15) },
		schema.Float64:   func(n int64) any { return math.Ldexp(float64(n), int(n%200)) },
		schema.Bool:      func(n int64) any { return n%2 == 0 },
		schema.Timestamp: func(n int64) any { return time.UnixMicro(n % 6e16).UTC() },
		schema.Date:      func(n int64) any { return time.UnixMicro(n % 6e16).UTC().Format(time.DateOnly) },
		schema.UUID: func(n int64) any {
			return fmt.Sprintf("%08x-0000-4000-%04x-%012x", uint32(n), uint16(n), uint32(n>>32))
		},
		schema.JSON: func(n int64) any {
			return []any{n, "}\",\\", map[string]any{"a": []any{n, nil, "]"}}, true}[uint64(n)%4]
		},
		schema.Bytes: func(n int64) any { return binary.AppendVarint(nil, n)[1:] },
		schema.String: func(n int64) any {
			return fmt.Sprintf([]string{"%x", "%.0s", "\"%d\\\n", "é%0300d"}[uint64(n)%4], []any{n, "", n, n}[uint64(n)%4])
		},
	}
	var cells []func() any
	for _, kind := range slices.Sorted(maps.Keys(makers)) {
		nulls, bits := []float64{0, 0.01, 0.5, 1}[random.IntN(4)], []int{1, 3, 11, 64}[random.IntN(4)]
		definition.Columns = append(definition.Columns, schema.Column{Name: string(kind), Type: kind, Nullable: nulls > 0})
		cells = append(cells, func() any {
			if random.Float64() < nulls {
				return nil
			}
			return makers[kind](int64(random.Uint64()) >> (64 - bits))
		})
	}
	table, lines := must.Get(schema.Compile(definition)), make([][]byte, rows)
	for id := range lines {
		object := map[string]any{"id": id}
		for i, cell := range cells {
			object[definition.Columns[i+1].Name] = cell()
		}
		lines[id] = table.AppendLine(nil, base.NDJSON, must.Get(table.ParseRow(nil, must.Get(json.Marshal(object)))))
	}
	return definition, lines
}

func TestAFileIsTheSameWhereverItWasContinued(t *testing.T) {
	type end struct{ lines, size int }
	for seed := range uint64(12) {
		table, lines := randomExport(seed, 600)
		text := bytes.Join(lines, nil)
		write := func(prefix []byte, from, workers int) (_ []byte, ends []end) {
			file := bytes.NewBuffer(slices.Clone(prefix))
			w := must.Get(NewWriter(file, Export{Table: table, Rows: int64(len(lines)), Bytes: int64(len(text))}, int64(len(prefix))))
			w.workers = workers
			for i := from; i < len(lines); i++ {
				must.Get(w.Write(lines[i]))
				must.Do(w.Mark(func() { ends = append(ends, end{i + 1, file.Len()}) }))
			}
			must.Do(w.Close(bytes.NewReader(prefix)))
			return file.Bytes(), ends
		}
		whole, ends := write(nil, 0, 1)
		must.Equal(t, "whether the file holds the text", must.Get(unpacked(t, whole)) == string(text), true)
		must.Equal(t, "row groups", len(ends), leastGroups)
		for _, e := range []end{{}, ends[0], ends[leastGroups/2], ends[leastGroups-1]} {
			if continued, _ := write(whole[:e.size], e.lines, 3); !bytes.Equal(continued, whole) {
				t.Errorf("seed %d: the file differs if it is continued after line %d", seed, e.lines)
			}
		}
	}
}

// Readers pass over row groups by these figures, so a wrong one loses rows from a query's answer.
func TestStatisticsDescribeTheValues(t *testing.T) {
	for seed := range uint64(24) {
		rows := 200
		if seed < 2 {
			rows = 25_000 // for several pages in a chunk
		}
		table, lines := randomExport(seed, rows)
		text := string(bytes.Join(lines, nil))
		file := parquetOf(table, text)
		must.Equal(t, "whether the file holds the text", must.Get(unpacked(t, file)) == text, true)
		checkStatistics(t, must.Get(parquet.OpenFile(bytes.NewReader(file), int64(len(file)))))
	}
}

func checkStatistics(t *testing.T, file *parquet.File) {
	t.Helper()
	reader := parquet.NewReader(file)
	for _, group := range file.RowGroups() {
		all := make([]parquet.Row, group.NumRows())
		for read := range all {
			n, _ := reader.ReadRows(all[read : read+1])
			must.Equal(t, "rows read", n, 1)
			all[read] = all[read].Clone()
		}
		for i, chunk := range group.ColumnChunks() {
			var values []parquet.Value
			for _, row := range all {
				if !row[i].IsNull() {
					values = append(values, row[i])
				}
			}
			stated, compare, name := chunk.(*parquet.FileColumnChunk), chunk.Type().Compare, file.Schema().Fields()[i].Name()
			must.Equal(t, "nulls", int(stated.NullCount()), len(all)-len(values))
			if least, most, ok := stated.Bounds(); ok {
				if compare(least, slices.MinFunc(values, compare)) != 0 || compare(most, slices.MaxFunc(values, compare)) != 0 {
					t.Errorf("column %s has the wrong bounds %v and %v", name, least, most)
				}
			} else if len(values) > 0 && max(len(slices.MinFunc(values, compare).Bytes()), len(slices.MaxFunc(values, compare).Bytes())) <= maxBoundBytes {
				t.Errorf("column %s has no bounds", name)
			}
		}
	}
}

// pandas reads a column of integers as floats once it has a null, unless this label says otherwise.
func TestAFileTellsPandasOfItsNullableIntegers(t *testing.T) {
	table := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64, Nullable: true}}}
	const text = `{"id":1,"n":1700000000000000001}` + "\n" + `{"id":2,"n":null}` + "\n"
	file := parquetOf(table, text)
	label, _ := must.Get(parquet.OpenFile(bytes.NewReader(file), int64(len(file)))).Lookup("pandas")
	for _, column := range []string{`"name":"id","numpy_type":"int64"`, `"name":"n","numpy_type":"Int64"`} {
		must.Equal(t, "the label has "+column, strings.Contains(label, column), true)
	}
	must.Equal(t, "the text", must.Get(unpacked(t, file)), text)
}

package parquetfile

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

func partOf(def schema.Definition, lines [][]byte) (PartSpec, []schema.Row) {
	part, rows := PartSpec{Table: must.Get(schema.Compile(def)), GiveWay: func() {}}, make([]schema.Row, len(lines))
	for i, line := range lines {
		rows[i] = must.Get(part.Table.ParseRow(nil, line))
		part.Totals.Add(part.Table.Measure(rows[i]))
	}
	return part, rows
}

func (w *PartWriter) write(part PartSpec, rows []schema.Row) []byte {
	must.Do(w.Begin(part))
	for _, row := range rows {
		must.Do(w.Add(row))
	}
	return must.Get(w.Finish())
}

func BenchmarkPart(b *testing.B) {
	for _, shape := range []ledger.Shape{ledger.Accounts, ledger.Tickets, ledger.Events} {
		b.Run(string(shape), func(b *testing.B) {
			l := must.Get(ledger.New(ledger.Spec{Seed: 1, Rows: 1 << 20, Width: 256, Key: ledger.IntKey, Shape: shape}))
			var lines [][]byte
			for size := 0; size < groupBytes; size += len(lines[len(lines)-1]) {
				lines = append(lines, l.AppendJSON(nil, l.Row(l.ID(int64(len(lines))), 0)))
			}
			part, rows := partOf(l.Table("t"), lines)
			w, size := new(PartWriter), 0
			for b.Loop() {
				size = len(w.write(part, rows))
			}
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*1e9/groupBytes, "s/GB")
			b.ReportMetric(float64(size)*1e3/groupBytes, "MB/GB")
		})
	}
}

func TestAPartHasItsRowsAndTheirBounds(t *testing.T) {
	quick.SkipUnlessLong(t)
	used := new(PartWriter)
	for seed, count := range []int{0, 1, 7, 300, 40_000, 70_000} {
		def, lines := randomExport(uint64(seed), count)
		part, rows := partOf(def, lines)
		groups := min(count, 1+seed%2)
		part.Totals.In[base.NDJSON].Bytes = int64(groups) * groupBytes
		made := used.write(part, rows)
		if text := must.Get(AppendPartText(t.Context(), nil, made)); !bytes.Equal(text, bytes.Join(lines, nil)) {
			t.Fatalf("a part of %d rows gives other text", count)
		}
		if !bytes.Equal(made, new(PartWriter).write(part, rows)) {
			t.Fatalf("a part of %d rows depends on what its writer made before", count)
		}
		file := must.Get(parquet.OpenFile(bytes.NewReader(made), int64(len(made))))
		must.Equal(t, "columns", len(file.Schema().Fields()), len(def.Columns))
		must.Equal(t, "row groups", len(file.RowGroups()), groups)
		checkStatistics(t, file)
		must.Do(used.Begin(part))
		for _, row := range rows[:count/3] {
			must.Do(used.Add(row)) // and it is abandoned
		}
	}
}

func TestAColumnOutgrowsItsDictionary(t *testing.T) {
	def := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64}, {Name: "s", Type: schema.String}, {Name: "late", Type: schema.Int64, Nullable: true},
	}}
	var lines [][]byte
	for i := range 200_000 {
		value, late := 100_000+i%9, "null"
		if i >= 50_000 {
			value = i
		}
		if i >= 190_000 {
			late = "7"
		}
		lines = append(lines, fmt.Appendf(nil, `{"id":%d,"n":%d,"s":"%d","late":%s}`+"\n", i, value, value, late))
	}
	made := new(PartWriter).write(partOf(def, lines))
	if text := must.Get(AppendPartText(t.Context(), nil, made)); !bytes.Equal(text, bytes.Join(lines, nil)) {
		t.Fatal("the part gives other text")
	}
	file := must.Get(parquet.OpenFile(bytes.NewReader(made), int64(len(made))))
	for i, want := range []bool{false, true, true, false} {
		must.Equal(t, "a dictionary for "+def.Columns[i].Name, hasDictionary(&file.Metadata().RowGroups[0].Columns[i].MetaData), want)
	}
	checkStatistics(t, file)
}

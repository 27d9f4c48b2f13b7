package pull

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var everyType = client.Table{Name: "ledger", PrimaryKey: []string{"id"}, Columns: []client.Column{
	{Name: "id", Type: schema.Int64},
	{Name: "balance", Type: schema.Decimal, Scale: new(2), Nullable: true},
	{Name: "rate", Type: schema.Float64},
	{Name: "open", Type: schema.Bool},
	{Name: "a.memo", Type: schema.String, Nullable: true},
	{Name: "at", Type: schema.Timestamp},
}}

const everyValue = `{"id":-9223372036854775808,"balance":"-0.01","rate":1e-7,"open":true,"a.memo":"a\"\\\n\u0000é","at":"1969-12-31T23:59:59.999999Z"}
{"id":0,"balance":null,"rate":-0,"open":false,"a.memo":null,"at":"9999-12-31T23:59:59.999999Z"}
{"id":9223372036854775807,"balance":"999999999999999999999999999999999999.99","rate":0.1,"open":false,"a.memo":"","at":"1970-01-01T00:00:00.000000Z"}
`

func TestParquetKeepsTypesOrderAndValues(t *testing.T) {
	p := newPullTest(t)
	p.cluster.SetTable(everyType)
	p.want = p.cluster.SetPieces([][]byte{[]byte(everyValue)})
	p.job.Container = Parquet
	p.finish(1, "")
	written := p.read(p.paths.target)

	var streamed bytes.Buffer
	_, err := p.job.ToWriter(t.Context(), &streamed)
	p.must(err)

	for _, data := range [][]byte{written, streamed.Bytes()} {
		reader := parquet.NewReader(bytes.NewReader(data))
		const wantSchema = "message ledger { required int64 id (INT(64,true)); " +
			"optional fixed_len_byte_array(16) balance (DECIMAL(38,2)); required double rate; required boolean open; " +
			"optional binary a.memo (STRING); required int64 at (TIMESTAMP(isAdjustedToUTC=true,unit=MICROS)); }"
		if got := strings.Join(strings.Fields(reader.Schema().String()), " "); got != wantSchema {
			t.Errorf("the schema is\n%s, want\n%s", got, wantSchema)
		}
		rows := make([]parquet.Row, 4)
		n, _ := reader.ReadRows(rows)
		var got []string
		for _, r := range rows[:n] {
			got = append(got, fmt.Sprintf("%d %x/%v %v %v %q/%v %d", r[0].Int64(), r[1].ByteArray(), r[1].IsNull(),
				r[2].Double(), r[3].Boolean(), r[4].ByteArray(), r[4].IsNull(), r[5].Int64()))
		}
		want := []string{
			fmt.Sprint(math.MinInt64) + ` ffffffffffffffffffffffffffffffff/false 1e-07 true "a\"\\\n\x00é"/false -1`,
			`0 /true -0 false ""/true 253402300799999999`,
			fmt.Sprint(math.MaxInt64) + ` 4b3b4ca85a86c47a098a223fffffffff/false 0.1 false ""/false 0`,
		}
		if !slices.Equal(got, want) {
			t.Errorf("the rows are\n%q, want\n%q", got, want)
		}
	}
}

func TestParquetRefusesRowsThatDoNotFitTheExport(t *testing.T) {
	row, _, _ := strings.Cut(everyValue, "\n")
	for name, lines := range map[string]string{
		"too few rows":     "",
		"an open line":     row + "\n{",
		"a missing column": `{"id":1}` + "\n",
		"another column":   strings.Replace(row, "rate", "fee", 1) + "\n",
		"another type":     strings.Replace(row, "true", `"yes"`, 1) + "\n",
	} {
		w, err := newParquetWriter(io.Discard, client.Export{Rows: 1, Schema: &everyType})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.WriteString(w, lines); err == nil && w.Close() == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestParquetIsTheSameHoweverItsTextIsCutAndShared(t *testing.T) {
	const rows = 3000
	var text []byte
	for i := range rows {
		text = fmt.Appendf(text, `{"id":%d,"balance":null,"rate":1,"open":true,"a.memo":"%x","at":"1970-01-01T00:00:00.000000Z"}`+"\n", i, i*i)
	}
	convert := func(workers, writeBytes int) []byte {
		var file bytes.Buffer
		w := must.Get(newParquetWriter(&file, client.Export{Rows: rows, Schema: &everyType}))
		w.groupBytes, w.workers = 20_000, workers
		for part := range slices.Chunk(text, writeBytes) {
			must.Get(w.Write(part))
		}
		must.Do(w.Close())
		return file.Bytes()
	}
	file := convert(1, len(text))
	must.Equal(t, "whether three workers and short writes give the same file", bytes.Equal(convert(3, 7), file), true)
	opened := must.Get(parquet.OpenFile(bytes.NewReader(file), int64(len(file))))
	must.Equal(t, "row groups", len(opened.RowGroups()), 15)
	reader, row := parquet.NewReader(opened), make([]parquet.Row, 1)
	for i := range rows {
		n, _ := reader.ReadRows(row)
		must.Equal(t, "a row", fmt.Sprintf("%d %d %s", n, row[0][0].Int64(), row[0][4].ByteArray()), fmt.Sprintf("1 %d %x", i, i*i))
	}
}

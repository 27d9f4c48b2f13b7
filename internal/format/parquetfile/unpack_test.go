package parquetfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var everyType = schema.Definition{Name: "ledger", PrimaryKey: []string{"id"}, Columns: []schema.Column{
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

func parquetOf(table schema.Definition, lines string) []byte {
	var file bytes.Buffer
	w := must.Get(NewWriter(&file, Export{Table: table, Rows: int64(strings.Count(lines, "\n")), Bytes: int64(len(lines))}, 0))
	must.Get(io.WriteString(w, lines))
	must.Do(w.Close(nil))
	return file.Bytes()
}

func unpacked(t *testing.T, file []byte) (string, error) {
	var text strings.Builder
	_, err := Unpack(t.Context(), &text, bytes.NewReader(file), int64(len(file)))
	return text.String(), err
}

func TestAFileUnpacksToItsExport(t *testing.T) {
	texts := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "essay", Type: schema.String}, {Name: "id", Type: schema.String}}}
	scales := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "whole", Type: schema.Decimal, Scale: new(0)}, {Name: "part", Type: schema.Decimal, Scale: new(38)}, {Name: "id", Type: schema.Timestamp},
	}}
	nines := strings.Repeat("9", 38)
	for name, tc := range map[string]struct {
		table schema.Definition
		lines string
	}{
		"every type": {everyType, everyValue},
		"many rows":  {everyType, strings.Repeat(everyValue, 5000)},
		"no rows":    {everyType, ""},
		"scales":     {scales, `{"whole":"-` + nines + `","part":"-0.` + nines + `","id":"0000-01-01T00:00:00.000000Z"}` + "\n"},
		"a first column that is too long for a key": {texts,
			`{"essay":"","id":"a"}` + "\n" + `{"essay":"` + strings.Repeat("x", 5000) + `","id":"b"}` + "\n"},
	} {
		t.Run(name, func(t *testing.T) {
			must.Equal(t, "whether the text is the same", must.Get(unpacked(t, parquetOf(tc.table, tc.lines))) == tc.lines, true)
		})
	}
}

func TestDamagedParquetPassesOnlyWithTheSameValues(t *testing.T) {
	whole := parquetOf(everyType, everyValue)
	values := func(file []byte) []parquet.Row {
		rows := make([]parquet.Row, 4)
		n, _ := parquet.NewReader(bytes.NewReader(file)).ReadRows(rows)
		return rows[:n]
	}
	for bit := range 8 * len(whole) {
		file := slices.Clone(whole)
		file[bit/8] ^= 1 << (bit % 8)
		got, err := unpacked(t, file)
		if err == nil && got == everyValue && !slices.EqualFunc(values(file), values(whole), parquet.Row.Equal) {
			t.Errorf("a change of bit %d went unnoticed", bit)
		}
	}
}

// Other readers go by the footer's counts, least and greatest values and older names of types, which unpacking the values does not use.
func TestEveryWrongBitOfAFooterIsNoticed(t *testing.T) {
	whole := parquetOf(everyType, everyValue)
	start := len(whole) - 8 - int(binary.LittleEndian.Uint32(whole[len(whole)-8:]))
	isName := func(at int, name string) bool {
		from := start + bytes.Index(whole[start:], []byte(name))
		return from <= at && at < from+len(name)
	}
	writer := must.Get(parquet.OpenFile(bytes.NewReader(whole), int64(len(whole)))).Metadata().CreatedBy
	for bit := 8 * start; bit < 8*len(whole); bit++ {
		file := slices.Clone(whole)
		file[bit/8] ^= 1 << (bit % 8)
		if got, err := unpacked(t, file); err == nil && got == everyValue && !isName(bit/8, everyType.Name) && !isName(bit/8, writer) {
			t.Errorf("a change of bit %d of the footer went unnoticed", bit-8*start)
		}
	}
}

// Other readers go by a page's sizes, counts and encodings too.
func TestEveryWrongBitOfAPageIsNoticed(t *testing.T) {
	whole := parquetOf(everyType, strings.Repeat(everyValue, 100))
	group := must.Get(parquet.OpenFile(bytes.NewReader(whole), int64(len(whole)))).Metadata().RowGroups[0]
	must.Equal(t, "whether the strings have a dictionary", hasDictionary(&group.Columns[4].MetaData), true)
	for bit := range 8 * (group.FileOffset + group.TotalCompressedSize) {
		file := slices.Clone(whole)
		file[bit/8] ^= 1 << (bit % 8)
		if _, err := unpacked(t, file); err == nil {
			t.Errorf("a change of bit %d went unnoticed", bit)
		}
	}
}

func TestParquetOfOtherTypesIsRefused(t *testing.T) {
	var file bytes.Buffer
	if err := parquet.Write(&file, []struct{ Small int32 }{{1}}, parquet.Compression(&parquet.Zstd)); err != nil {
		t.Fatal(err)
	}
	if _, err := unpacked(t, file.Bytes()); err == nil || !strings.Contains(err.Error(), `"Small"`) {
		t.Errorf("got %v", err)
	}
}

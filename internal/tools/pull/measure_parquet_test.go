package pull

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

func parquetOf(t *testing.T, table client.Table, lines string) []byte {
	t.Helper()
	var file bytes.Buffer
	w, err := newParquetWriter(&file, client.Export{Rows: int64(strings.Count(lines, "\n")), Schema: &table})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := io.WriteString(w, lines); err != nil {
		t.Fatal(err)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func unpacked(t *testing.T, file []byte) (string, error) {
	var text strings.Builder
	err := unpackParquet(t.Context(), &text, bytes.NewReader(file), int64(len(file)))
	return text.String(), err
}

func TestParquetMeasuresAsItsExport(t *testing.T) {
	texts := client.Table{Columns: []client.Column{{Name: "essay", Type: schema.String}, {Name: "id", Type: schema.String}}}
	scales := client.Table{Columns: []client.Column{
		{Name: "whole", Type: schema.Decimal, Scale: new(0)}, {Name: "part", Type: schema.Decimal, Scale: new(38)}, {Name: "id", Type: schema.Timestamp},
	}}
	nines := strings.Repeat("9", 38)
	for name, tc := range map[string]struct {
		table client.Table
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
			wantMeasured(t, parquetOf(t, tc.table, tc.lines), []byte(tc.lines))
			wantMeasured(t, []byte(tc.lines), []byte(tc.lines))
		})
	}
}

func TestDamagedParquetPassesOnlyWithTheSameValues(t *testing.T) {
	whole := parquetOf(t, everyType, everyValue)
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

func TestParquetOfOtherTypesIsRefused(t *testing.T) {
	var file bytes.Buffer
	if err := parquet.Write(&file, []struct{ Small int32 }{{1}}, parquet.Compression(&parquet.Zstd)); err != nil {
		t.Fatal(err)
	}
	if _, err := unpacked(t, file.Bytes()); err == nil || !strings.Contains(err.Error(), `"Small"`) {
		t.Errorf("got %v", err)
	}
}

package pgcopy

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/big"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"pgregory.net/rapid"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func bigOf(n schema.Number) *big.Int {
	high := new(big.Int).Lsh(big.NewInt(n.Hi), 64)
	return high.Add(high, new(big.Int).SetUint64(n.Lo))
}

// The driver's own codec, which uses big numbers, is the model.
func TestANumericIsReadExactlyOrRefusedAndWrittenBack(t *testing.T) {
	codecs := pgtype.NewMap()
	rapid.Check(t, func(t *rapid.T) {
		digits, _ := new(big.Int).SetString(rapid.StringMatching(`-?[0-9]{1,42}`).Draw(t, "digits"), 10)
		given, scale := pgtype.Numeric{Int: digits, Exp: rapid.Int32Range(-42, 8).Draw(t, "exponent"), Valid: true}, rapid.IntRange(0, schema.MaxDigits).Draw(t, "scale")
		scaled := func(n pgtype.Numeric) *big.Rat {
			r, _ := new(big.Rat).SetString(n.Int.String() + "e" + big.NewInt(int64(int(n.Exp)+scale)).String())
			return r
		}
		want := scaled(given)
		n, err := readNumeric(must.Get(codecs.Encode(pgtype.NumericOID, pgtype.BinaryFormatCode, given, nil)), scale)
		if fits := want.IsInt() && want.Num().BitLen() < 128; fits != (err == nil) || fits && bigOf(n).Cmp(want.Num()) != 0 {
			t.Fatalf("got %v and %v, want %v", bigOf(n), err, want)
		} else if !fits {
			return
		}
		var back pgtype.Numeric
		must.Do(codecs.Scan(pgtype.NumericOID, pgtype.BinaryFormatCode, appendNumeric(nil, n, scale), &back))
		if scaled(back).Cmp(want) != 0 {
			t.Fatalf("%v was written as %v", want, scaled(back))
		}
	})
}

// hasOtherForm reports whether a json value is not as Tidemark would store it.
func hasOtherForm(table *schema.Table, v schema.Value) bool {
	if v.Null {
		return false
	}
	at, _ := table.Column("json")
	row, err := table.ParseRow(nil, slices.Concat([]byte(`{"int64":0,"json":`), v.Text, []byte("}")))
	return err != nil || !bytes.Equal(must.Get(table.NewScanner(table.AppendLine(nil, base.NDJSON, row)).Next())[at].Text, v.Text)
}

// Whatever is taken for a row makes a line that Tidemark reads as that row, and that comes back the same.
// If its json value has another form, no export has that line, so the proof fails.
func FuzzReadRow(f *testing.F) {
	def := schema.Definition{Name: "t", PrimaryKey: []string{"int64"}}
	for _, t := range []schema.Type{schema.Int64, schema.Decimal, schema.Float64, schema.Bool, schema.String, schema.Timestamp, schema.Date, schema.UUID, schema.JSON, schema.Bytes} {
		def.Columns = append(def.Columns, schema.Column{Name: string(t), Type: t, Nullable: t != schema.Int64})
	}
	table := must.Get(schema.Compile(def))
	columns := table.Definition().Columns
	document, _ := table.Column("json")
	encode := func(line []byte) ([]byte, error) {
		return AppendRow(nil, columns, must.Get(table.NewScanner(line).Next()))
	}
	decode := func(data []byte) (schema.Row, error) {
		values := make([]schema.Value, len(columns))
		if _, err := ReadRow(values, columns, data); err != nil {
			return nil, err
		}
		if !values[document].Null && !json.Valid(values[document].Text) {
			return nil, errors.New("PostgreSQL refuses such a json value")
		}
		return table.AppendValues(nil, values)
	}
	for _, object := range []string{`{"int64":-1}`, `{"int64":1,"decimal":"-12.50","float64":-0.0,"bool":true,"string":"é\n","timestamp":"0000-01-01T00:00:00Z",
		"date":"9999-12-31","uuid":"ffffffff-0000-4000-8000-00000002a88a","json":{"a":[1.10]},"bytes":"AP8K"}`} {
		row := must.Get(table.ParseRow(nil, []byte(object)))
		data := must.Get(encode(table.AppendLine(nil, base.NDJSON, row)))
		if back, err := decode(data); !bytes.Equal(back, row) {
			f.Fatalf("%s came back as %q: %v", object, back, err)
		}
		f.Add(data)
	}
	for _, text := range []string{"[1, 2]", "[\n]", "[\r]", ` 1`, `"a" `, "null", `{"a":1,"a":2}`} {
		values := slices.Repeat([]schema.Value{{Null: true}}, len(columns))
		values[0], values[document] = schema.Value{}, schema.Value{Text: []byte(text)}
		f.Add(must.Get(AppendRow(nil, columns, values)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		row, err := decode(data)
		if err != nil {
			return
		}
		line := table.AppendLine(nil, base.NDJSON, row)
		if bytes.Count(line, []byte("\n")) != 1 {
			t.Fatalf("%q is not one line", line)
		}
		values := make([]schema.Value, len(columns))
		must.Get(ReadRow(values, columns, data))
		parsed, err := table.ParseRow(nil, line)
		if hasOtherForm(table, values[document]) {
			if err == nil && bytes.Equal(table.AppendLine(nil, base.NDJSON, parsed), line) {
				t.Fatalf("%s would pass for a line of an export", line)
			}
			return
		}
		if !bytes.Equal(parsed, row) {
			t.Fatalf("%s is another row: %v", line, err)
		}
		if again, err := encode(line); err == nil && !bytes.Equal(must.Get(decode(again)), row) {
			t.Fatalf("%s did not come back", line)
		}
	})
}

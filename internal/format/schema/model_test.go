package schema

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"math/big"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// This file is a slow and obvious model of the formats. A model value is nil, an int64, a
// *big.Rat, a float64, a bool, a string, a time.Time, a []byte, or one of the types below.

type (
	// modelScalar is the text of a date or a UUID, which sorts as its value does.
	modelScalar string
	// modelDocument is the stored text of a json value.
	modelDocument string
)

func (d modelDocument) MarshalJSON() ([]byte, error) { return []byte(d), nil }

func drawDocument(t *rapid.T, depth int) string {
	text := func() string { return modelQuote(base.NDJSON, awkwardText.Draw(t, "text")) }
	var items []string
	switch kind := rapid.IntRange(0, 1+min(depth, 2)).Draw(t, "kind"); kind {
	case 0:
		return rapid.SampledFrom([]string{"true", "-0", "1.10", "1E+999", "12345678901234567890.123456789", "[null]"}).Draw(t, "literal")
	case 1:
		return text()
	case 2:
		for range rapid.IntRange(0, 3).Draw(t, "items") {
			items = append(items, drawDocument(t, depth-1))
		}
		return "[" + strings.Join(items, ",") + "]"
	}
	for i := range rapid.IntRange(0, 3).Draw(t, "members") {
		items = append(items, fmt.Sprintf(`"%d%s:%s`, 9-i, text()[1:], drawDocument(t, depth-1)))
	}
	return "{" + strings.Join(items, ",") + "}"
}

func pow10(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

var awkwardText = rapid.OneOf(
	rapid.SampledFrom([]string{"", `\.`, " ", "null", "\x00", "\x00\x01", "\r\n", `""`}),
	rapid.StringOf(rapid.RuneFrom([]rune("\x00\x01\x1f\x7f\"\\,\r\n\t\b.a <é\u2028\ufffd😀"))),
	rapid.StringMatching(`[a-z]{0,20}["\\,\n\x00]?[a-z]{0,20}`),
	rapid.String(),
)

func drawDefinition(t *rapid.T) Definition {
	name := rapid.StringOfN(rapid.RuneFrom([]rune(`ab "\,.é`)), 1, 3, -1)
	def := Definition{Name: "t"}
	for i, name := range rapid.SliceOfNDistinct(name, 1, 8, rapid.ID).Draw(t, "names") {
		c := Column{Name: name}
		if i == 0 || rapid.IntRange(0, 3).Draw(t, "in key") == 3 {
			c.Type = rapid.SampledFrom([]Type{Int64, String, Timestamp, Date, UUID}).Draw(t, "type")
			def.PrimaryKey = append(def.PrimaryKey, name)
		} else {
			c.Type = rapid.SampledFrom([]Type{Int64, Decimal, Float64, Bool, String, Timestamp, Date, UUID, JSON, Bytes}).Draw(t, "type")
			c.Nullable = rapid.Bool().Draw(t, "nullable")
		}
		if c.Type == Decimal {
			c.Scale = new(rapid.IntRange(0, MaxDigits).Draw(t, "scale"))
		}
		def.Columns = append(def.Columns, c)
	}
	def.Columns = rapid.Permutation(def.Columns).Draw(t, "order")
	return def
}

func drawValue(t *rapid.T, c Column) any {
	if c.Nullable && rapid.IntRange(0, 3).Draw(t, "null") == 3 {
		return nil
	}
	switch c.Type {
	case Int64:
		return rapid.Int64().Draw(t, "int")
	case Decimal:
		n, _ := new(big.Int).SetString(rapid.StringMatching(`-?([0-9]{1,38}|[09]{36,38})`).Draw(t, "digits"), 10)
		return new(big.Rat).SetFrac(n, pow10(*c.Scale))
	case Float64:
		return rapid.OneOf(rapid.Float64(), rapid.SampledFrom([]float64{math.Copysign(0, -1), 1e21, 1e-6, 1e-7, 1e-10, 1e20})).Draw(t, "float")
	case Bool:
		return rapid.Bool().Draw(t, "bool")
	case Timestamp:
		return time.UnixMicro(rapid.Int64Range(minMicros, maxMicros).Draw(t, "micros")).UTC()
	case Date:
		return modelScalar(time.Date(1, 1, 1+rapid.IntRange(0, 3_652_058).Draw(t, "days"), 0, 0, 0, 0, time.UTC).Format(time.DateOnly))
	case UUID:
		return modelScalar(rapid.StringMatching(`[08f][0-9a-f]{7}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`).Draw(t, "uuid"))
	case JSON:
		return modelDocument(drawDocument(t, 3))
	case Bytes:
		return append([]byte{}, rapid.SliceOf(rapid.Byte()).Draw(t, "bytes")...)
	default:
		return awkwardText.Draw(t, "text")
	}
}

func drawRow(t *rapid.T, def Definition) map[string]any {
	row := map[string]any{}
	for _, c := range def.Columns {
		row[c.Name] = drawValue(t, c)
	}
	return row
}

// modelText is a value without quotes or escapes.
func modelText(c Column, v any) string {
	switch v := v.(type) {
	case string:
		return v
	case modelScalar, modelDocument:
		return fmt.Sprint(v)
	case *big.Rat:
		return v.FloatString(*c.Scale)
	case time.Time:
		return v.Format("2006-01-02T15:04:05.000000Z")
	default:
		return string(must.Get(json.Marshal(v)))
	}
}

// modelInput writes a row as encoding/json does: members sorted, and with escapes of its own.
func modelInput(def Definition, row map[string]any) []byte {
	object := map[string]any{}
	for _, c := range def.Columns {
		if v, given := row[c.Name]; !given {
			continue
		} else if c.Type == Decimal && v != nil {
			object[c.Name] = modelText(c, v)
		} else {
			object[c.Name] = v
		}
	}
	return must.Get(json.MarshalIndent(object, "", " "))
}

func modelQuote(f base.Format, s string) string {
	if f == base.CSV {
		if s == "" || s == `\.` || strings.ContainsAny(s, ",\"\r\n") {
			return `"` + strings.ReplaceAll(s, `"`, `""`) + `"`
		}
		return s
	}
	pairs := []string{`"`, `\"`, `\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`}
	for r := range rune(0x20) {
		pairs = append(pairs, string(r), fmt.Sprintf(`\u%04x`, r))
	}
	return `"` + strings.NewReplacer(pairs...).Replace(s) + `"`
}

func modelLine(def Definition, f base.Format, row map[string]any) string {
	var fields []string
	for _, c := range def.Columns {
		v := row[c.Name]
		text := modelText(c, v)
		switch v.(type) {
		case string, *big.Rat, time.Time, modelScalar:
			text = modelQuote(f, text)
		case modelDocument:
			text = [...]string{base.NDJSON: text, base.CSV: modelQuote(f, text)}[f]
		case []byte:
			text = [...]string{base.NDJSON: text, base.CSV: fmt.Sprintf(`\x%x`, v)}[f]
		case nil:
			text = [...]string{base.NDJSON: "null", base.CSV: ""}[f]
		}
		if f == base.NDJSON {
			text = modelQuote(f, c.Name) + ":" + text
		}
		fields = append(fields, text)
	}
	if f == base.CSV {
		return strings.Join(fields, ",") + "\n"
	}
	return "{" + strings.Join(fields, ",") + "}\n"
}

func modelChecksum(text []byte) (sum uint64) {
	for line := range bytes.Lines(text) {
		sum += uint64(crc32.ChecksumIEEE(line))
	}
	return sum
}

func modelCompare(def Definition, a, b map[string]any) (order int) {
	for _, name := range def.PrimaryKey {
		switch v := a[name].(type) {
		case int64:
			order = cmp.Or(order, cmp.Compare(v, b[name].(int64)))
		case string:
			order = cmp.Or(order, strings.Compare(v, b[name].(string)))
		case modelScalar:
			order = cmp.Or(order, cmp.Compare(v, b[name].(modelScalar)))
		case time.Time:
			order = cmp.Or(order, v.Compare(b[name].(time.Time)))
		}
	}
	return order
}

// check runs a property on the same 2,000 cases every time.
func check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	for name, value := range map[string]string{"rapid.seed": "1", "rapid.checks": "2000", "rapid.nofailfile": "true"} {
		if f := flag.Lookup(name); f.Value.String() == f.DefValue {
			must.Do(f.Value.Set(value))
		}
	}
	rapid.Check(t, property)
}

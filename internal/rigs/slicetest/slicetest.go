// Package slicetest makes random tables, rows and slices, and filters an export's text without the product's own code for that.
package slicetest

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var long = strings.Repeat("a long common prefix ", 6)

// values has, for each type, some values as an export writes them. They are few, so that conditions often meet them.
var values = map[schema.Type][]string{
	schema.Int64:     {`-9223372036854775808`, `-256`, `-1`, `0`, `1`, `255`, `256`, `9223372036854775807`},
	schema.Decimal:   {`"-999999999999999999999999.99"`, `"-184467440737095516.16"`, `"-0.01"`, `"0.00"`, `"9.99"`, `"10.00"`, `"184467440737095516.16"`},
	schema.Float64:   {`-1e+300`, `-1.5`, `-0`, `0`, `5e-324`, `0.1`, `2`, `1e+300`},
	schema.Bool:      {`false`, `true`},
	schema.String:    {`""`, `"\u0000"`, `"a"`, `"a\u0000"`, `"a\u0001"`, `"a,\"b\"\n"`, `"ab"`, `"null"`, `"é"`, `"` + long + `x"`, `"` + long + `y"`},
	schema.Timestamp: {`"1969-12-31T23:59:59.999999Z"`, `"1970-01-01T00:00:00Z"`, `"2027-01-05T10:00:00Z"`, `"2027-01-05T10:00:00.5Z"`},
	schema.Date:      {`"0001-01-01"`, `"1969-12-31"`, `"1970-01-01"`, `"2027-01-05"`, `"9999-12-31"`},
	schema.UUID:      {`"00000000-0000-0000-0000-000000000000"`, `"7fffffff-0000-4000-8000-0000000000ff"`, `"80000000-0000-4000-8000-000000000000"`, `"ffffffff-ffff-ffff-ffff-ffffffffffff"`},
	schema.JSON:      {`"a"`, `1`, `1.0`, `[1,2]`, `[]`, `true`, `{"a":null}`},
	schema.Bytes:     {`""`, `"AA=="`, `"AAA="`, `"AAE="`, `"/w=="`, `"//8="`},
}

// Definition returns a table with a column of each type that may be null, and one that may not. Its key is up to two of those, and then "n".
func Definition(name string, random *rand.Rand) schema.Definition {
	def := schema.Definition{Name: name, Columns: []schema.Column{{Name: "n", Type: schema.Int64}}}
	for _, kind := range slices.Sorted(maps.Keys(values)) {
		def.Columns = append(def.Columns, schema.Column{Name: string(kind), Type: kind}, schema.Column{Name: string(kind) + "_or_null", Type: kind, Nullable: true})
	}
	random.Shuffle(len(def.Columns), func(i, j int) { def.Columns[i], def.Columns[j] = def.Columns[j], def.Columns[i] })
	fit := []string{"int64", "string", "timestamp", "date", "uuid"}
	for _, i := range random.Perm(len(fit))[:random.IntN(3)] {
		def.PrimaryKey = append(def.PrimaryKey, fit[i])
	}
	def.PrimaryKey = append(def.PrimaryKey, "n")
	return def
}

func value(c schema.Column, random *rand.Rand) string {
	if c.Name == "n" {
		return fmt.Sprint(random.IntN(1 << 20))
	}
	return values[c.Type][random.IntN(len(values[c.Type]))]
}

// Row returns a row of such a table, as JSON.
func Row(def schema.Definition, random *rand.Rand) []byte {
	var members []string
	for _, c := range def.Columns {
		if !c.Nullable || random.IntN(4) > 0 {
			members = append(members, fmt.Sprintf("%q:%s", c.Name, value(c, random)))
		}
	}
	return []byte("{" + strings.Join(members, ",") + "}")
}

var operators = []schema.Operator{"=", "!=", "<", "<=", ">", ">=", "in", "is null", "is not null"}

// Slice returns a slice of such a table, with up to three conditions. Those are often on the key.
func Slice(def schema.Definition, random *rand.Rand) (s schema.Slice) {
	for range random.IntN(4) {
		c := def.Columns[random.IntN(len(def.Columns))]
		if random.IntN(3) == 0 {
			c = column(def, def.PrimaryKey[random.IntN(len(def.PrimaryKey))])
		}
		condition := schema.Condition{Column: c.Name, Op: operators[random.IntN(len(operators))]}
		if condition.Op == schema.In {
			list := make([]string, random.IntN(5))
			for i := range list {
				list[i] = value(c, random)
			}
			condition.Value = []byte("[" + strings.Join(list, ",") + "]")
		} else if !strings.HasPrefix(string(condition.Op), "is") {
			condition.Value = []byte(value(c, random))
		}
		s.Where = append(s.Where, condition)
	}
	if len(s.Where) == 0 || random.IntN(2) == 0 {
		s.Columns = slices.Clone(def.PrimaryKey)
		for _, i := range random.Perm(len(def.Columns))[:random.IntN(len(def.Columns)-3)] {
			s.Columns = append(s.Columns, def.Columns[i].Name)
		}
	}
	return s
}

func column(def schema.Definition, name string) schema.Column {
	return def.Columns[slices.IndexFunc(def.Columns, func(c schema.Column) bool { return c.Name == name })]
}

// Filter returns a slice of some NDJSON of any table.
func Filter(def schema.Definition, s schema.Slice, ndjson []byte) (out []byte) {
	for line := range bytes.Lines(ndjson) {
		row := decode[map[string]json.RawMessage](line)
		if slices.ContainsFunc(s.Where, func(c schema.Condition) bool { return !meets(column(def, c.Column).Type, row[c.Column], c) }) {
			continue
		}
		var members []string
		for _, c := range def.Columns {
			if len(s.Columns) == 0 || slices.Contains(s.Columns, c.Name) {
				members = append(members, fmt.Sprintf("%q:%s", c.Name, row[c.Name]))
			}
		}
		out = append(out, "{"+strings.Join(members, ",")+"}\n"...)
	}
	return out
}

func decode[T any](text []byte) (value T) {
	if err := json.Unmarshal(text, &value); err != nil {
		panic(err)
	}
	return value
}

func meets(kind schema.Type, cell json.RawMessage, c schema.Condition) bool {
	switch null := string(cell) == "null"; {
	case null || c.Op == schema.IsNull:
		return null && c.Op == schema.IsNull
	case c.Op == schema.IsNotNull:
		return true
	case c.Op == schema.In:
		return slices.ContainsFunc(decode[[]json.RawMessage](c.Value), func(v json.RawMessage) bool { return compare(kind, cell, v) == 0 })
	}
	order := compare(kind, cell, c.Value)
	return map[schema.Operator]bool{"=": order == 0, "!=": order != 0, "<": order < 0, "<=": order <= 0, ">": order > 0, ">=": order >= 0}[c.Op]
}

func compare(kind schema.Type, a, b []byte) int {
	switch kind {
	case schema.Int64, schema.Decimal, schema.Float64:
		x, _ := new(big.Rat).SetString(strings.Trim(string(a), `"`))
		y, _ := new(big.Rat).SetString(strings.Trim(string(b), `"`))
		return x.Cmp(y)
	case schema.Timestamp:
		return decode[time.Time](a).Compare(decode[time.Time](b))
	case schema.Bytes:
		return bytes.Compare(must.Get(base64.StdEncoding.DecodeString(decode[string](a))), must.Get(base64.StdEncoding.DecodeString(decode[string](b))))
	case schema.Bool, schema.JSON:
		return bytes.Compare(a, b)
	default:
		return strings.Compare(decode[string](a), decode[string](b))
	}
}

package schema_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/slicetest"
)

func TestASelectionAgreesWithAFilterOfTheText(t *testing.T) {
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		def := slicetest.Definition("t", random)
		table := must.Get(schema.Compile(def))
		var rows []schema.Row
		for range 50 {
			rows = append(rows, must.Get(table.ParseRow(nil, slicetest.Row(def, random))))
		}
		for range 60 {
			slice := slicetest.Slice(def, random)
			selection := must.Get(table.Select(slice))
			filter, keys := selection.NewFilter(), selection.KeySpans(3)
			order, sortKeys := selection.Order()
			for _, row := range rows {
				line := table.AppendLine(nil, base.NDJSON, row)
				var got []byte
				if filter.Passes(row) {
					got = selection.Table().AppendLine(nil, base.NDJSON, filter.Project(row))
				}
				if want := slicetest.Filter(def, slice, line); string(got) != string(want) {
					t.Fatalf("seed %d: %s of %s gave %q, want %q", seed, must.Get(json.Marshal(slice)), line, got, want)
				}
				inKeys := holds(keys, base.RowKey(3, table.AppendKey(nil, row)))
				if got != nil && (!inKeys || order != nil && !holds(sortKeys, base.Key(table.AppendSortKey(nil, order, row)))) {
					t.Fatalf("seed %d: the spans of %s leave out %s", seed, must.Get(json.Marshal(slice)), line)
				}
			}
			for _, spans := range [][]base.Span{keys, sortKeys} {
				for i := 1; i < len(spans); i++ {
					must.Equal(t, "spans are in order", spans[i-1].End <= spans[i].Start, true)
				}
			}
		}
	}
}

func holds(spans []base.Span, key base.Key) bool {
	return slices.ContainsFunc(spans, func(s base.Span) bool { return s.Contains(key) })
}

var entries = must.Get(schema.Compile(schema.Definition{Name: "entries", PrimaryKey: []string{"day", "id"}, Columns: []schema.Column{
	{Name: "id", Type: schema.Int64}, {Name: "day", Type: schema.Date}, {Name: "bank", Type: schema.Int64},
	{Name: "amount", Type: schema.Decimal}, {Name: "memo", Type: schema.String, Nullable: true},
}}))

func sliceOf(t *testing.T, text string) (s schema.Slice) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &s); err != nil {
		t.Fatal(err)
	}
	return s
}

func where(t *testing.T, conditions ...string) (s schema.Slice) {
	for _, c := range conditions {
		parts := strings.SplitN(c, " ", 3)
		s.Where = append(s.Where, sliceOf(t, fmt.Sprintf(`{"where":[{"column":%q,"op":%q,"value":%s}]}`, parts[0], parts[1], parts[2])).Where...)
	}
	return s
}

func TestConditionsOnAKeyPrefixBoundTheKeys(t *testing.T) {
	key := func(day string, id int) base.Key {
		return base.RowKey(3, must.Get(entries.ParseKey(fmt.Appendf(nil, `{"day":%q,"id":%d}`, day, id))))
	}
	selection := must.Get(entries.Select(where(t, `day in ["2027-01-05","2027-01-07"]`, `id >= 10`, `id < 20`, `bank = 7`)))
	want := []base.Span{{Start: key("2027-01-05", 10), End: key("2027-01-05", 20)}, {Start: key("2027-01-07", 10), End: key("2027-01-07", 20)}}
	must.Equal(t, "spans", fmt.Sprintf("%x", selection.KeySpans(3)), fmt.Sprintf("%x", want))
	order, _ := selection.Order()
	must.Equal(t, "order", fmt.Sprint(order), "[2]")
	must.Equal(t, "spans of a contradiction", len(must.Get(entries.Select(where(t, `day > "2027-01-05"`, `day <= "2027-01-05"`))).KeySpans(3)), 0)
}

func TestIdentityIgnoresOnlySpelling(t *testing.T) {
	identity := func(conditions ...string) string {
		return string(must.Get(entries.Select(where(t, conditions...))).AppendIdentity(nil))
	}
	must.Equal(t, "the same conditions", identity(`bank = 7`, `amount >= 100`), identity(`amount >= "100.00"`, `bank in [7,7]`))
	seen := map[string]string{}
	for _, c := range []string{`bank = 7`, `id = 7`, `bank != 7`, `bank < 7`, `bank <= 7`, `bank > 7`, `bank >= 7`, `bank in []`, `bank in [7,8]`} {
		if other, ok := seen[identity(c)]; ok {
			t.Errorf("%s has the identity of %s", c, other)
		}
		seen[identity(c)] = c
	}
}

func TestABadSliceIsRefusedWithItsCause(t *testing.T) {
	granted := sliceOf(t, `{"columns":["id","day","amount","memo"],"where":[{"column":"bank","op":"=","value":7}]}`)
	for text, want := range map[string]string{
		`{"columns":["id","amount"]}`:                                `lack "day"`,
		`{"columns":["id","day","nope"]}`:                            `unknown column "nope" in table "entries"`,
		`{"columns":["id","day","bank"]}`:                            `unknown column "bank" in table "entries"`,
		`{"where":[{"column":"bank","op":"~","value":"x"}]}`:         `unknown column "bank" in table "entries"`,
		`{"where":[{"column":"id","op":"~","value":1}]}`:             `unknown op "~"`,
		`{"where":[{"column":"id","op":"=","value":"1"}]}`:           `takes an integer`,
		`{"where":[{"column":"id","op":"=","value":[1]}]}`:           `is not an integer`,
		`{"where":[{"column":"id","op":"in","value":1}]}`:            `takes a list`,
		`{"where":[{"column":"memo","op":"in","value":["a",null]}]}`: `use "is null"`,
		`{"where":[{"column":"memo","op":"!="}]}`:                    `needs a value`,
		`{"where":[{"column":"memo","op":"is null","value":true}]}`:  `takes no value`,
		`{"where":[{"column":"day","op":"<","value":"2027-02-30"}]}`: `"2027-02-30"`,
		`{"where":[{"column":"amount","op":"<","value":"1.005"}]}`:   `"1.005"`,
	} {
		_, err := entries.Select(granted, sliceOf(t, text))
		if base.CodeOf(err) != base.BadRequest || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}

package schema

import (
	"bytes"
	"maps"
	"math"
	"math/big"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var formats = []base.Format{base.NDJSON, base.CSV}

func TestRowsRenderAsTheModelDoes(t *testing.T) {
	check(t, func(t *rapid.T) {
		def := drawDefinition(t)
		table, values := must.Get(Compile(def)), drawRow(t, def)
		row := must.Get(table.ParseRow(nil, modelInput(def, values)))
		totals := base.Totals{Rows: 1}
		for _, f := range formats {
			want := []byte(modelLine(def, f, values))
			if got := table.AppendLine([]byte("x"), f, row)[1:]; !bytes.Equal(got, want) {
				t.Fatalf("%v: got %q, want %q", f, got, want)
			}
			if back := must.Get(table.ParseLine(f, want)); !bytes.Equal(back, row) {
				t.Fatalf("%v: %q reads back as %x, want %x", f, want, back, row)
			}
			if whole, cut := RowLen(f, slices.Concat(want, want)), RowLen(f, want[:len(want)-1]); whole != len(want) || cut != 0 {
				t.Fatalf("%v: RowLen of %q is %d, and %d without its end", f, want, whole, cut)
			}
			totals.In[f] = base.Size{Bytes: int64(len(want)), Checksum: modelChecksum(want)}
		}
		if got := table.Measure(row); got != totals {
			t.Fatalf("Measure = %v, want %v", got, totals)
		}
	})
}

func TestKeysSortByValueAndAgreeInEveryForm(t *testing.T) {
	check(t, func(t *rapid.T) {
		def := drawDefinition(t)
		table, a, b := must.Get(Compile(def)), drawRow(t, def), drawRow(t, def)
		for _, name := range def.PrimaryKey[:rapid.IntRange(0, len(def.PrimaryKey)).Draw(t, "shared")] {
			b[name] = a[name]
		}
		key := table.AppendKey(nil, must.Get(table.ParseRow(nil, modelInput(def, a))))
		if got, want := bytes.Compare(key, must.Get(table.RoutingKey(modelInput(def, b)))), modelCompare(def, a, b); got != want {
			t.Fatalf("keys compare as %d, values as %d", got, want)
		}
		maps.DeleteFunc(a, func(name string, _ any) bool { return !slices.Contains(def.PrimaryKey, name) })
		object := modelInput(def, a)
		for form, got := range map[string][]byte{
			"JSON":    must.Get(table.ParseKey(object)),
			"query":   must.Get(table.ParseKeyQuery(must.Get(url.ParseQuery(must.Get(table.KeyQuery(object)).Encode())))),
			"decoded": must.Get(table.ParseKey(must.Get(table.AppendKeyJSON(nil, key)))),
		} {
			if !bytes.Equal(got, key) {
				t.Fatalf("as %s the key is %x, want %x", form, got, key)
			}
		}
	})
}

func TestAddingMatchesBigArithmetic(t *testing.T) {
	check(t, func(t *rapid.T) {
		c := Column{Name: "n", Type: Int64}
		if rapid.Bool().Draw(t, "decimal") {
			c.Type, c.Scale = Decimal, new(rapid.IntRange(0, MaxDigits).Draw(t, "scale"))
		}
		a, b := drawValue(t, c), drawValue(t, c)
		c.Nullable = rapid.Bool().Draw(t, "nullable")
		def := Definition{Name: "t", PrimaryKey: []string{"k"}, Columns: []Column{{Name: "k", Type: String}, c, {Name: "z", Type: Bool}}}
		table, values := must.Get(Compile(def)), map[string]any{"k": "key", "n": a, "z": true}
		row := must.Get(table.ParseRow(nil, modelInput(def, values)))

		delta, wantFits := modelText(c, b), false
		if c.Type == Decimal {
			sum := new(big.Rat).Add(a.(*big.Rat), b.(*big.Rat))
			values["n"], delta = sum, `"`+delta+`"`
			wantFits = new(big.Rat).Abs(sum).Cmp(new(big.Rat).SetInt(pow10(MaxDigits-*c.Scale))) < 0
		} else {
			sum := new(big.Int).Add(big.NewInt(a.(int64)), big.NewInt(b.(int64)))
			values["n"], wantFits = sum.Int64(), sum.IsInt64()
		}

		column, d, err := table.ParseDelta("n", []byte(delta))
		n, ok := table.Number(row, 1)
		if err != nil || column != 1 || !ok || d.Negative() != bytes.Contains([]byte(delta), []byte("-")) {
			t.Fatalf("delta %s is %v in column %d (%v); has a value: %v", delta, d, column, err, ok)
		}
		sum, fits := table.Sum(column, n, d)
		if fits != wantFits {
			t.Fatalf("%v + %v fits: %v", a, b, fits)
		}
		if fits && !bytes.Equal(table.WithNumber(row, column, sum), must.Get(table.ParseRow(nil, modelInput(def, values)))) {
			t.Fatalf("%v + %v gives %v", a, b, sum)
		}
	})
}

func TestTimesInAnyZoneMatchPackageTime(t *testing.T) {
	check(t, func(t *rapid.T) {
		want := rapid.Int64Range(minMicros+microsPerDay, maxMicros-microsPerDay).Draw(t, "micros")
		zone := time.FixedZone("", 60*rapid.IntRange(-1439, 1439).Draw(t, "minutes"))
		text := time.UnixMicro(want).In(zone).Format(time.RFC3339Nano)
		if got, err := parseTimestamp([]byte(text)); got != want || err != nil {
			t.Fatalf("%s is %d (%v), want %d", text, got, err, want)
		}
	})
}

func TestSummerIgnoresWhereItIsCut(t *testing.T) {
	check(t, func(t *rapid.T) {
		var s Summer
		var all []byte
		for _, part := range rapid.SliceOf(awkwardText).Draw(t, "parts") {
			must.Get(s.Write([]byte(part)))
			all = append(all, part...)
		}
		if want := modelChecksum(all); s.Sum64() != want || Checksum(all) != want {
			t.Fatalf("in parts %d, whole %d, want %d", s.Sum64(), Checksum(all), want)
		}
	})
}

func TestEveryByteIsFlaggedAtEveryPlace(t *testing.T) {
	for _, filler := range []byte{'a', ' ', 0x80, 0xff} {
		for b := range 256 {
			for place := range 17 {
				text := bytes.Repeat([]byte{filler}, 17)
				text[place] = byte(b)
				if textFlags(text) != byteFlags[b] {
					t.Fatalf("%q has flags %b, want %b", text, textFlags(text), byteFlags[b])
				}
			}
		}
	}
}

func TestIntegersAreWrittenAsStrconvDoes(t *testing.T) {
	check := func(n int64) {
		if got, want := string(appendInt([]byte("x"), n)), "x"+strconv.FormatInt(n, 10); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	for n := range int64(10_000) { // each half of eight digits is worked out apart from the other
		for _, factor := range []int64{1, -1, 1e4, 10_001, 1e8, 1e12, 1e14} {
			check(n * factor)
			check(n*factor - 1)
		}
	}
	check(math.MinInt64)
	check(math.MaxInt64)
}

func TestEveryDayIsWrittenAsPackageTimeDoes(t *testing.T) {
	const step = microsPerDay - 987_654_321 // so that the time of day varies too
	var got, want []byte
	for micros := int64(minMicros); micros <= maxMicros; micros += step {
		got, want = appendTimestamp(got[:0], micros), time.UnixMicro(micros).UTC().AppendFormat(want[:0], time.RFC3339Nano)
		if whole := len("0000-00-00T00:00:00"); !bytes.Equal(got[:whole], want[:whole]) ||
			!bytes.Equal(bytes.TrimRight(got[whole:], "0.Z"), bytes.TrimRight(want[whole:], "Z")) {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}

package load

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const clean = `id,amount,booked_at,open,memo
1,1234.50,2027-01-31T09:30:00.000000Z,true,"Müller, ""café"""
2,-20.00,2027-02-03T00:00:00.000000Z,false,
`

func newLedger() *fakeCluster {
	return newCluster("*id int64", "amount decimal", "booked_at timestamp", "open bool", "memo string?")
}

func edit(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }

func gzipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must.Get(w.Write([]byte(text)))
	must.Do(w.Close())
	return out.String()
}

func inUTF16(text string, order unicode.Endianness) string {
	return must.Get(unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text))
}

func TestUTF16IsReadExactlyOrRefused(t *testing.T) {
	text := "id,memo\n1," + strings.Repeat("😀\ufffdé", 5000) + "\n" // pairs of surrogates straddle the buffers
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		saved, c := inUTF16(text, order), newCluster("*id int64", "memo string")
		pair := len(inUTF16("id,memo\n1,", order))
		for _, damaged := range []string{saved[:len(saved)-1], saved[:pair+2], saved[:pair] + saved[pair+2:], saved[:pair+2] + saved[pair+4:]} {
			_, err := loadOne(t.Context(), c, file(t, damaged), Options{})
			wantError(t, err, "UTF-16 text is damaged", "Nothing was loaded.")
		}
		must.Get(loadOne(t.Context(), c, file(t, saved), Options{}))
		if c.export(base.CSV) != text {
			t.Errorf("got %.100q", c.export(base.CSV))
		}
	}
}

func TestEveryFormGivesTheCleanTable(t *testing.T) {
	const day1, day2 = "2027-01-31T09:30:00.000000Z", "2027-02-03T00:00:00.000000Z"
	header, rows, _ := strings.Cut(clean, "\n")
	forms := map[string]struct {
		text string
		opts Options
	}{
		"clean":            {text: clean},
		"byte-order mark":  {text: "\ufeff" + clean},
		"UTF-16":           {text: inUTF16(clean, unicode.LittleEndian)},
		"joined files":     {text: edit("\n2,", "\n"+header+"\n\ufeff"+header+"\r\n2,")},
		"gzip":             {text: gzipped(clean[:40]) + gzipped(clean[40:])},
		"zstd":             {text: string(must.Get(zstd.NewWriter(nil)).EncodeAll([]byte(clean), nil))},
		"CRLF":             {text: edit("\n", "\r\n")},
		"CR":               {text: edit("\n", "\r")},
		"no last line end": {text: strings.TrimSpace(clean), opts: Options{AssumeWhole: true}},
		"blank lines":      {text: edit("\n", "\n\n  \n,,,,\n")},
		"title":            {text: "Ledger \"final\n\nid,77\n" + clean},
		"tabs":             {text: edit(", ", ", ", ",", "\t")},
		"padded":           {text: edit(", ", ", ", ",", ", ")},
		"last delimiter":   {text: edit("\n", ",\n")},
		"header spelling":  {text: edit(header, `ID,"Amount",Booked At , OPEN,memo`)},
		"month first":      {text: edit(day1, "1/31/2027 9:30 am", day2, "2/3/2027")},
		"no-break spaces":  {text: edit(day1, "\"1/31/2027, 9:30:00\u202fAM\"", day2, "3\u00a0Feb\u00a02027")},
		"month names":      {text: edit(day1, "31 Jan 2027 09:30 UTC", day2, `"February 3, 2027"`)},
		"accounting":       {text: edit("1234.50", `"1,234.5"`, "-20.00", "(20)")},
		"exponents":        {text: edit("1234.50", "1.2345E+03", "-20.00", "-2e1", "\n2,", "\n2.0,")},
		"PostgreSQL":       {text: edit(day1, "2027-01-31 15:00:00+05:30", day2, "2027-02-02 16:00:00-08", "true", "t", "false", "f") + "\\.\n"},
		"no header":        {rows, Options{NoHeader: true}},
		"no header, tabs":  {strings.NewReplacer(", ", ", ", ",", "\t").Replace(rows), Options{NoHeader: true}},
		"other delimiter":  {edit(", ", ", ", ",", "~"), Options{Delimiter: '~'}},
		"wrapped heading":  {text: edit("booked_at", "\"booked\r\nat\"")},
		"preamble":         {text: "Account,4711\nPeriod,January\n\n" + clean},
		"null spelling":    {edit("false,", `false,\N`), Options{Null: `\N`}},
		"extra column":     {edit("\n", ",x\n"), Options{SkipUnknown: true}},
		"local time":       {edit(day1, "2027-01-31 10:30", day2, "2027-02-03 01:00"), Options{Zone: must.Get(time.LoadLocation("Europe/Berlin"))}},
		"German, reordered": {text: "sep=;\nmemo;open;booked_at;amount;id\n" +
			`Müller, "café";yes;31.01.2027 09:30;1.234,50;1` + "\n;NO;03.02.2027;20-;2\n"},
		"all quoted": {text: `"id","amount","booked_at","open","memo"` + "\n" +
			`"1","1234.50","` + day1 + `","true","Müller, ""café"""` + "\n" + `"2","-20.00","` + day2 + `","false",""`, opts: Options{Null: `""`, AssumeWhole: true}},
		"loose JSON": {text: `{"ID":"1","amount":1234.5,"bookedAt":"2027-01-31 09:30:00","open":true,"memo":"M\u00fcller, \"café\""}` + "\r\n \r\n" +
			`{"open":false,"id":2.0,"amount":"-20","booked_at":"2027-02-03"}`},
	}
	for name, form := range forms {
		for way, source := range sources {
			c := newLedger()
			report, err := loadOne(t.Context(), c, source(t, form.text), form.opts)
			if got := c.export(base.CSV); err != nil || got != clean || report.Rows != 2 {
				t.Errorf("%s from a %s: %d rows, error %v:\n%s", name, way, report.Rows, err, got)
			}
		}
	}
}

func TestDoubtfulInputNamesLineColumnAndCause(t *testing.T) {
	const day1, day2 = "2027-01-31T09:30:00.000000Z", "2027-02-03T00:00:00.000000Z"
	const good = `{"id":1,"amount":"1","booked_at":"2027-01-01","open":true}`
	header, rows, _ := strings.Cut(clean, "\n")
	berlin := Options{Zone: must.Get(time.LoadLocation("Europe/Berlin"))}
	for _, c := range []struct {
		text string
		opts Options
		want string
	}{
		{text: edit(day2, "03/02/2027"), want: `line 3: column "booked_at": "03/02/2027" could have the day or the month first`},
		{edit(day2, "02/13/2027"), Options{DateOrder: DayFirst}, "in the order of the other dates"},
		{text: edit(day2, "46421"), want: "is not a date"},
		{text: edit(day2, "3/2/27"), want: "is not a date"},
		{text: edit(day2, "2027-02-03 09:00-17:00"), want: "has a zone that is not"},
		{text: edit(day2, "2027-02-03 10:00 CST"), want: "has a zone that is not"},
		{text: edit(day2, "2027-02-03 10:00:00.0000000001"), want: "finer than a microsecond"},
		{edit(day1, "2027-10-31 02:30"), berlin, "as the clocks changed"},
		{edit(day1, "2027-03-28 02:30"), berlin, "as the clocks changed"},
		{text: edit("1234.50", `"1,234"`, "-20.00", "20"), want: `line 2: column "amount": "1,234" could have a decimal mark`},
		{text: edit("1234.50", "1.230", "-20.00", "20", ",", ";"), want: "could have a decimal mark"},
		{text: edit("1234.50", "1", "-20.00", "2", "\n2,", "\n2.000,"), want: `column "id": "2.000" could have a decimal mark`},
		{text: edit("1234.50", "1.230", "-20.00", "20", "\n2,", "\n\"2,0\","), want: `column "amount": "1.230" could have a decimal mark`},
		{text: edit(day2, "0001-01-01T00:00:00+01:00"), want: "outside the years 0001 to 9999"},
		{text: edit(day2, "9999-12-31 23:30-01"), want: "outside the years 0001 to 9999"},
		{text: strings.Replace(good, "2027-01-01", "0000-12-31T00:00:00Z", 1), want: "outside the years 0001 to 9999"},
		{text: edit("false,", "false\t\\N", ",", "\t"), want: `line 3: column "memo": \N could be text or null`},
		{text: edit("\n2,", "\n1.23457E+15,"), want: "lost digits"},
		{text: edit("\n2,", "\n2.5,"), want: `column "id": "2.5" is not an integer`},
		{text: edit("-20.00", "0.125"), want: "more than 2 decimal places"},
		{text: edit("-20.00", "NaN"), want: `"NaN" is not a number`},
		{text: edit("-20.00", ""), want: `line 3: column "amount" is empty`},
		{text: edit("-20.00", "1,234"), want: "line 3: the row has 6 fields, not 5"},
		{text: edit(",false,", ",false"), want: `line 3: the row ends before column "memo"`},
		{text: edit("ü", "\xfc"), want: `line 2: column "memo": "M\xfcller, \"café\"" is invalid UTF-8`},
		{text: edit("false,", `false,"open`), want: `line 3: column "memo": a quoted field has no closing quote`},
		{text: edit("ü", "\n\n") + "Total,1214.50,,,\n", want: `line 6: column "id": "Total" is not a number`},
		{text: edit("memo", "mmeo"), want: `line 1: column "mmeo" is not in table "t"`},
		{text: edit("memo", "id"), want: `line 1: the header has column "id" twice`},
		{text: "id,memo\n", want: `line 1: the header lacks column "amount"`},
		{text: edit("memo\n", "memo,\n", "\n", ",x\n"), want: "line 2: a column without a name"},
		{text: rows, want: "--no-header"},
		{text: rows + header + "\n", want: "line 1: this looks like a row"},
		{text: gzipped(clean)[:60], want: "cut short"},
		{text: "PK\x03\x04\x00\x00", want: "Excel workbook"},
		{text: "i\x00d\x00", want: "not text in UTF-8"},
		{text: "[" + good + "]", want: "one JSON array"},
		{text: good + "\n" + good + ",\n", want: "line 2: more follows"},
		{text: good + "\n" + good[:20], want: "line 2: the JSON object does not end"},
		{text: `{"id":1,"memo":{"a":1}}`, want: `line 1: column "memo" is a string, and cannot take`},
		{text: `{"Id":1,"ID":2}`, want: `"id" is given twice`},
		{text: `{"id":1,"memo":"\ud800"}`, want: `line 1: column "memo": invalid JSON`},
		{text: edit("ü", strings.Repeat("x", 1<<20)), want: "line 2: the row takes"},
		{text: edit("false,", `false,"`) + strings.Repeat("x\n", 5<<20), want: "line 3: the record does not end"},
	} {
		cluster := newLedger()
		_, err := loadOne(t.Context(), cluster, file(t, c.text), c.opts)
		wantError(t, err, c.want, "Nothing was loaded.")
		if len(cluster.rows) > 0 {
			t.Errorf("%s: %d rows were loaded", c.want, len(cluster.rows))
		}
	}
}

func TestEmptyQuotesAreNullOnlyIfTheUserSaysSo(t *testing.T) {
	const quoted = `"id","memo","name"` + "\n" + `"1","",""` + "\n"
	newTable := func() *fakeCluster { return newCluster("*id int64", "memo string?", "name string") }
	for _, c := range []struct {
		text string
		opts Options
		want string
	}{
		{text: quoted + `"2",,"b"`, want: "1,\"\",\"\"\n2,,b\n"},
		{text: "id,memo,name\n" + `"1","",""`, want: "1,\"\",\"\"\n"},
		{text: strings.Replace(quoted, `"",`, `"a",`, 1), want: "1,a,\"\"\n"},
		{quoted, Options{KeepEmpty: true}, "1,\"\",\"\"\n"},
		{quoted + "2,,b", Options{Null: `""`}, "1,,\"\"\n2,,b\n"},
	} {
		for _, end := range []string{"\n", ""} {
			cluster := newTable()
			c.opts.AssumeWhole = end == ""
			must.Get(loadOne(t.Context(), cluster, file(t, c.text+end), c.opts))
			if got := cluster.export(base.CSV); got != "id,memo,name\n"+c.want {
				t.Errorf("%q gives %q", c.text+end, got)
			}
		}
	}
	_, err := loadOne(t.Context(), newTable(), file(t, quoted), Options{})
	wantError(t, err, `line 2: column "memo"`, `--null '""'`, "--keep-empty", "Nothing was loaded.")
}

func TestAnExportLoadsBackUnchanged(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	bits := []string{"", " ", "\t", ",", ";", `"`, "\r", "\n", "\r\n", `\.`, `\N`, "NULL", "\x00", "\ufeff", "é", "{", "a", "1,5"}
	text := func() any { return bits[rng.IntN(len(bits))] + bits[rng.IntN(len(bits))] }
	for _, columns := range [][]string{
		{"*a string"},
		{"*a string", " b string?"},
		{"{ string?", `*"a", b;c string`, "A string", "a string?"},
	} {
		from := newCluster(columns...)
		for range 3000 {
			object := map[string]any{}
			for _, c := range from.table.Definition().Columns {
				if !c.Nullable || rng.IntN(4) > 0 {
					object[c.Name] = text()
				}
			}
			must.Get(from.Commit(t.Context(), client.Put("t", must.Get(json.Marshal(object)))))
		}
		for _, f := range []base.Format{base.NDJSON, base.CSV} {
			for _, from := range []*fakeCluster{from, newCluster(columns...)} {
				to := newCluster(columns...)
				_, err := loadOne(t.Context(), to, file(t, from.export(f)), Options{})
				if err != nil && f == base.CSV { // it may stop, but must not load other rows
					wantError(t, err, "pass --", "Nothing was loaded.")
					_, err = loadOne(t.Context(), to, file(t, from.export(f)), Options{Verbatim: true})
				}
				if err != nil || !reflect.DeepEqual(to.rows, from.rows) {
					t.Errorf("%q as %v: %d of %d rows, error %v", columns, f, len(to.rows), len(from.rows), err)
				}
			}
		}
	}
}

func TestNoTableIsCreatedByADryRunOrABadFile(t *testing.T) {
	c := new(fakeCluster)
	report, err := loadOne(t.Context(), c, pipe(t, clean), Options{CreateKey: []string{"id"}, DryRun: true})
	if err != nil || report.Checked != 2 || !report.Proposed {
		t.Errorf("a dry run reports %+v, %v", report, err)
	}
	_, err = loadOne(t.Context(), c, file(t, "id,day\n1,01/02/2027\n"), Options{CreateKey: []string{"id"}})
	wantError(t, err, "line 2", "--date-order")
	if c.table != nil {
		t.Error("the table was created")
	}
	_, err = loadOne(t.Context(), newLedger(), file(t, clean), Options{CreateKey: []string{"memo"}})
	wantError(t, err, `its key is ["id"]`)
}

// FuzzLoad checks that any text either fails, or gives a table whose export loads back.
func FuzzLoad(f *testing.F) {
	f.Add(clean)
	f.Add("x\nid; n; at\n1; \"1.234,5\"; 31.01.2027 9:30 PM +0100\n")
	f.Add(`{"id":"a","n":1e2,"b":[1]}`)
	f.Fuzz(func(t *testing.T, text string) {
		c := new(fakeCluster)
		if _, err := loadOne(t.Context(), c, pipe(t, text), Options{CreateKey: []string{"id"}}); err != nil {
			return
		}
		for _, format := range []base.Format{base.NDJSON, base.CSV} {
			exported := c.export(format)
			clear(c.rows)
			if _, err := loadOne(t.Context(), c, pipe(t, exported), Options{Verbatim: true}); err != nil || c.export(format) != exported {
				t.Fatalf("%q came back as %q (%v)", exported, c.export(format), err)
			}
		}
	})
}

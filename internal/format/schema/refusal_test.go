package schema

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// everyType has an int64 key, and a nullable column of each type.
var everyType = must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"k"}, Columns: []Column{
	{Name: "k", Type: Int64},
	{Name: "i", Type: Int64, Nullable: true},
	{Name: "d", Type: Decimal, Nullable: true},
	{Name: "f", Type: Float64, Nullable: true},
	{Name: "b", Type: Bool, Nullable: true},
	{Name: "s", Type: String, Nullable: true},
	{Name: "t", Type: Timestamp, Nullable: true},
}}))

func wantError(t *testing.T, what any, err error, code base.Code, cause string) {
	t.Helper()
	if base.CodeOf(err) != code || !strings.Contains(err.Error(), cause) {
		t.Errorf("%.80v: got %s (%v), want %s with %q", what, base.CodeOf(err), err, code, cause)
	}
}

var badRows = map[string]string{
	``:                            "must be a JSON object",
	`[1]`:                         "must be a JSON object",
	`{"k":1`:                      "invalid JSON",
	`{"k":1,}`:                    "invalid JSON",
	`{"k":1}{}`:                   "more follows",
	`{"k":01}`:                    "invalid JSON",
	`{}`:                          `key column "k" is missing`,
	`{"k":null}`:                  `"k" cannot be null`,
	`{"k":1,"\u006b":1}`:          `"k" is given twice`,
	`{"k":1,"i":null,"i":2}`:      `"i" is given twice`,
	`{"k":1,"K":2}`:               `unknown column "K"`,
	`{"k":"1"}`:                   "takes an integer",
	`{"k":1.0}`:                   "not an integer",
	`{"k":1e3}`:                   "not an integer",
	`{"k":[1]}`:                   "not an integer",
	`{"k":9223372036854775808}`:   "does not fit",
	`{"k":1,"d":1.5}`:             "takes a decimal in a JSON string",
	`{"k":1,"d":"1.230"}`:         "more than 2 decimal places",
	`{"k":1,"d":"1e2"}`:           "not a decimal",
	`{"k":1,"d":"-"}`:             "not a decimal",
	`{"k":1,"d":"-+1"}`:           "not a decimal",
	`{"k":1,"f":1e999}`:           "does not fit",
	`{"k":1,"f":true}`:            "not a number",
	`{"k":1,"b":1}`:               "not true or false",
	`{"k":1,"s":1}`:               "takes a JSON string",
	"{\"k\":1,\"s\":\"\xff\"}":    "invalid UTF-8",
	`{"k":1,"s":"\ud800 lonely"}`: "surrogate",
	`{"k":1,"s":"\udc00"}`:        "surrogate",

	`{"k":1,"d":"1000000000000000000000000000000000000"}`: "more than 36 digits before the point",
	`{"k":1,"t":"2027-01-05"}`:                            "not an RFC 3339",
	`{"k":1,"t":"2027-01-05T10:00:00"}`:                   "not an RFC 3339",
	`{"k":1,"t":"2027-02-29T10:00:00Z"}`:                  "not an RFC 3339",
	`{"k":1,"t":"2027-02-00T10:00:00Z"}`:                  "not an RFC 3339",
	`{"k":1,"t":"2016-12-31T23:59:60Z"}`:                  "not an RFC 3339",
	`{"k":1,"t":"2027-01-05T10:00:00.Z"}`:                 "not an RFC 3339",
	`{"k":1,"t":"2027-01-05T10:00:00+24:00"}`:             "not an RFC 3339",
	`{"k":1,"t":"2027-01-05T10:00:00.0000000001Z"}`:       "finer than a microsecond",
	`{"k":1,"t":"0000-01-01T00:00:00+00:01"}`:             "outside the years",
	`{"k":1,"t":"9999-12-31T23:59:59-00:01"}`:             "outside the years",
}

func TestBadRowsAreRefusedWithTheirCause(t *testing.T) {
	for object, cause := range badRows {
		_, err := everyType.ParseRow(nil, []byte(object))
		wantError(t, object, err, base.BadRequest, cause)
	}
}

func TestBadKeysAndDeltasAreRefused(t *testing.T) {
	_, err := everyType.ParseKey([]byte(`{"k":1,"i":2}`))
	wantError(t, "key with a value", err, base.BadRequest, "not part of the primary key")
	for query, cause := range map[string]string{"": "missing", "k=1&k=1": "twice", "k=x": "not an integer", "k=1&i=1": "not part", "k=1&z=1": "unknown"} {
		_, err := everyType.ParseKeyQuery(must.Get(url.ParseQuery(query)))
		wantError(t, query, err, base.BadRequest, cause)
	}
	for _, c := range [][3]string{
		{"k", "1", "key column"}, {"f", "1", "must be an int64 or a decimal"}, {"z", "1", "unknown column"},
		{"i", "null", "needs a delta"}, {"i", "", "needs a delta"}, {"i", "1.5", "not an integer"}, {"i", "1 2", "more follows"},
		{"d", "1", "JSON string"}, {"d", `"0.001"`, "decimal places"},
	} {
		_, _, err := everyType.ParseDelta(c[0], []byte(c[1]))
		wantError(t, c, err, base.BadRequest, c[2])
	}
}

func TestLimitsAreExact(t *testing.T) {
	table := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"k"}, Columns: []Column{{Name: "k", Type: String}, {Name: "v", Type: String}}}))
	const frame = len(`{"k":"","v":""}`)
	nuls := strings.Repeat(`\u0000`, (MaxRowBytes-frame)/6)
	for name, c := range map[string]struct{ format, fullest string }{
		"key":         {`{"k":"%s","v":""}`, strings.Repeat(`\u0000`, MaxKeyBytes)},
		"row":         {`{"k":"","v":"%s"}`, strings.Repeat("x", MaxRowBytes-frame)},
		"escaped row": {`{"k":"","v":"%s"}`, nuls + strings.Repeat("x", MaxRowBytes-frame-len(nuls))},
	} {
		if _, err := table.ParseRow(nil, fmt.Appendf(nil, c.format, c.fullest)); err != nil {
			t.Errorf("%s at the limit: %v", name, err)
		}
		_, err := table.ParseRow(nil, fmt.Appendf(nil, c.format, c.fullest+"x"))
		wantError(t, name, err, base.TooLarge, "the limit is")
	}
}

func TestBadDefinitionsAreRefused(t *testing.T) {
	for cause, spoil := range map[string]func(*Definition){
		`table name ".."`:     func(d *Definition) { d.Name = ".." },
		`table name "a/b"`:    func(d *Definition) { d.Name = "a/b" },
		`table name "a\n"`:    func(d *Definition) { d.Name = "a\n" },
		"1 to 1600 columns":   func(d *Definition) { d.Columns = nil },
		`column name ""`:      func(d *Definition) { d.Columns[1].Name = "" },
		`column name "a\nb"`:  func(d *Definition) { d.Columns[1].Name = "a\nb" },
		"defined twice":       func(d *Definition) { d.Columns[1].Name = "k" },
		"unknown type":        func(d *Definition) { d.Columns[1].Type = "int" },
		"has scale 39":        func(d *Definition) { d.Columns[2].Scale = new(39) },
		"is not a decimal":    func(d *Definition) { d.Columns[1].Scale = new(0) },
		"at least one column": func(d *Definition) { d.PrimaryKey = nil },
		"is not a column":     func(d *Definition) { d.PrimaryKey[0] = "z" },
		`names "k" twice`:     func(d *Definition) { d.PrimaryKey = []string{"k", "k"} },
		"cannot be nullable":  func(d *Definition) { d.PrimaryKey[0] = "i" },
		"keys use int64":      func(d *Definition) { d.Columns[0].Type = Float64 },
	} {
		def := everyType.Definition()
		spoil(&def)
		_, err := Compile(def)
		wantError(t, cause, err, base.BadRequest, cause)
	}
}

func TestTheYearZeroIsNotWrittenButStillReadsAndExports(t *testing.T) {
	table := must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"k"}, Columns: []Column{
		{Name: "k", Type: Timestamp}, {Name: "memo", Type: String}, {Name: "at", Type: Timestamp, Nullable: true},
	}}))
	const first, last = "0001-01-01T00:00:00.000000Z", "9999-12-31T23:59:59.999999Z"
	for _, c := range []struct{ k, at, csv, refused string }{
		{first, `null`, first + ",x,\n", ""},
		{"0000-12-31T23:00:00-01:00", `"` + last + `"`, first + ",x," + last + "\n", ""},
		{"0001-01-01T00:00:00+01:00", `null`, "0000-12-31T23:00:00.000000Z,x,\n", `column "k"`},
		{last, `"0000-12-31T23:59:59.999999Z"`, last + ",x,0000-12-31T23:59:59.999999Z\n", `column "at"`},
	} {
		row := must.Get(table.ParseRow(nil, fmt.Appendf(nil, `{"k":%q,"memo":"x","at":%s}`, c.k, c.at)))
		if err := table.CheckWritable(row); c.refused != "" {
			wantError(t, c, err, base.BadRequest, c.refused)
		} else if err != nil {
			t.Errorf("%v: %v", c, err)
		}
		if got := table.AppendLine(nil, base.CSV, must.Get(table.ParseLine(base.CSV, []byte(c.csv)))); string(got) != c.csv || string(table.AppendLine(nil, base.CSV, row)) != c.csv {
			t.Errorf("%v is exported as %q", c, got)
		}
		if key, err := table.ParseKey(fmt.Appendf(nil, `{"k":%q}`, c.k)); err != nil || string(key) != string(table.AppendKey(nil, row)) {
			t.Errorf("%v cannot be found by its key: %v", c, err)
		}
	}
}

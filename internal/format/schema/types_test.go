package schema

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var documents = must.Get(Compile(Definition{Name: "t", PrimaryKey: []string{"day", "id"}, Columns: []Column{
	{Name: "day", Type: Date}, {Name: "id", Type: UUID}, {Name: "doc", Type: JSON}, {Name: "blob", Type: Bytes, Nullable: true}, {Name: "more", Type: JSON, Nullable: true},
}}))

const documentsKey = `{"day":"1969-12-31","id":"0198C5A2-7b1e-7c3d-9f00-5a6b7c8d9e0f",`

// Stored totals and half-finished downloads depend on these bytes.
func TestDatesUUIDsDocumentsAndBytesHaveOneForm(t *testing.T) {
	row := must.Get(documents.ParseRow(nil, []byte(documentsKey+"\"doc\": {\"z\" :\n[1.10, 1E400, \"\\u00e9\\/\\b \"], \"a\":null},\"blob\":\"AP8=\",\"more\":null}")))
	const id = "\x01\x98\xc5\xa2\x7b\x1e\x7c\x3d\x9f\x00\x5a\x6b\x7c\x8d\x9e\x0f"
	const doc = `{"z":[1.10,1E400,"é/\u0008 "],"a":null}`
	must.Equal(t, "the row", string(row), "\x01"+id+"\xa3\x01"+doc+"\x01\x08\x00\xff\x00")
	must.Equal(t, "the key", string(documents.AppendKey(nil, row)), "\x7f\xff\xff\xff\xff\xff\xff\xff"+id)
	must.Equal(t, "NDJSON", string(documents.AppendLine(nil, base.NDJSON, row)), strings.ToLower(documentsKey)+`"doc":`+doc+`,"blob":"AP8=","more":null}`+"\n")
	must.Equal(t, "CSV", string(documents.AppendLine(nil, base.CSV, row)),
		`1969-12-31,0198c5a2-7b1e-7c3d-9f00-5a6b7c8d9e0f,"{""z"":[1.10,1E400,""é/\u0008 ""],""a"":null}",\x00ff,`+"\n")
}

func TestJSONNullIsANullCell(t *testing.T) {
	const start = "1969-12-31,0198c5a2-7b1e-7c3d-9f00-5a6b7c8d9e0f,"
	must.Equal(t, "the line", string(documents.AppendLine(nil, base.CSV, must.Get(documents.ParseLine(base.CSV, []byte(start+"1,, null"))))), start+"1,,\n")
	_, err := documents.ParseLine(base.CSV, []byte(start+"null,,"))
	wantError(t, "null in CSV", err, base.BadRequest, `"doc" cannot be null`)
}

func TestBadDatesUUIDsDocumentsAndBytesAreRefused(t *testing.T) {
	nested := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	must.Get(documents.ParseRow(nil, []byte(documentsKey+`"doc":`+nested(MaxJSONDepth)+"}")))
	for members, cause := range map[string]string{
		`"day":"2027-02-29"`:                          "not a date",
		`"day":"0000-12-31"`:                          "not a date",
		`"day":"2027-1-5"`:                            "not a date",
		`"day":"2027-01-05T00:00:00Z"`:                "not a date",
		`"day":20270105`:                              "takes a date in a JSON string",
		`"id":"0198c5a27b1e7c3d9f005a6b7c8d9e0f"`:     "not a UUID",
		`"id":"0198c5a2-7b1e-7c3d-9f00_5a6b7c8d9e0f"`: "not a UUID",
		`"id":"0198c5a2-7b1e-7c3d-9f00-5a6b7c8d9e0g"`: "not a UUID",
		`"doc":null`:                                  "cannot be null",
		`"doc":[{"a":1,"\u0061":2}]`:                  "duplicate",
		`"doc":["\ud800"]`:                            "surrogate",
		`"doc":` + nested(MaxJSONDepth+1):             "nested more than 100 deep",
		`"blob":"AP8"`:                                "not base64",
		`"blob":"AP9="`:                               "not base64",
		`"blob":"\\x00"`:                              "takes base64",
		`"blob":1234`:                                 "takes base64",
	} {
		_, err := documents.ParseRow(nil, []byte("{"+members+"}"))
		wantError(t, members, err, base.BadRequest, cause)
	}
	for _, text := range []string{"", " ", "1 2", "{", "abc", "nul"} {
		wantError(t, text, documents.NewBuilder().Set(2, []byte(text)), base.BadRequest, "not one JSON value")
	}
	for _, member := range []string{`"doc":"` + strings.Repeat("x", MaxRowBytes) + `"`, `"doc":1,"blob":"` + strings.Repeat("A", MaxRowBytes) + `"`} {
		_, err := documents.ParseRow(nil, []byte(documentsKey+member+"}"))
		wantError(t, member, err, base.TooLarge, "the limit is")
	}
	for _, kind := range []Type{JSON, Bytes} {
		_, err := Compile(Definition{Name: "t", PrimaryKey: []string{"k"}, Columns: []Column{{Name: "k", Type: kind}}})
		wantError(t, kind, err, base.BadRequest, "keys use")
	}
	for _, key := range []string{"\x80\x00\x00\x00\x00\x00\x00\x00short", "\x80\x00\x00\x00\x01\x00\x00\x00sixteen bytes..."} {
		if _, err := documents.AppendKeyJSON(nil, []byte(key)); err == nil {
			t.Errorf("%q passed for a key", key)
		}
	}
}

func TestEveryDateIsReadAndWrittenAsPackageTimeDoes(t *testing.T) {
	var got, want []byte
	for days := int64(minDays); days <= maxDays; days++ {
		got, want = appendDate(got[:0], days), time.Unix(days*86400, 0).UTC().AppendFormat(want[:0], time.DateOnly)
		if back, err := parseDate(want); string(got) != string(want) || back != days || err != nil {
			t.Fatalf("day %d is %s, want %s, which reads as %d (%v)", days, got, want, back, err)
		}
	}
}

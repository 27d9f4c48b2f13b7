package load

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestADateIsTheSameDayInEveryZone(t *testing.T) {
	const want = "id,day\n1,1982-03-04\n2,2018-11-04\n" // São Paulo had no midnight on that day
	for _, name := range []string{"UTC", "America/New_York", "America/Sao_Paulo", "Asia/Tokyo"} {
		zone := must.Get(time.LoadLocation(name))
		for _, text := range []string{want, "id,day\n1,4 Mar 1982\n2,\"Nov 4, 2018\"\n", `{"id":1,"day":"1982-03-04"}` + "\n" + `{"id":2,"day":"2018-11-04"}`} {
			c := new(fakeCluster)
			wantTable(t, c, text, byIDWith(func(o *Options) { o.Zone = zone }), want)
			must.Equal(t, "columns", describe(c.table.Definition().Columns), "id int64, day date")
		}
		wantTable(t, newCluster("*id int64", "day date"), "id,day\n1,1982-03-04T00:00:00.000000Z\n2,2018-11-04 00:00\n", Options{Zone: zone}, want)
	}
	wantTable(t, new(fakeCluster), "id,at\n1,1982-03-04\n2,1982-03-04 00:00\n", byID, "id,at\n1,1982-03-04T00:00:00.000000Z\n2,1982-03-04T00:00:00.000000Z\n")
	wantTable(t, new(fakeCluster), "id\n31.01.2027\n01.02.1969\n", byID, "id\n1969-02-01\n2027-01-31\n")
}

const everyNewValue = `id,day,doc,blob
0198c5a2-7b1e-7c3d-9f00-5a6b7c8d9e0f,2027-01-31,"{""a"":[1.10,""x\ny""]}",\x00ff
7fffffff-0000-0000-0000-000000000000,0001-01-01,"""text""",\x
ffffffff-0000-0000-0000-000000000000,,,
`

func newDocuments() *fakeCluster {
	return newCluster("*id uuid", "day date?", "doc json?", "blob bytes?")
}

func TestUUIDsDocumentsAndBytesLoadAsOtherProgramsWriteThem(t *testing.T) {
	exported := newDocuments()
	wantTable(t, exported, everyNewValue, Options{}, everyNewValue)
	wantTable(t, newDocuments(), exported.export(base.NDJSON), Options{}, everyNewValue)
	wantTable(t, newDocuments(), strings.ReplaceAll(exported.export(base.NDJSON), `"id"`, `"ID"`), Options{}, everyNewValue)
	for _, edits := range [][]string{
		{`"":[1.10,`, `"": [1.10,` + "\n ", ",,,", ",,null,"},
		{`\x00ff`, "AP8=", `,\x` + "\n", `,""` + "\n"},
		{"0198c5a2-7b1e-7c3d-9f00-5a6b7c8d9e0f", "{0198C5A2-7B1E-7C3D-9F00-5A6B7C8D9E0F}", "ffffffff-0000-0000-0000-", "ffffffff000000000000"},
		{"2027-01-31", "1/31/2027 12:00 AM"},
	} {
		wantTable(t, newDocuments(), strings.NewReplacer(edits...).Replace(everyNewValue), Options{}, everyNewValue)
	}
	wantTable(t, newDocuments(), `{"id":"7fffffff-0000-0000-0000-000000000000","day":"0001-01-01","doc":"text","blob":"\\x"}`, Options{},
		"id,day,doc,blob\n"+strings.SplitAfter(everyNewValue, "\n")[2])
}

func TestABadDateUUIDDocumentOrBytesNamesItsCause(t *testing.T) {
	for edit, want := range map[[2]string]string{
		{"2027-01-31", "2027-01-31 09:30"}:       "has a time of day or an offset",
		{"2027-01-31", "2027-01-31 01:00+01:00"}: "has a time of day or an offset",
		{"2027-01-31", "2027-01-31 00:00+01:00"}: "has a time of day or an offset",
		{"2027-01-31", "01/02/2027"}:             "--date-order",
		{"2027-01-31", "0000-01-31"}:             "years 0001 to 9999",
		{"9e0f,", "9e0,"}:                        "is not a UUID",
		{`"""text"""`, "text"}:                   "is not one JSON value",
		{`"""text"""`, `\N`}:                     `pass --null '\N'`,
		{`\x00ff`, `\x0`}:                        "pairs of hexadecimal digits",
		{`\x00ff`, "00ff00"}:                     "not base64",
	} {
		wantRefusal(t, newDocuments(), strings.Replace(everyNewValue, edit[0], edit[1], 1), Options{}, want)
	}
	wantRefusal(t, newCluster("*id int64", "blob bytes?"), `{"id":1,"blob":1234}`, Options{}, "cannot take the JSON 1234")
	// These letters are base64 too.
	wantRefusal(t, newCluster("*id int64", "blob bytes?"), "id,blob\n1,NULL\n", Options{}, "NULL could be text or null")
	wantRefusal(t, newCluster("*id int64", "day date"), "id,day\n1,20-11-2044\n2,10-13-2044\n", Options{}, "--date-order")
}

func TestCreateKeepsObjectsAndArraysAsJSON(t *testing.T) {
	const rows = `{"id":1,"tags":["a",1.10]}` + "\n" + `{"id":2,"tags":"2027-01-31"}` + "\n" + `{"id":3,"tags":null}` + "\n" + `{"id":4,"tags":12345678901234567890.5}` + "\n"
	c := new(fakeCluster)
	report := must.Get(loadOne(t.Context(), c, pipe(t, rows), byID))
	must.Equal(t, "columns", describe(report.Table.Columns), "id int64, tags json?")
	must.Equal(t, "the table", c.export(base.NDJSON), rows)
}

func TestAnOffsetOfSixteenHoursIsRefusedHoweverTheFileIsRead(t *testing.T) {
	const fine = "2027-01-31T09:00:00-15:59"
	line := func(id, at string) string { return `{"id":` + id + `,"at":"` + at + `"}` + "\n" }
	for _, at := range []string{fine, "2027-01-31T09:00:00-17:00", "2027-01-31T09:00:00.5+16:00", "2027-01-31T09:00:00-23:00"} {
		for _, text := range []string{"id,at\n1," + at + "\n", line("1", at), line("1", fine) + line("2", at) + line("3", fine)} {
			for _, opts := range []Options{{}, replacing} {
				_, err := loadOne(t.Context(), newCluster("*id int64", "at timestamp"), file(t, text), opts)
				if at == fine && err != nil || at != fine && (err == nil || !strings.Contains(err.Error(), "has a zone that is not")) {
					t.Errorf("%q: got %v", text, err)
				}
			}
		}
	}
}

func TestAnOffsetOfSixteenHoursIsRefusedHoweverItIsEscaped(t *testing.T) {
	for at, refused := range map[string]bool{
		`2027-01-31T09:00:00\u002B15:59`:                            false,
		`2027-01-31T09:00:00\u002d17:00`:                            true,
		`2027-01-31T09:00:00\u002B17:00`:                            true,
		`2027-01-31T09:00:00-\u00317:00`:                            true,
		`2027\u002d01-31\u005409:00:00-17:00`:                       true,
		"2027-01-31T09:00:00." + strings.Repeat("0", 80) + "-17:00": true,
	} {
		for _, opts := range []Options{{}, replacing} {
			_, err := loadOne(t.Context(), newCluster("*id int64", "at timestamp"), file(t, `{"id":1,"at":"`+at+`"}`+"\n"), opts)
			must.Equal(t, "whether "+at+" is refused", err != nil, refused)
		}
	}
}

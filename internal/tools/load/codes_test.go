package load

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestCreateKeepsVersionsAndPartNumbersAsText(t *testing.T) {
	dayFirst := byIDWith(func(o *Options) { o.DateOrder = DayFirst })
	asTheyAre := byIDWith(func(o *Options) { o.Verbatim = true })
	for _, tc := range []struct {
		values string
		opts   Options
		dates  string // empty if they stay as they are
	}{
		{"15.1.2507|15.2.1118", byID, ""},
		{"15.1.2507|15.2.1118", asTheyAre, ""},
		{"15.1.2507|15.2.1118", dayFirst, ""},
		{"15.01.2044|15.01.2507", byID, ""},
		{"16.1.2019|16.12.2020", byID, ""},
		{"1.2.2019|1.13.2020", byID, ""},
		{"14.10.2019", asTheyAre, ""},
		{"1001/2/3|1002/11/12", byID, ""},
		{"13-1-4711|2-3-1200", byID, ""},
		{"13/01/0042", byID, ""},
		{"2027.1.10", dayFirst, ""},
		{"16.1.2019|1.12.2020", dayFirst, "2019-01-16|2020-12-01"},
		{"31.01.2027|31.12.9999|01.01.0001", byID, "2027-01-31|9999-12-31|0001-01-01"},
		{"1/31/1931|2/13/2027", asTheyAre, "1931-01-31|2027-02-13"},
		{"2027/2/3", byID, "2027-02-03"},
		{"14 Oct 1066", byID, "1066-10-14"},
		{"16.1.2019 09:30", byID, "2019-01-16T09:30:00.000000Z"},
	} {
		lines := func(format, values string) (text string) {
			for id, value := range strings.Split(values, "|") {
				text += fmt.Sprintf(format+"\n", id, value)
			}
			return text
		}
		csv := "id,v\n" + lines("%d,%s", tc.values)
		for _, text := range []string{csv, lines(`{"id":%d,"v":%q}`, tc.values)} {
			c, want := new(fakeCluster), csv
			if tc.dates != "" {
				want = "id,v\n" + lines("%d,%s", tc.dates)
			}
			report, err := loadOne(t.Context(), c, file(t, text), tc.opts)
			if err != nil {
				t.Errorf("%s: %v", tc.values, err)
				continue
			}
			must.Equal(t, "the table, and a note that it is text", []any{c.export(base.CSV), len(report.Notes) == 1}, []any{want, tc.dates == ""})
		}
	}
}

func TestANumberThatWasRoundedForDisplayIsNotExact(t *testing.T) {
	for _, text := range []string{"1.23457E+10", "1.23E+08", "1E+05", "1.00E+10", "-1.23457e+06", "1.23457e+10", "1.5e12"} {
		wantRefusal(t, newBalances(), "id,n\n1,"+text+"\n", Options{}, "lost digits")
		wantRefusal(t, newAmounts(), "id,amount\n1,"+text+"\n", Options{}, "lost digits")
	}
	for text, number := range map[string]string{"1e+05": "100000", "1.5e+07": "15000000", "1.25E7": "12500000", "1.234567E+06": "1234567", "1.2E+03": "1200"} {
		wantTable(t, newBalances(), "id,n\n1,"+text+"\n", Options{}, "id,n\n1,"+number+"\n")
	}
	wantTable(t, newBalances(), `{"id":1,"n":1.5E+7}`, Options{}, "id,n\n1,15000000\n")
}

func TestCreateKeepsIDsThatASpreadsheetHasRoundedAsText(t *testing.T) {
	for values, isText := range map[string]bool{
		"1,12345678901\n2,1.23457E+11\n": true, "1,0.5\n2,1.23457E+11\n": false, "1,6.02E+23\n": false, "1,7\n2,1.5e+21\n": false,
	} {
		c := new(fakeCluster)
		if _, err := loadOne(t.Context(), c, file(t, "id,v\n"+values), byID); err != nil {
			t.Fatal(err)
		}
		if kind := c.table.Definition().Columns[1].Type; (kind == "string") != isText {
			t.Errorf("%q made a column of %s", values, kind)
		}
	}
}

func TestOffsetsAtTheirLimits(t *testing.T) {
	for text, want := range map[string]string{
		"2027-01-31 09:30:00+01:60": "", "2027-01-31 09:30:00+0160": "", "2027-01-31 09:30:00+01:00:60": "", "2027-01-31 09:30:00-17:00": "",
		"2027-01-31 09:30:00+0600": "2027-01-31 03:30:00", "10000-01-01 00:59:59+01": "9999-12-31 23:59:59", "10000-01-01 01:00:00+01": "",
	} {
		if got, err := (conventions{}).instant(text); (err != nil) != (want == "") || !strings.HasPrefix(got.String(), want) {
			t.Errorf("%s gave %v, %v", text, got, err)
		}
	}
}

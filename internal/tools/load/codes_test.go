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

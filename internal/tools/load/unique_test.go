package load

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestCreateRefusesAKeyThatRepeats(t *testing.T) {
	const keyed = "tenant,id,memo\n\"\",1,first\nb,1,\"two\nlines\"\n\n,,\nb,2,x\n\"\",1,again\nc,1,x\n"
	opts := Options{CreateKey: []string{"tenant", "id"}}

	c := new(fakeCluster)
	for _, source := range sources {
		_, err := Load(t.Context(), c, "t", source(t, keyed), opts)
		if wantError(t, err, "line 8", `{"tenant":"","id":1}`, "--keep-last", "Nothing was loaded"); c.table != nil {
			t.Error("the table was created")
		}
	}
	c = newCluster("*tenant string", "*id int64", "memo string")
	_, err := Load(t.Context(), c, "t", pipe(t, keyed), opts)
	if wantError(t, err, "Every row before line 8 was loaded (3 in all)"); len(c.rows) != 3 {
		t.Errorf("the table has %d rows", len(c.rows))
	}
	opts.KeepLast = true
	if _, err := Load(t.Context(), c, "t", file(t, keyed), opts); err != nil || len(c.rows) != 4 {
		t.Errorf("with KeepLast: %d rows, %v", len(c.rows), err)
	}
	if _, err := Load(t.Context(), new(fakeCluster), "t", file(t, "k\n\"\"\na\n"), Options{CreateKey: []string{"k"}}); err != nil {
		t.Errorf("a first key that is empty: %v", err)
	}
}

func TestRepeatsInMoreKeysThanFit(t *testing.T) {
	defer func(was int) { maxRememberedKeys = was }(maxRememberedKeys)
	maxRememberedKeys = 1000
	const n = 20_000
	shuffled := rand.New(rand.NewPCG(1, 2)).Perm(n)
	for name, c := range map[string]struct {
		id            func(row int) int
		refused, note bool
	}{
		"sorted":              {id: func(row int) int { return row }},
		"sorted, one twice":   {id: func(row int) int { return min(row, n-2) }, refused: true},
		"shuffled":            {id: func(row int) int { return shuffled[row] }, note: true},
		"shuffled, all twice": {id: func(row int) int { return shuffled[row%(n/2)] }, refused: true},
	} {
		var text strings.Builder
		for row := range n {
			fmt.Fprintf(&text, "{\"id\":%d,\"pad\":\"%0100d\"}\n", c.id(row), 0)
		}
		report, err := Load(t.Context(), new(fakeCluster), "t", file(t, text.String()), Options{CreateKey: []string{"id"}, DryRun: true})
		if (err != nil) != c.refused || (len(report.Notes) > 0) != c.note {
			t.Errorf("%s: %v, with the notes %q", name, err, report.Notes)
		}
	}
}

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
		_, err := loadOne(t.Context(), c, source(t, keyed), opts)
		wantError(t, err, "line 8", `{"tenant":"","id":1}`, "--keep-last", "Nothing was loaded")
		if c.table != nil {
			t.Error("the table was created")
		}
	}
	c = newCluster("*tenant string", "*id int64", "memo string")
	_, err := loadOne(t.Context(), c, pipe(t, keyed), opts)
	wantError(t, err, "Every row before line 8 was loaded (3 in all)")
	if len(c.rows) != 3 {
		t.Errorf("the table has %d rows", len(c.rows))
	}
	opts.KeepLast = true
	if _, err := loadOne(t.Context(), c, file(t, keyed), opts); err != nil || len(c.rows) != 4 {
		t.Errorf("with KeepLast: %d rows, %v", len(c.rows), err)
	}
	if _, err := loadOne(t.Context(), new(fakeCluster), file(t, "k\n\"\"\na\n"), Options{CreateKey: []string{"k"}}); err != nil {
		t.Errorf("a first key that is empty: %v", err)
	}
}

func TestRepeatsInMoreKeysThanFit(t *testing.T) {
	defer func(was int) { maxRememberedKeys = was }(maxRememberedKeys)
	maxRememberedKeys = 1000
	const n = 20_000
	shuffled := rand.New(rand.NewPCG(1, 2)).Perm(n)
	for name, c := range map[string]struct {
		id   func(row int) int
		line int // of the first repeat
	}{
		"sorted":               {id: func(row int) int { return row }},
		"sorted, one twice":    {id: func(row int) int { return min(row, n-2) }, line: n},
		"sorted, then a first": {id: func(row int) int { return row % (n - 1) }, line: n},
		"shuffled":             {id: func(row int) int { return shuffled[row] }},
		"shuffled, one twice":  {id: func(row int) int { return shuffled[row-map[int]int{15_000: 7_000}[row]] }, line: 15_001},
		"shuffled, all twice":  {id: func(row int) int { return shuffled[row%(n/2)] }, line: n/2 + 1},
		"shuffled, two often":  {id: func(row int) int { return shuffled[min(row, 2000+row%2)] }, line: 2003},
	} {
		var text strings.Builder
		for row := range n {
			fmt.Fprintf(&text, "{\"id\":%d,\"pad\":\"%0100d\"}\n", c.id(row), 0)
		}
		opts := Options{CreateKey: []string{"id"}, DryRun: true}
		report, err := loadOne(t.Context(), new(fakeCluster), file(t, text.String()), opts)
		if c.line != 0 {
			wantError(t, err, fmt.Sprintf(`line %d: the key {"id":%d} is also`, c.line, c.id(c.line-1)))
		} else if err != nil || report.Checked != n {
			t.Errorf("%s: %d rows, %v", name, report.Checked, err)
		}
		_, err = loadOne(t.Context(), newCluster("*id int64", "pad string"), pipe(t, text.String()), opts)
		if (err == nil) != (name == "sorted") {
			t.Errorf("%s, from a pipe: %v", name, err)
		}
	}
}

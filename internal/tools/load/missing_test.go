package load

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const holders = "id,holder,n\n1,Ann,100\n2,Bob,100\n"

func newHolders() *fakeCluster { return newCluster("*id int64", "holder string?", "n int64?") }

func filledHolders(t *testing.T) *fakeCluster {
	c := newHolders()
	must.Get(loadOne(t.Context(), c, file(t, holders), Options{}))
	return c
}

// modes are the ways to load into a table that exists.
var modes = map[string]Options{
	"add":     {},
	"create":  byID,
	"replace": {Replace: true, AssumeWhole: true},
	"lenient": {SkipUnknown: true, Verbatim: true},
}

func TestAMissingColumnErasesNothingUnlessThatIsAllowed(t *testing.T) {
	for name, text := range map[string]string{
		"CSV":            "id,n\n1,70\n",
		"compressed TSV": gzipped("id\tn\n1\t70\n"),
		"NDJSON":         `{"id":1,"n":70}` + "\n",
		"loose NDJSON":   `{"N":"70","ID":1}` + "\n",
		"only one row":   `{"id":1,"n":70}` + "\n" + `{"id":2,"holder":"Bob","n":100}` + "\n",
	} {
		for mode, opts := range modes {
			for from, source := range sources {
				t.Run(name+"/"+mode+"/"+from, func(t *testing.T) {
					c := filledHolders(t)
					_, err := loadOne(t.Context(), c, source(t, text), opts)
					wantError(t, err, `lacks column "holder"`, "--null-missing")
					must.Equal(t, "the table", c.export(base.CSV), holders)

					must.Get(loadOne(t.Context(), newHolders(), source(t, text), opts))
					must.Get(loadOne(t.Context(), new(fakeCluster), source(t, text), Options{CreateKey: []string{"id"}}))
					allowed := opts
					allowed.NullMissing = true
					must.Get(loadOne(t.Context(), c, source(t, text), allowed))
					must.Equal(t, "the row", strings.Split(c.export(base.CSV), "\n")[1], "1,,70")
				})
			}
		}
	}
}

func TestAMissingColumnIsFoundDeepInASortedFile(t *testing.T) {
	var text strings.Builder
	for id := 0; text.Len() < 2*headBytes; id++ {
		if id == 30_000 {
			fmt.Fprintf(&text, `{"id":%d,"n":1}`+"\n", id)
		} else {
			fmt.Fprintf(&text, `{"id":%d,"holder":null,"n":1}`+"\n", id)
		}
	}
	_, err := loadOne(t.Context(), filledHolders(t), file(t, text.String()), Options{Replace: true})
	wantError(t, err, "line 30001", `lacks column "holder"`, "Nothing was loaded.")
}

// overtaken is a cluster in which another load creates the table first.
type overtaken struct {
	*fakeCluster
	first *fakeCluster
}

func (c overtaken) FinishLoad(context.Context, client.Load) error {
	c.load.table, c.load.rows = c.first.table, c.first.rows
	return base.Errorf(base.AlreadyExists, "the table exists")
}

func TestAMissingColumnErasesNothingInATableThatAppearsMeanwhile(t *testing.T) {
	other := filledHolders(t)
	c := overtaken{new(fakeCluster), other}
	_, err := loadOne(t.Context(), c, file(t, "id,n\n1,70\n"), Options{Definition: new(other.table.Definition())})
	wantError(t, err, `lacks column "holder"`)
	must.Equal(t, "the table", c.export(base.CSV), holders)
}

// writtenMeanwhile is a cluster whose table gets its rows just after a load has found it empty.
type writtenMeanwhile struct{ *fakeCluster }

func (writtenMeanwhile) Scan(context.Context, client.ScanRequest) (client.Page, error) {
	return client.Page{}, nil
}

func TestAMissingColumnErasesNothingInRowsThatAreWrittenMeanwhile(t *testing.T) {
	for _, text := range []string{"id,n\n1,70\n", `{"id":1,"n":70}` + "\n", `{"N":"70","ID":1}` + "\n"} {
		for _, source := range sources {
			c := filledHolders(t)
			_, err := loadOne(t.Context(), writtenMeanwhile{c}, source(t, text), Options{})
			wantError(t, err, "--null-missing")
			must.Equal(t, "the table", c.export(base.CSV), holders)
		}
	}
	must.Get(loadOne(t.Context(), writtenMeanwhile{filledHolders(t)}, file(t, `{"id":1,"holder":null,"n":70}`+"\n"+`{"id":3}`+"\n"), Options{}))
}

func TestAFileOfChangesIsRefusedWhateverTheOptions(t *testing.T) {
	for _, text := range []string{
		"_op,id,holder,n\ndelete,1,,\n",
		"_op,id,holder,n\n",
		gzipped("id\t_OP\tholder\tn\n1\tdelete\t\t\n"),
		`{"_op":"delete","id":1,"holder":null,"n":null}` + "\n",
	} {
		for _, source := range sources {
			for _, opts := range modes {
				opts.NullMissing = true
				for _, c := range []*fakeCluster{filledHolders(t), newCluster("*id int64", "op string", "holder string?", "n int64?")} {
					before := c.export(base.CSV)
					_, err := loadOne(t.Context(), c, source(t, text), opts)
					wantError(t, err, "a file of changes")
					must.Equal(t, "the table", c.export(base.CSV), before)
				}
			}
			_, err := loadOne(t.Context(), new(fakeCluster), source(t, text), byID)
			wantError(t, err, "a file of changes")
		}
	}
}

func TestATableMayHaveItsOwnOpColumn(t *testing.T) {
	const text = "_op,id\ndelete,1\n"
	c := newCluster("_op string", "*id int64")
	must.Get(loadOne(t.Context(), c, file(t, text), Options{}))
	must.Equal(t, "the table", c.export(base.CSV), text)
}

func TestCreateKeepsAnEmptyFieldApartFromAWordForNull(t *testing.T) {
	for _, value := range []string{"5550101", "1.50", "true", "2027-01-31", "2027-01-31T09:30:00Z"} {
		for _, word := range []string{`\N`, "NULL"} {
			opts := byID
			opts.Null = word
			c, text := new(fakeCluster), "id\tv\n1\t"+value+"\n2\t"+word+"\n"
			must.Get(loadOne(t.Context(), c, file(t, text+"3\t\n"), opts))
			must.Equal(t, "the table", c.export(base.CSV), "id,v\n1,"+value+"\n2,\n3,\"\"\n")

			typed := new(fakeCluster)
			must.Get(loadOne(t.Context(), typed, file(t, text), opts))
			_, err := loadOne(t.Context(), typed, file(t, text+"3\t\n"), opts)
			wantError(t, err, "line 4", "is empty and not null")
		}
	}
}

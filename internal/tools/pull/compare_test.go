package pull

import (
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestChangesBetweenCopies(t *testing.T) {
	table := must.Get(schema.Compile(schema.Definition{
		Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "memo", Type: schema.String, Nullable: true}, {Name: "id", Type: schema.Int64}},
	}))
	const head, later = "memo,id\n", "memo,id\na,9\n\"\",10\n\"b\nc\",11\n"
	for earlier, want := range map[string]string{
		later:                               "",
		"":                                  "upsert,a,9\nupsert,\"\",10\nupsert,\"b\nc\",11\n",
		head + "x,-1\n\"a\",9\n,10\ny,12\n": "delete,,-1\nupsert,\"\",10\nupsert,\"b\nc\",11\ndelete,,12\n",

		head + "a,9\n\"\",1":         "row 2 of old: it is cut short",
		head + "a,9\n\"\",10\n\"b\n": "row 3 of old: it is cut short",
		head + "a,9\na,9\n":          "row 2 of old: its key does not come after that of the row before",
		head + "\"\",10\na,9\n":      "row 2 of old: its key does not come after that of the row before",
		head + "a,9,1\n":             "row 1 of old: the row has 3 fields, and the header has 2",
		`{"memo":"a","id":9}` + "\n": `old begins with "{\"memo\":\"a\",\"id\":9}\n", and not with the table's header, "memo,id\n"`,
	} {
		var got []byte
		old := copyText{"old", iotest.OneByteReader(strings.NewReader(earlier))}
		err := eachChange(table, must.Get(table.Changes()), base.CSV, old, copyText{"new", strings.NewReader(later)}, func(change schema.Row) error {
			got = must.Get(table.Changes()).AppendLine(got, base.CSV, change)
			return nil
		})
		if err != nil {
			got = []byte(strings.TrimSuffix(err.Error(), ": "+startAfresh))
		}
		must.Equal(t, fmt.Sprintf("from %q", earlier), string(got), want)
	}
}

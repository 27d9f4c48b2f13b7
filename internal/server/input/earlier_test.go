package input

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyAnOperationThatOnceSuitedItsTableHasKeys(t *testing.T) {
	first := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "old", Type: schema.Bool}}}
	table := must.Get(must.Get(schema.Compile(first)).Alter(schema.Change{Drop: []string{"old"}}))
	open := func(string) (*meta.OpenTable, error) { return &meta.OpenTable{ID: 1, Schema: table}, nil }
	for column, want := range map[string]string{"old": "<nil>", "new": `ops[0]: unknown column "new" in table "t"`} {
		_, err := ParseOpKeys(fmt.Appendf(nil, `{"ops":[{"op":"put","table":"t","row":{"id":1,%q:true}}]}`, column), open)
		must.Equal(t, "the error", fmt.Sprint(err), want)
	}
}

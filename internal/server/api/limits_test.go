package api

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheLongestKeysFitInAHeaderAndLittleMoreDoes(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for table, key := range map[string]struct {
		columns int
		kind    schema.Type
		value   string
	}{
		"text":  {1, schema.String, strings.Repeat("é", schema.MaxKeyBytes/2)},
		"times": {schema.MaxKeyBytes / 8, schema.Timestamp, "2026-01-05T12:00:00.000001+01:00"},
	} {
		def, query := schema.Definition{Name: table}, url.Values{}
		for i := range key.columns {
			name := fmt.Sprint("column", i)
			def.Columns, def.PrimaryKey = append(def.Columns, schema.Column{Name: name, Type: key.kind}), append(def.PrimaryKey, name)
			query.Set(name, key.value)
		}
		must.Get(n.cluster.CreateTable(t.Context(), nil, def))
		n.dialPlain().send("GET /v1/tables/"+table+"/row?"+query.Encode(), n.key, "").answer().wantError(404, base.RowNotFound, "no row")
	}
	n.dialPlain().send("GET /v1/status", n.key, "Padding: "+strings.Repeat("x", 20<<10)+"\r\n").answer().want(431)
}

package meta

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestARowKeepsToTheOldLimitWhileTheClusterCanGoBack(t *testing.T) {
	def := definition
	def.Columns = []schema.Column{def.Columns[0], {Name: "none", Type: schema.Bool, Nullable: true}, {Name: "doc", Type: schema.String}}
	full := fmt.Appendf(nil, `{"id":1,"doc":"%s"}`, strings.Repeat("x", schema.MaxRowBytes-len(`{"id":1,"doc":""}`)))
	for version, refused := range map[base.Version]bool{4: true, 5: false} {
		_, err := NewView(Catalog{ClusterVersion: version, Tables: []Table{{ID: 1, Definition: def}}}).Table("t").ParseRow(nil, full)
		must.Equal(t, fmt.Sprint("refused at version ", version), err != nil, refused)
	}
}

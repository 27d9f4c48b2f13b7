package ingest

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// A part that was entered before an upgrade finished is refused afterwards, unless it gets the same id.
func TestAPartHasTheSameIDAtEveryClusterVersion(t *testing.T) {
	def := schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
	idAt := func(version base.Version) base.RangeID {
		catalog := meta.Catalog{Loads: []meta.HiddenTable{{ID: "t~x", Table: meta.Table{ID: 1, Definition: def, Loaded: 7}}}}
		catalog.ClusterVersion = version
		b := newBuilder(meta.NewView(catalog), "t~x", UploadHeader{Span: base.TableSpan(1)}, nil)
		for _, object := range []string{`{"id":1}`, `{"id":2}`} {
			value := must.Get(b.parse(b.value, []byte(object)))
			b.state.AddRow(b.table.AppendKey(b.key, value[len(b.value):]), value)
		}
		return b.rangeID()
	}
	must.Equal(t, "the id at version 5", idAt(5), idAt(4))
}

package supply

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestASlowExportNodeIsAHomeOnlyIfNoOtherIs(t *testing.T) {
	storage, sound, slow := meta.Node{ID: 1}, meta.Node{ID: 2, Role: meta.ExportNode}, meta.Node{ID: 3, Role: meta.ExportNode, Slow: true}
	leaving := meta.Node{ID: 4, Role: meta.ExportNode, Draining: true}
	homes := func(nodes ...meta.Node) []meta.Node { return meta.Exporters(withoutSlow(nodes)) }
	must.Equal(t, "beside a sound one", homes(storage, sound, slow), []meta.Node{sound})
	must.Equal(t, "alone", homes(storage, slow), []meta.Node{slow})
	must.Equal(t, "beside one that is leaving", homes(storage, slow, leaving), []meta.Node{slow})
}

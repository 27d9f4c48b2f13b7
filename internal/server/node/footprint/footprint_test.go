package footprint

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

type traffic struct {
	Governor
	live bool
}

func (t traffic) Limited() bool { return t.live }

func TestAStorageNodeReportsItsFootprintOnlyUnderLiveTraffic(t *testing.T) {
	reports := func(role meta.NodeRole, live bool) bool {
		w := New(Config{Role: role, Governor: traffic{live: live}})
		w.footprint.Store(new(governor.Footprint))
		return w.Report() != nil
	}
	must.Equal(t, "a storage node, idle and busy", []bool{reports(meta.StorageNode, false), reports(meta.StorageNode, true)}, []bool{false, true})
	must.Equal(t, "an export node", reports(meta.ExportNode, false), true)
}

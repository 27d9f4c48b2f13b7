package heartbeat

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestANodeWhoseStoreHangsIsSparedOnlyIfItsPeersAreThere(t *testing.T) {
	for others, want := range map[string]bool{"up up": true, "up down": false, "": false, "up": false, "up up lost": true, "up up export": true, "up up up down": false} {
		members := []meta.Node{{ID: 1, Role: meta.StorageNode}}
		for state := range strings.FieldsSeq(others) {
			n := meta.Node{ID: base.NodeID(len(members) + 1), Addr: state, Role: meta.StorageNode, Lost: state == "lost"}
			if state == "export" {
				n.Role = meta.ExportNode
			}
			members = append(members, n)
		}
		must.Equal(t, "spared beside "+others, canBeSpared(1, members, func(addr string) bool { return addr == "up" }), want)
	}
}

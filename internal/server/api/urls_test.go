package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Each letter is a node in that zone, and a capital is an export node. The first is asked.
func TestAnExportsURLsGoThroughTheZonesInTurn(t *testing.T) {
	for nodes, want := range map[string]string{"AABBCCabc": "ABCABCa", "AAaabc": "AAb", "aaabbc": "abcaba", strings.Repeat("a", 20) + "b": "ab" + strings.Repeat("a", 14)} {
		var live []meta.Node
		for i, letter := range nodes {
			n := meta.Node{ID: base.NodeID(i + 1), Zone: strings.ToLower(string(letter)), PublicURL: fmt.Sprint("http://node", i)}
			if n.Zone != string(letter) {
				n.Role = meta.ExportNode
			}
			live = append(live, n)
		}
		var got []byte
		for _, n := range downloadNodes(live, 1, "") {
			got = append(got, nodes[n.ID-1])
		}
		must.Equal(t, "the order of "+nodes, string(got), want)
	}
}

func TestAnExportsURLsBeginWithNoSlowExportNode(t *testing.T) {
	live := []meta.Node{{ID: 1, Role: meta.ExportNode, URL: "http://a", Slow: true}, {ID: 2, Role: meta.ExportNode, URL: "http://b"}, {ID: 3, URL: "http://c"}}
	must.Equal(t, "the order", downloadNodes(live, 1, ""), []meta.Node{live[1], live[0], live[2]})
}

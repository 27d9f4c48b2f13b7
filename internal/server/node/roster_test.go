package node

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

func TestAStaleListNeitherBringsAMemberBackNorWritesOneOff(t *testing.T) {
	all, two, three := oldPlaces, []base.NodeID{2}, []base.NodeID{3}
	for what, c := range map[string]struct {
		empty   []base.NodeID
		fellows []peerInfo
		want    []base.NodeID
	}{
		"a peer that missed a join":        {nil, []peerInfo{{Node: 2, Members: all[:2], LastNode: 2}}, nil},
		"a peer that saw the last leave":   {nil, []peerInfo{{Node: 2, Members: all[:2], LastNode: 3}}, three},
		"a peer that saw another leave":    {nil, []peerInfo{{Node: 3, Members: []meta.Node{all[0], all[2]}}}, two},
		"a peer that saw one given up":     {nil, []peerInfo{{Node: 2, Members: []meta.Node{all[0], all[1], {ID: 3, Lost: true}}}}, three},
		"an export node's list":            {nil, []peerInfo{{Node: 4, Role: meta.ExportNode, Members: all[:2], LastNode: 4}}, nil},
		"one report of a silent node":      {nil, []peerInfo{{Node: 2, Members: all, Empty: three}}, three},
		"one report of a node that holds":  {nil, []peerInfo{{Node: 2, Members: all, Empty: three}, {Node: 3, Members: all, Holds: true}}, nil},
		"all reports of a node that holds": {three, []peerInfo{{Node: 2, Members: all, Empty: three}, {Node: 3, Members: all, Holds: true}}, three},
	} {
		must.Equal(t, "who holds nothing, after "+what, holdingNothing(folder.Identity{Node: 1, Members: all, Empty: c.empty}, c.fellows, all), c.want)
	}
}

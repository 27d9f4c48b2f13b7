package node

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

var (
	firstNode  = meta.Node{ID: 1, Token: "a"}
	realNodes  = []meta.Node{firstNode, {ID: 2, Token: "b", Joined: 10}, {ID: 3, Token: "c", Joined: 11}}
	strayNodes = []meta.Node{firstNode, {ID: 2, Token: "x", Joined: 20}, {ID: 3, Token: "y", Joined: 21}}
)

func TestOfTwoRivalsTheOneThatGrewFirstPrecedes(t *testing.T) {
	list := func(members ...meta.Node) peerInfo { return peerInfo{Members: members} }
	later, exporter := meta.Node{ID: 4, Token: "d", Joined: 30}, meta.Node{ID: 2, Token: "e", Joined: 1, Role: meta.ExportNode}
	replaced := peerInfo{Members: []meta.Node{firstNode, later}, Former: []formerMember{{2, "b", 10}, {3, "c", 11}}}
	for name, c := range map[string]struct {
		elder, other peerInfo
		want         bool
	}{
		"rivals":                                           {list(realNodes...), list(strayNodes...), true},
		"a pair and a larger rival":                        {list(realNodes[:2]...), list(strayNodes...), true},
		"one that has grown again":                         {list(append(realNodes[:3:3], later)...), list(strayNodes...), true},
		"one that has replaced its nodes":                  {replaced, list(strayNodes...), true},
		"two that agree on a later id":                     {replaced, list(firstNode, strayNodes[1], later), false},
		"an export node that has followed a rollback":      {peerInfo{Role: meta.ExportNode, Members: replaced.Members, Former: replaced.Former}, list(strayNodes...), false},
		"one that replaced nodes under an earlier release": {list(firstNode, meta.Node{ID: 4, Token: "d"}), list(strayNodes...), true},
		"one history under an earlier release":             {list(firstNode, meta.Node{ID: 4, Token: "d"}), list(firstNode, meta.Node{ID: 2, Token: "b"}), false},
		"a list and its past":                              {list(realNodes...), list(firstNode), false},
		"one history at two times":                         {list(realNodes...), list(firstNode, later), false},
		"two lineages":                                     {peerInfo{Members: realNodes, Lineage: 7}, list(strayNodes...), false},
		"two clusters":                                     {peerInfo{Members: realNodes, Cluster: "other"}, list(strayNodes...), false},
		"a rollback of most nodes":                         {list(realNodes...), list(firstNode, realNodes[1], strayNodes[2]), false},
		"one that added an export node":                    {list(firstNode, exporter), list(strayNodes...), false},
		"joins under an earlier release":                   {list(firstNode, meta.Node{ID: 2, Token: "b"}), list(firstNode, meta.Node{ID: 2, Token: "x"}), false},
	} {
		must.Equal(t, name, c.elder.precedes(c.other), c.want)
		must.Equal(t, name+", the other way round", c.other.precedes(c.elder), false)
	}
}

func TestAStrayAccusesNoElderAndStopsOnlyForOneThatIsInUse(t *testing.T) {
	stray := folder.Identity{Node: 2, Token: "x", Members: strayNodes}
	for name, c := range map[string]struct {
		peer           peerInfo
		stops, accuses bool
	}{
		"the founder, serving":          {peerInfo{Node: 1, Token: "a", Running: true, Serving: true, Seq: 50, Gaps: [][2]uint64{{12, 50}}}, true, false},
		"the founder, waiting":          {peerInfo{Node: 1, Token: "a", Seq: 12}, true, false},
		"a backup of the founder":       {peerInfo{Node: 1, Token: "a", Seq: 12, Copied: true}, false, false},
		"another node, serving":         {peerInfo{Node: 3, Token: "c", Running: true, Serving: true}, true, false},
		"a leftover":                    {peerInfo{Node: 3, Token: "c"}, false, false},
		"a founder with a clock behind": {peerInfo{Node: 1, Token: "a", Running: true, Serving: true, Seq: 12}, false, true},
	} {
		c.peer.Members = realNodes
		must.Equal(t, "whether it stops for "+name, c.peer.supersedes(stray, 25), c.stops)
		must.Equal(t, "whether it accuses "+name, c.peer.isSplinterOf(stray, 25), c.accuses)
	}
}

func TestRivalsThatBothGrewUnderAnEarlierReleaseAreToldApart(t *testing.T) {
	genuine := peerInfo{Members: []meta.Node{firstNode, {ID: 2, Token: "b"}, {ID: 3, Token: "c"}}}
	strays := peerInfo{Members: []meta.Node{firstNode, {ID: 2, Token: "x"}, {ID: 3, Token: "y"}}}
	known.Bug(t, "strays-with-a-quorum", func() error {
		if !genuine.precedes(strays) {
			return known.Broken("nothing keeps the strays from accusing the real nodes")
		}
		return nil
	})
}

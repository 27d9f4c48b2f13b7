package node

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

func TestOnlyAPeerWithTheSameHistoryIsBelieved(t *testing.T) {
	both := []meta.Node{{ID: 1, Token: "me"}, {ID: 2, Token: "two"}}
	id := folder.Identity{Node: 1, Token: "me", Gaps: folder.Gaps{{10, 100}}}
	for name, c := range map[string]struct {
		peer           peerInfo
		kept, doubting bool
	}{
		"a member":                        {peerInfo{Node: 2, Token: "two", Members: both, Serving: true}, true, false},
		"a member that saw more":          {peerInfo{Node: 2, Token: "two", Members: both, Seen: 300}, true, false},
		"a member that has forgotten":     {peerInfo{Node: 2, Token: "two", Members: both, Gaps: [][2]uint64{{1, 9}}}, true, false},
		"a twin of this store":            {peerInfo{Node: 1, Token: "me"}, true, false},
		"a newcomer":                      {peerInfo{Node: 3, Token: "new", Members: both, Seen: 150}, true, false},
		"a leftover that saw more":        {peerInfo{Node: 3, Token: "old", Members: both, Seen: 300}, false, false},
		"a leftover that saw another run": {peerInfo{Node: 3, Token: "old", Members: both, Seen: 50}, false, false},
		"a leftover with a member's id":   {peerInfo{Node: 2, Token: "old", Members: both}, false, false},
		"one that missed this one's join": {peerInfo{Node: 2, Token: "two", Members: both[1:], Seq: 5}, true, false},
		"one that was rolled back":        {peerInfo{Node: 2, Token: "two", Members: both[1:], Gaps: [][2]uint64{{1, 9}}, Serving: true}, false, true},
		"one that gave this id out again": {peerInfo{Node: 2, Token: "two", Members: []meta.Node{{ID: 1, Token: "heir"}}}, false, false},
	} {
		kept, doubter := sift(map[string]peerInfo{"a": c.peer}, id, 200, both, func(base.NodeID) uint64 { return 5 })
		if len(kept) == 1 != c.kept || doubter != "" != c.doubting {
			t.Errorf("%s: kept %v, with the doubter %q", name, kept, doubter)
		}
	}
}

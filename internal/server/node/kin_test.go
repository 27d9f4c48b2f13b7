package node

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

func TestOnlyAPeerWithTheSameHistoryIsBelieved(t *testing.T) {
	both := []meta.Node{{ID: 1, Token: "me"}, {ID: 2, Token: "two"}}
	id := folder.Identity{Node: 1, Token: "me", Members: both, Gaps: folder.Gaps{{10, 100}}}
	for name, c := range map[string]struct {
		peer             peerInfo
		kept, dismissing bool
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
		"one that serves without it":      {peerInfo{Node: 2, Token: "two", Members: both[1:], Seq: 5, Serving: true}, true, true},
		"one that saw a forgotten run":    {peerInfo{Node: 2, Token: "two", Members: both[1:], Seq: 5, Serving: true, Seen: 50}, true, false},
		"a stranger that serves":          {peerInfo{Node: 3, Token: "new", Members: both[1:], Seq: 5, Serving: true}, true, false},
		"one that waits on an old folder": {peerInfo{Node: 2, Token: "two", Members: both[1:], Seq: 4}, false, false},
		"one that was rolled back":        {peerInfo{Node: 2, Token: "two", Members: both[1:], Gaps: [][2]uint64{{1, 9}}, Serving: true}, false, false},
		"one that gave this id out again": {peerInfo{Node: 2, Token: "two", Members: []meta.Node{{ID: 1, Token: "heir"}}}, false, false},
	} {
		kept, dismissing := sift(map[string]peerInfo{"a": c.peer}, id, 200, both, func(base.NodeID) uint64 { return 5 }), c.peer.mayDismiss(id, 5)
		if len(kept) == 1 != c.kept || dismissing != c.dismissing {
			t.Errorf("%s: kept %v, and it may dismiss the store: %t", name, kept, dismissing)
		}
	}
}

func TestASplinterIsKnownThoughItsIDHasLeftOrItsLineageDiffers(t *testing.T) {
	lone, grown := []meta.Node{{ID: 1, Token: "a", Addr: "old1"}}, []meta.Node{oldPlaces[1], oldPlaces[2], {ID: 4, Token: "d", Addr: "old1"}}
	splinter := peerInfo{Node: 1, Token: "a", Addr: "old1", Members: lone, Running: true, Seq: 9, Gaps: [][2]uint64{{1, 9}}}
	inLineage, elsewhere := splinter, splinter
	inLineage.Lineage, elsewhere.Lineage, elsewhere.Addr = 7, 7, "new1"
	for name, c := range map[string]struct {
		peer    peerInfo
		members []meta.Node
		seen    uint64
		want    bool
	}{
		"a member that has forgotten a run": {splinter, oldPlaces, 5, true},
		"a member with an old list":         {splinter, oldPlaces, 1, false},
		"one that left before any mark":     {splinter, grown, 0, true},
		"one that has begun a lineage":      {inLineage, oldPlaces, 5, true},
		"a copy at an address of its own":   {elsewhere, oldPlaces, 5, false},
	} {
		must.Equal(t, "whether a splinter is "+name, c.peer.isSplinterOf(folder.Identity{Node: 2, Token: "b", Members: c.members}, c.seen), c.want)
	}
	heir := peerInfo{Node: 2, Token: "x", Addr: "old2", Members: []meta.Node{lone[0], {ID: 2, Token: "x", Addr: "old2"}}, Running: true}
	sound := peerInfo{Node: 2, Token: "b", Addr: "old2", Members: oldPlaces, Running: true, Seq: 9, Gaps: [][2]uint64{{1, 9}}}
	for _, lineage := range []uint32{0, 7} {
		accuser := folder.Identity{Node: 2, Token: heir.Token, Members: heir.Members, Lineage: lineage}
		must.Equal(t, "whether a store with a reused id is a splinter", sound.isSplinterOf(accuser, 5), false)
	}
	outliver := peerInfo{Members: []meta.Node{lone[0], {ID: 4, Token: "y"}, {ID: 5, Token: "z"}}, Former: []formerMember{{Node: 2, Token: "x"}}}
	must.Equal(t, "whether it is outgrown by those that saw its id's other store leave", outliver.hasOutgrown(folder.Identity{Node: 2, Token: "b", Members: oldPlaces}, 9), false)
	must.Equal(t, "whether that other store is", outliver.hasOutgrown(folder.Identity{Node: 2, Token: "x", Members: heir.Members}, 9), true)
	must.Equal(t, "the answers that are kept", len(sift(byAddr(splinter), folder.Identity{Node: 4, Token: "d", Members: grown}, 1, grown, func(base.NodeID) uint64 { return 0 })), 0)
	splinter.Cluster = "ours"
	must.Equal(t, "the node by which a store is replaced", must.Get(clusterToJoin(byAddr(splinter), oldPlaces)), "")
	must.Equal(t, "the node by which a new one joins", must.Get(clusterToJoin(byAddr(splinter, at(2, "old2", 0, oldPlaces...)), nil)), "old2")
}

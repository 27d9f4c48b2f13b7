package node

import (
	"maps"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

var (
	unmovedOne = folder.Identity{Cluster: "ours", Node: 1, Token: "a", Addr: "old1"}
	movingOne  = folder.Identity{Cluster: "ours", Node: 1, Token: "a", Addr: "new1", Moves: 1, Moving: true}
)

func TestOnlyAMoveOfTheWholeClusterBeginsALineage(t *testing.T) {
	moving, exporter := peerInfo{Node: 2, Moving: true}, unmovedOne
	exporter.Node, exporter.Role = 4, meta.ExportNode
	for name, c := range map[string]struct {
		id      folder.Identity
		fellows []peerInfo
		empty   []base.NodeID
		want    uint32
		known   bool
	}{
		"a restart":                     {unmovedOne, []peerInfo{{Node: 2}}, nil, 0, true},
		"one move while a node is down": {movingOne, []peerInfo{{Node: 2}}, nil, 0, true},
		"another node's move":           {unmovedOne, []peerInfo{moving}, nil, 0, true},
		"two moves beside a third node": {movingOne, []peerInfo{moving, {Node: 3}}, nil, 0, true},
		"a majority's move":             {movingOne, []peerInfo{moving}, nil, 1, true},
		"only an empty node stays":      {movingOne, []peerInfo{moving, {Node: 3}}, []base.NodeID{3}, 1, true},
		"a minority's move":             {movingOne, []peerInfo{{Node: 3}}, []base.NodeID{3}, 1, false},
		"an export node of a move":      {exporter, []peerInfo{moving, {Node: 3, Moving: true}}, nil, 0, false},
	} {
		if got, known := (&lineage{id: c.id}).next(c.fellows, oldPlaces, c.empty); got != c.want || known != c.known {
			t.Errorf("%s gave %d and %t", name, got, known)
		}
	}
}

func TestAStoreTakesUpALaterLineageOnlyIfItBelongsThere(t *testing.T) {
	later, withCopy, serving := at(2, "new2", 1, oldPlaces...), at(2, "new2", 1, meta.Node{ID: 1, Token: "a", Addr: "new1", Moves: 1}), at(3, "old3", 0)
	later.Lineage, later.Running, later.Seq, withCopy.Lineage, serving.Serving = 1, true, 5, 1, true
	copied, join := movingOne, []string{"new2"}
	copied.Moving, copied.Lineage = false, 1
	for name, c := range map[string]struct {
		id      folder.Identity
		join    []string
		seen    uint64
		answers map[string]peerInfo
		want    []string
	}{
		"it moves late":               {movingOne, nil, 5, byAddr(later), join},
		"its --join names the copy":   {unmovedOne, join, 5, byAddr(later), join},
		"its --join does not":         {unmovedOne, nil, 5, byAddr(later, serving), []string{"old3"}},
		"it has a copy there":         {unmovedOne, join, 0, byAddr(withCopy, serving), []string{"old3"}},
		"the original serves":         {unmovedOne, join, 5, byAddr(later, serving), nil},
		"it has run with the other":   {unmovedOne, join, 6, byAddr(later), nil},
		"a copy meets one left there": {copied, nil, 0, byAddr(serving), nil},
	} {
		l := &lineage{id: c.id, join: c.join, witnessed: func(base.NodeID) uint64 { return c.seen }}
		kept, _ := l.sort(c.answers)
		if got := slices.Sorted(maps.Keys(kept)); !slices.Equal(got, c.want) || (l.latest == 1) != slices.Equal(c.want, join) {
			t.Errorf("when %s, it kept %v and took up lineage %d", name, got, l.latest)
		}
	}
}

func TestAReplacementStoreStaysInItsLineage(t *testing.T) {
	answers := byAddr(peerInfo{Addr: "earlier"}, peerInfo{Addr: "own", Lineage: 1}, peerInfo{Addr: "later", Lineage: 2}, peerInfo{Addr: "named", Lineage: 2})
	kept := withinLineage(answers, folder.Identity{Lineage: 1}, []string{"earlier", "named"})
	must.Equal(t, "the addresses", slices.Sorted(maps.Keys(kept)), []string{"named", "own"})
}

func TestTwoMovesOfOneClusterEndInDifferentLineages(t *testing.T) {
	lineageAt := func(place string) uint32 {
		id := movingOne
		id.Addr = place + "1"
		fellows := []peerInfo{{Node: 2, Addr: place + "2", Moving: true}, {Node: 3, Addr: place + "3", Moving: true}}
		number, _ := (&lineage{id: id}).next(fellows, oldPlaces, nil)
		return number
	}
	known.Bug(t, "two-moves-share-lineage", func() error {
		if number := lineageAt("copy"); number == lineageAt("new") {
			return known.Broken("the copy and its moved original are both in lineage %d", number)
		}
		return nil
	})
}

// Nodes 1 and 2 have moved. Node 3 has not, and starts in time for only node 2 to hear it.
func TestNodesThatMoveTogetherAgreeOnTheirLineage(t *testing.T) {
	movingTwo := movingOne
	movingTwo.Node = 2
	first, settled := (&lineage{id: movingOne}).next([]peerInfo{{Node: 2, Moving: true}}, oldPlaces, nil)
	second, _ := (&lineage{id: movingTwo}).next([]peerInfo{{Node: 1, Moving: true}, {Node: 3}}, oldPlaces, nil)
	known.Bug(t, "readdressed-nodes-split", func() error {
		if settled && first != second {
			return known.Broken("node 1 is in lineage %d, and node 2 in lineage %d", first, second)
		}
		return nil
	})
}

// The node has missed one move of its cluster, and starts during the next.
func TestAStoreTakesUpNoLineageThatItsClusterIsLeaving(t *testing.T) {
	leaving := at(2, "new2", 2, oldPlaces...)
	leaving.Lineage, leaving.Moving = 1, true
	l := &lineage{id: unmovedOne, join: []string{"new2"}, witnessed: func(base.NodeID) uint64 { return 0 }}
	l.sort(byAddr(leaving))
	known.Bug(t, "export-node-takes-passing-lineage", func() error {
		if number, settled := l.next([]peerInfo{leaving}, oldPlaces, nil); settled && number == leaving.Lineage {
			return known.Broken("it settles in lineage %d", number)
		}
		return nil
	})
}

package node

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

var (
	unmovedOne = folder.Identity{Cluster: "ours", Node: 1, Token: "a", Addr: "old1"}
	movingOne  = folder.Identity{Cluster: "ours", Node: 1, Token: "a", Addr: "new1", Moves: 1, Moving: true}
)

func TestOnlyAMoveOfTheWholeClusterBeginsALineage(t *testing.T) {
	const name = 7
	moving, proposing := peerInfo{Node: 2, Moving: true}, peerInfo{Node: 2, Moving: true, Proposal: name}
	exporter, proposer := unmovedOne, movingOne
	exporter.Node, exporter.Role, proposer.Proposal = 4, meta.ExportNode, name
	firmly, firm := proposing, proposer
	firmly.Firm, firm.Firm = true, true
	stays, begins := choice{final: true}, choice{lineage: name, ancestors: []uint32{0}, final: true}
	for what, c := range map[string]struct {
		id      folder.Identity
		fellows []peerInfo
		empty   []base.NodeID
		want    choice
	}{
		"a restart":                           {unmovedOne, []peerInfo{{Node: 2}}, nil, stays},
		"one move while a node is down":       {movingOne, []peerInfo{{Node: 2}}, nil, stays},
		"another node's move":                 {unmovedOne, []peerInfo{moving}, nil, stays},
		"another node's proposal":             {unmovedOne, []peerInfo{proposing}, nil, choice{}},
		"a proposal that cannot win":          {unmovedOne, []peerInfo{proposing, {Node: 3}}, nil, stays},
		"two moves beside a third node":       {movingOne, []peerInfo{moving, {Node: 3}}, nil, stays},
		"a third node after a proposal":       {proposer, []peerInfo{proposing, {Node: 3}}, nil, choice{}},
		"a majority's move":                   {movingOne, []peerInfo{moving}, nil, choice{proposal: 9}},
		"a move beside a proposal":            {movingOne, []peerInfo{proposing}, nil, choice{proposal: name}},
		"a proposal that one lacks":           {proposer, []peerInfo{proposing, {Node: 3, Moving: true}}, nil, choice{proposal: name}},
		"a majority's proposal":               {proposer, []peerInfo{proposing}, nil, choice{proposal: name, firm: true}},
		"a proposal that only one holds firm": {firm, []peerInfo{proposing}, nil, choice{proposal: name, firm: true}},
		"a majority's firm proposal":          {firm, []peerInfo{firmly}, nil, begins},
		"only an empty node stays":            {firm, []peerInfo{firmly, {Node: 3}}, []base.NodeID{3}, begins},
		"a minority's move":                   {movingOne, []peerInfo{{Node: 3}}, []base.NodeID{3}, choice{}},
		"an export node of a move":            {exporter, []peerInfo{proposing, {Node: 3, Moving: true, Proposal: name}}, nil, choice{}},
	} {
		must.Equal(t, "the choice after "+what, lineage{id: c.id, fresh: 9}.next(c.fellows, oldPlaces, c.empty, true), c.want)
	}
	must.Equal(t, "the choice of a store that is not vouched for", lineage{id: proposer}.next([]peerInfo{proposing}, oldPlaces, nil, false), choice{proposal: name})
}

func TestAProposalStandsWhileTwoSilentNodesMayHaveActedOnIt(t *testing.T) {
	five, l := append(slices.Clone(oldPlaces), meta.Node{ID: 4}, meta.Node{ID: 5}), lineage{id: movingOne}
	l.id.Proposal = 7
	stayed, rivals := []peerInfo{{Node: 4}, {Node: 5}}, []peerInfo{{Node: 4, Moving: true, Proposal: 6}, {Node: 5, Moving: true, Proposal: 6}}
	must.Equal(t, "the choice if nobody can have acted on it", l.next(stayed, five, nil, true), choice{})
	l.id.Firm = true
	must.Equal(t, "the choice with two silent", l.next(stayed, five, nil, true), choice{proposal: 7, firm: true})
	must.Equal(t, "the choice beside a lesser name", l.next(rivals, five, nil, true), choice{proposal: 7, firm: true})
	must.Equal(t, "the choice with one silent", l.next([]peerInfo{{Node: 2, Moving: true, Proposal: 7}, {Node: 4}, {Node: 5}}, five, nil, true), choice{})
}

func TestAStoreTakesUpALaterLineageOnlyIfItBelongsThere(t *testing.T) {
	later, withCopy, serving := at(2, "new2", 1, oldPlaces...), at(2, "new2", 1, meta.Node{ID: 1, Token: "a", Addr: "new1", Moves: 1}), at(3, "old3", 0)
	later.Lineage, later.Running, later.Seq, withCopy.Lineage, serving.Serving = 1, true, 5, 1, true
	later.Ancestors, withCopy.Ancestors = []uint32{0}, []uint32{0}
	rival := at(3, "other3", 1, oldPlaces...)
	rival.Lineage, rival.Ancestors = 2, []uint32{0}
	copied, join := movingOne, []string{"new2"}
	copied.Moving, copied.Lineage, copied.Ancestors = false, 1, []uint32{0}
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
		"its --join names two copies": {unmovedOne, []string{"new2", "other3"}, 0, byAddr(later, rival), nil},
		"a copy meets another copy":   {copied, []string{"other3"}, 0, byAddr(rival), nil},
	} {
		l := lineage{id: c.id, join: c.join, witnessed: func(base.NodeID) uint64 { return c.seen }}
		kept, _ := l.sort(c.answers)
		latest := l.next(slices.Collect(maps.Values(kept)), oldPlaces, nil, true).lineage
		if got := slices.Sorted(maps.Keys(kept)); !slices.Equal(got, c.want) || (latest == 1 && c.id.Lineage == 0) != slices.Equal(c.want, join) {
			t.Errorf("when %s, it kept %v and took up lineage %d", name, got, latest)
		}
	}
}

func TestAReplacementStoreStaysInItsLineage(t *testing.T) {
	answers := byAddr(peerInfo{Addr: "earlier"}, peerInfo{Addr: "own", Lineage: 1}, peerInfo{Addr: "other", Lineage: 3, Ancestors: []uint32{0}},
		peerInfo{Addr: "later", Lineage: 2, Ancestors: []uint32{0, 1}}, peerInfo{Addr: "named", Lineage: 2, Ancestors: []uint32{0, 1}})
	kept := withinLineage(answers, folder.Identity{Lineage: 1}, []string{"earlier", "other", "named"})
	must.Equal(t, "the addresses", slices.Sorted(maps.Keys(kept)), []string{"named", "own"})
}

// starter is a node of a simulated start.
type starter struct {
	id      folder.Identity
	upAt    int // the first step at which it runs
	toAsk   []int
	answers map[string]peerInfo
	running bool
}

// startTogether interleaves the questions and the choices of some starting nodes at random, and returns the lineages of those
// that start. Every --join names them all. Each letter is a node: one that has moved, one that has stayed, or an export node.
// In upper case, it has missed the cluster's last move. A dash is a node that is dead.
// Each power cut stops all nodes as soon as one has saved some choice, and they come back at random times.
func startTogether(random *rand.Rand, kinds string, powerCuts int) (lineages []uint32) {
	var nodes []*starter
	var members []meta.Node
	var join []string
	for i, kind := range kinds {
		m := meta.Node{ID: base.NodeID(i + 1), Token: fmt.Sprint(i), Addr: fmt.Sprint("old", i)}
		if kind == 'e' || kind == 'E' {
			m.Role = meta.ExportNode
		}
		id := folder.Identity{Cluster: "ours", Node: m.ID, Token: m.Token, Addr: m.Addr, Role: m.Role}
		if kind == 'm' || kind == 'M' {
			id.Addr, id.Moves, id.Moving = fmt.Sprint("new", i), 1, true
		}
		if kind >= 'a' {
			id.Lineage, id.Ancestors = 1, []uint32{0}
		}
		if members, join = append(members, m), append(join, id.Addr); kind != '-' {
			nodes = append(nodes, &starter{id: id, upAt: random.IntN(30 * len(kinds))})
		}
	}
	for step := 0; step < 100_000 && slices.ContainsFunc(nodes, func(n *starter) bool { return !n.running }); step++ {
		switch n := nodes[random.IntN(len(nodes))]; {
		case n.running || step < n.upAt:
		case n.answers == nil:
			n.toAsk, n.answers = random.Perm(len(nodes)), map[string]peerInfo{}
		case len(n.toAsk) > 0:
			if peer := nodes[n.toAsk[0]]; peer != n && step >= peer.upAt {
				answer := lineage{id: peer.id}.self()
				answer.Cluster, answer.Members = "ours", members
				n.answers[peer.id.Addr] = answer
			}
			n.toAsk = n.toAsk[1:]
		default:
			l := lineage{id: n.id, join: join, witnessed: func(base.NodeID) uint64 { return 0 }, fresh: 2 + random.Uint32N(1<<31)}
			kept, _ := l.sort(n.answers)
			heard := map[base.NodeID]bool{n.id.Node: true}
			for _, answer := range kept {
				heard[answer.Node] = true
			}
			c := l.next(slices.Collect(maps.Values(kept)), members, nil, kept != nil && enoughWitnesses(members, heard, false))
			changed := c.applyTo(&n.id, members)
			if n.running, n.answers = c.final, nil; changed && powerCuts > 0 && random.IntN(3) == 0 {
				powerCuts--
				for _, n := range nodes {
					*n = starter{id: n.id, upAt: step + random.IntN(2)*2000 + random.IntN(30*len(kinds))}
				}
			}
		}
	}
	for _, n := range nodes {
		if n.running {
			lineages = append(lineages, n.id.Lineage)
		}
	}
	return lineages
}

func TestTwoMovesOfOneClusterEndInDifferentLineages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, kinds := range []string{"m", "mmm", "mmmmm"} {
		if copied, moved := startTogether(random, kinds, 0)[0], startTogether(random, kinds, 0)[0]; copied == moved || copied == 1 || moved == 1 {
			t.Errorf("a copy of %s is in lineage %d, and its moved original in %d", kinds, copied, moved)
		}
	}
}

func TestNodesThatMoveTogetherAgreeOnTheirLineage(t *testing.T) {
	agreeOnALineage(t, "mm", "mmm", "mms", "mss", "mmse", "mmmm", "mmms", "mmss", "mmmmm", "mmmms", "mmmss", "mmsss", "mmM", "mmmmM")
}

func TestAMajorityAgreesOnALineageWithoutTheDead(t *testing.T) {
	agreeOnALineage(t, "mm-", "mmm--", "mms--", "mmmms--", "mmmmm--", "mmmss--", "mmmm---")
}

// No node can pass from one new lineage to another, and two that are apart might share a range.
func TestPowerCutsDuringAMoveLeaveAtMostOneNodeApart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, kinds := range []string{"mmm", "mmmm", "mmmmm"} {
		for range 1000 {
			got, most, in := startTogether(random, kinds, 3), 0, map[uint32]int{}
			for _, lineage := range got {
				in[lineage]++
				most = max(most, in[lineage])
			}
			if most < len(kinds)-1 {
				t.Fatalf("the nodes %s ended in the lineages %v", kinds, got)
			}
		}
	}
}

func TestAStoreTakesUpNoLineageThatItsClusterIsLeaving(t *testing.T) {
	agreeOnALineage(t, "mE", "mmmE", "mmsE", "mmS")
}

func agreeOnALineage(t *testing.T, clusters ...string) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, kinds := range clusters {
		for range 1000 {
			if got := startTogether(random, kinds, 0); len(got) != len(kinds)-strings.Count(kinds, "-") || slices.Min(got) != slices.Max(got) {
				t.Fatalf("the nodes %s ended in the lineages %v", kinds, got)
			}
		}
	}
}

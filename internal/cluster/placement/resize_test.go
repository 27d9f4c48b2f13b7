package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// life is a cluster that has grown as real ones do: by splits, and with moves that end in any order.
type life struct {
	*cluster
	random *rand.Rand
	zones  int
	hashes []int // for each node, a hash of its address
}

func newLife(t *testing.T, seed uint64, zones, nodes, ranges int) *life {
	l := &life{cluster: newCluster(t, 0, 1), random: rand.New(rand.NewPCG(seed, 0)), zones: zones}
	l.add(nodes)
	l.splitTo(ranges)
	return l
}

func (l *life) add(nodes int) {
	for range nodes {
		n := Node{ID: base.NodeID(len(l.nodes) + 1), Up: true}
		if l.zones > 0 {
			n.Zone = fmt.Sprint("zone", len(l.nodes)%l.zones)
		}
		l.nodes, l.hashes = append(l.nodes, n), append(l.hashes, l.random.Int())
	}
}

func (l *life) splitTo(ranges int) {
	for len(l.ranges) < ranges {
		for _, n := range l.random.Perm(len(l.ranges))[:min(len(l.ranges), ranges-len(l.ranges))] {
			child := l.ranges[n]
			child.Descriptor.ID = base.RangeID(len(l.ranges) + 2)
			l.ranges = append(l.ranges, child)
			if len(l.ranges)%(1+len(l.ranges)/20) == 0 {
				l.run()
			}
		}
	}
	l.run()
}

// run carries out plans until one is empty, and returns the node of each move.
func (l *life) run() (copies []base.NodeID) {
	nodes := slices.SortedFunc(slices.Values(l.nodes), func(a, b Node) int { return l.hashes[a.ID-1] - l.hashes[b.ID-1] })
	for busy := true; busy; {
		l.sets, busy = l.sets.Arrange(nodes, l.ranges), false
		for _, m := range Plan(l.sets, l.liveness(), nodes, l.ranges) {
			l.ranges[m.Range.ID-2].Moving = &m
		}
		for i := range l.ranges {
			r := &l.ranges[i]
			busy = busy || r.Moving != nil
			if r.Moving != nil && l.random.IntN(2) == 0 {
				before := r.nodes()
				l.carryOut(*r.Moving)
				copies, r.Moving = append(copies, slices.DeleteFunc(r.nodes(), func(n base.NodeID) bool { return slices.Contains(before, n) })...), nil
			}
		}
	}
	return copies
}

func (c *cluster) peersOf(node base.NodeID) int {
	return len(replicasByNode(slices.DeleteFunc(slices.Clone(c.ranges), func(r Range) bool { return !slices.Contains(r.nodes(), node) }))) - 1
}

func (l *life) kill(node base.NodeID) {
	l.nodes[node-1].Up, l.nodes[node-1].Leaving = false, true
	for i, r := range l.ranges {
		for l.ranges[i].Leader == node {
			l.ranges[i].Leader = r.nodes()[l.random.IntN(setSize)]
		}
	}
}

// resize adds or drains nodes, and returns the copies that this took, and the least that would leave the nodes even.
func (l *life) resize(by int) (copies, least int) {
	held := replicasByNode(l.ranges)
	before := slices.Sorted(maps.Keys(held))
	l.add(max(by, 0))
	if by < 0 {
		for _, node := range before[len(before)+by:] {
			l.nodes[node-1].Leaving, l.nodes[node-1].Removed, least = true, true, least+held[node]
		}
	}
	var share float64
	for _, n := range l.nodes[len(l.nodes)-max(by, 0):] {
		fellows := slices.DeleteFunc(slices.Clone(l.nodes), func(o Node) bool { return o.Leaving || o.Zone != n.Zone })
		share += float64(setSize*len(l.ranges)) / float64(len(fellows)*max(l.zones, 1))
	}
	return len(l.run()), least + int(share+0.5)
}

func TestGrowingAndShrinkingCopyLittleMoreThanTheLeast(t *testing.T) {
	quick.SkipUnlessLong(t)
	for _, zones := range []int{0, 3} {
		for seed, c := range []struct{ nodes, ranges, by int }{{4, 48, 4}, {5, 40, 1}, {8, 48, 1}, {12, 160, 3}, {18, 300, 6}, {24, 300, 1}, {48, 600, 8}} {
			l := newLife(t, uint64(seed), zones, c.nodes, c.ranges)
			for _, by := range []int{c.by, -c.by} {
				if copies, least := l.resize(by); copies > least*6/5 {
					t.Errorf("%d zones, %+v: a change by %d took %d copies, where %d would do", zones, c, by, copies, least)
				}
				if zones == 0 {
					l.wantEven(l.ranges, c.nodes+max(by, 0))
				} else {
					l.wantAtMostInAZone(1)
				}
			}
		}
	}
}

func TestANodeHasFewPeers(t *testing.T) {
	for nodes, usual := range map[int]int{16: 4, 64: leastPeers} {
		l, peers := newLife(t, 1, 0, nodes, 8*nodes), 0
		for _, n := range l.nodes {
			own := l.peersOf(n.ID)
			peers += own
			if own > 2*usual {
				t.Errorf("node %d of %d has %d peers", n.ID, nodes, own)
			}
		}
		l.wantEven(l.ranges, nodes)
		if peers > nodes*usual*5/4 {
			t.Errorf("%d nodes have %d peers in all", nodes, peers)
		}
	}
}

func TestADeadNodeIsRebuiltFromEightNodesOntoEight(t *testing.T) {
	for seed, c := range []struct{ zones, nodes int }{{0, 24}, {0, 40}, {3, 27}, {4, 24}} {
		l := newLife(t, uint64(seed), c.zones, c.nodes, 10*c.nodes)
		dead := l.nodes[l.random.IntN(c.nodes)].ID
		held, from := replicasByNode(l.ranges)[dead], l.peersOf(dead)
		l.kill(dead)
		copies := slices.Sorted(slices.Values(l.run()))
		if made, onto := len(copies), len(slices.Compact(copies)); from < 8 || onto < 8 || made > held*6/5 {
			t.Errorf("%+v: %d replicas took %d copies, from %d nodes onto %d", c, held, made, from, onto)
		}
	}
}

func TestTheRangesWithFewestReplicasAreRepairedFirst(t *testing.T) {
	c := newCluster(t, 5, 4*arrivalsPerNode)
	c.nodes[2].Leaving, c.nodes[3] = true, Node{ID: 4, Leaving: true}
	endangered := c.ranges[3*arrivalsPerNode:]
	for i := range endangered {
		endangered[i].Descriptor.Replicas[2].ID = 4
	}
	moves := c.plan()
	if len(moves) != len(endangered) || slices.ContainsFunc(moves, func(m Move) bool { return m.Remove != 4 }) {
		t.Errorf("beside a node that is draining and one that is dead, the moves are %+v", moves)
	}
}

func TestPairsShareTheirLeadershipsWhileAZoneIsAway(t *testing.T) {
	c := newCluster(t, 3, 40)
	c.nodes[2] = Node{ID: 3, Silent: true}
	for i := range c.ranges {
		c.ranges[i].Descriptor.Replicas[2] = base.Replica{ID: 3, Learner: true, Demoted: true}
	}
	c.settle()
	if c.ledBy(2) < 17 || c.ledBy(3) > 0 {
		t.Errorf("the nodes lead %d, %d and %d ranges", c.ledBy(1), c.ledBy(2), c.ledBy(3))
	}
}

func TestWhilePartnersDownloadOneRangeMovesForBalanceAndRepairsGoOn(t *testing.T) {
	c := newCluster(t, 6, 60)
	c.nodes[0].Exports = true
	copying := func() []Move { return slices.DeleteFunc(c.plan(), func(m Move) bool { return m.Lead != 0 }) }
	moves := copying()
	c.ranges[moves[0].Range.ID-2].Moving = &moves[0]
	if len(moves) != 1 || len(copying()) != 0 {
		t.Errorf("%d moves began, and then %d more", len(moves), len(copying()))
	}
	c.nodes[2] = (Node{ID: 3, Leaving: true})
	if len(copying()) < 2*arrivalsPerNode {
		t.Errorf("only %d repairs began", len(copying()))
	}
}

func TestMoreRangesAreRepairedAtOnceIfTheyAreSmall(t *testing.T) {
	for _, small := range []bool{false, true} {
		c, want := newCluster(t, 4, 40), arrivalsPerNode
		c.nodes[2] = (Node{ID: 3, Leaving: true})
		if small {
			want *= smallPerArrival
		}
		for i := range c.ranges {
			c.ranges[i].Small = small
		}
		if moves := c.plan(); len(moves) != want {
			t.Errorf("%d repairs begin, and not %d", len(moves), want)
		}
	}
}

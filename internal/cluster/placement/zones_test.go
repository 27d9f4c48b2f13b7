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

// giveZones puts the nodes in zones of some sizes.
func (c *cluster) giveZones(sizes ...int) {
	nodes := c.nodes
	for zone, size := range sizes {
		for i := range size {
			nodes[i].Zone = fmt.Sprint("zone", zone)
		}
		nodes = nodes[size:]
	}
}

func newZonedCluster(t *testing.T, rangesPerNode int, sizes ...int) *cluster {
	nodes := 0
	for _, size := range sizes {
		nodes += size
	}
	c := newCluster(t, nodes, rangesPerNode*nodes)
	c.giveZones(sizes...)
	c.settle()
	return c
}

func (c *cluster) mostInOneZone(nodes []base.NodeID) int {
	counts := map[string]int{}
	for _, node := range nodes {
		counts[c.nodes[node-1].Zone]++
	}
	return slices.Max(slices.Collect(maps.Values(counts)))
}

func (c *cluster) wantAtMostInAZone(limit int) {
	c.t.Helper()
	for _, r := range c.ranges {
		if c.mostInOneZone(r.nodes()) > limit {
			c.t.Fatalf("a range is on %v, of %+v", r.nodes(), c.nodes)
		}
	}
}

func TestRangesSpreadOverZonesWithFewPeers(t *testing.T) {
	quick.SkipUnlessLong(t)
	for _, sizes := range [][]int{{1, 1, 2}, {2, 2, 1}, {2, 2, 2}, {3, 3, 3}, {4, 3, 3}, {22, 21, 21}, {3, 3, 3, 3}, {5, 2, 2, 2}, {4, 4}} {
		c := newZonedCluster(t, 40, sizes...)
		c.wantAtMostInAZone((setSize + len(sizes) - 1) / len(sizes))
		counts, byZone := replicasByNode(c.ranges), map[string][]int{}
		for _, n := range c.nodes {
			byZone[n.Zone] = append(byZone[n.Zone], counts[n.ID])
			if peers := c.peersOf(n.ID); peers > 12 {
				t.Errorf("zones of %v: node %d has %d peers", sizes, n.ID, peers)
			}
		}
		for zone, counts := range byZone {
			if slices.Max(counts) > slices.Min(counts)*9/8+1 {
				t.Errorf("zones of %v: the nodes of %s have %v replicas", sizes, zone, counts)
			}
		}
	}
}

func TestAClusterThatIsGivenZonesMovesToThemAndANewLeaderMovesNothing(t *testing.T) {
	c := newCluster(t, 12, 480)
	c.settle()
	c.giveZones(4, 4, 4)
	if copies := c.settle(); copies > 5*len(c.ranges)/2 {
		t.Errorf("%d copies for %d ranges", copies, len(c.ranges))
	}
	c.wantAtMostInAZone(1)
	c.sets = (Sets{})
	if c.settle() != 0 {
		t.Error("a leader that had forgotten the sets moved ranges")
	}
}

func TestALostZoneIsRebuiltOnlyInZonesWithoutAReplica(t *testing.T) {
	for _, sizes := range [][]int{{3, 3, 3}, {3, 3, 3, 3}} {
		c := newZonedCluster(t, 10, sizes...)
		for i := range 3 {
			c.nodes[i].Up, c.nodes[i].Leaving = false, true
		}
		for i := range c.ranges {
			c.ranges[i].Leader = slices.Max(c.ranges[i].nodes())
		}
		copies := c.settle()
		c.wantAtMostInAZone(1)
		if left := replicasByNode(c.ranges)[1]; (copies == 0) != (len(sizes) == 3) || (left == 0) != (len(sizes) == 4) {
			t.Errorf("zones of %v: %d copies were made, and a lost node keeps %d replicas", sizes, copies, left)
		}
	}
}

func TestOneNodeMoreOrLessMovesLittleAndNoStepCrowdsAZone(t *testing.T) {
	quick.SkipUnlessLong(t)
	const perNode = 3 * 20
	for seed := range uint64(10) {
		c, random := newZonedCluster(t, perNode/3, 8, 8, 8), rand.New(rand.NewPCG(seed, 0))
		n := &c.nodes[random.IntN(len(c.nodes))]
		for _, n.Leaving = range []bool{true, false} {
			copies := 0
			for moves := c.plan(); len(moves) > 0; moves = c.plan() {
				for _, m := range moves {
					r := &c.ranges[m.Range.ID-2]
					for _, s := range m.Steps() {
						c.step(r, s)
						if s.Add != 0 {
							copies++
							if on := without(r.nodes(), s.Replacing); c.mostInOneZone(on) > 1 {
								t.Fatalf("seed %d: %+v gave votes to %v", seed, m, on)
							}
						} else if len(r.nodes()) == setSize && c.mostInOneZone(r.nodes()) > 1 {
							t.Fatalf("seed %d: %+v put a range on %v", seed, m, r.nodes())
						}
					}
				}
			}
			if held := replicasByNode(c.ranges)[n.ID]; copies > perNode*6/5 || (held == 0) != n.Leaving {
				t.Errorf("seed %d: %d copies, after which %+v has %d replicas", seed, copies, *n, held)
			}
		}
	}
}

func TestTheMetaGroupAndNewTablesOutliveAZone(t *testing.T) {
	for _, c := range []struct {
		sizes      []int
		want, most int
	}{{[]int{3, 3, 3}, 5, 2}, {[]int{5, 2, 1}, 5, 2}, {[]int{5, 1, 1}, 3, 1}, {[]int{2, 1, 1}, 3, 1}} {
		cluster := newZonedCluster(t, 0, c.sizes...)
		group := Range{Descriptor: base.Descriptor{ID: base.MetaRange, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}}, Leader: 1, Want: MetaReplicas(cluster.nodes, 3)}
		for range 10 {
			for _, m := range Plan(Sets{}, cluster.liveness(), cluster.nodes, []Range{group}) {
				cluster.follow(&group, m)
			}
		}
		if on := group.nodes(); len(on) != c.want || cluster.mostInOneZone(on) != c.most || group.Leader != 1 {
			t.Errorf("zones of %v: the meta group is on %v, and node %d leads", c.sizes, on, group.Leader)
		}
		if on := First(cluster.nodes, nil, 3); len(on) != 3 || cluster.mostInOneZone(on) != 1 {
			t.Errorf("zones of %v: a new table goes to %v", c.sizes, on)
		}
	}
}

// follow carries out a move for a range that may be short of replicas.
func (c *cluster) follow(r *Range, m Move) {
	want := r.Want
	r.Want = 0
	for _, s := range m.Steps() {
		c.step(r, s)
	}
	r.Want = want
}

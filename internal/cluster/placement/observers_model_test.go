package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// settleObservers carries out plans until all observers are seeded and a plan is empty. It returns how many moves and seeds that took.
// The observers that it finds have their rows, and new ones get them only when the planner has nothing more to do.
// No move may take the last of those from a range that had two observers on nodes that stay.
func (c *cluster) settleObservers(export Exporters) (moved, seeds int) {
	c.t.Helper()
	stays := func(id base.NodeID) bool {
		return slices.ContainsFunc(export.Nodes, func(n Node) bool { return n.ID == id && !n.Leaving })
	}
	var seeded []base.Observers
	for range 1000 {
		if seeded == nil {
			for _, r := range c.ranges {
				seeded = append(seeded, r.Descriptor.Observers())
			}
		}
		export.Held = map[base.NodeID]int{}
		unseeded := false
		for i, r := range c.ranges {
			for _, id := range r.Descriptor.Observers().Nodes() {
				if seeded[i].Has(id) {
					export.Held[id]++
				} else {
					unseeded = true
				}
			}
		}
		moves := PlanObservers(c.nodes, export, c.ranges, nil)
		if len(moves) == 0 && !unseeded {
			return moved, seeds
		}
		for _, m := range moves {
			must.Equal(c.t, "steps", m.Steps(), []Step{{Observers: m.Observers}})
			d, has, next := &c.ranges[m.Range.ID-2].Descriptor, &seeded[m.Range.ID-2], *m.Observers
			kept := slices.ContainsFunc(next.Nodes(), has.Has)
			if next.Second != 0 && (next.First == 0 || next.First == next.Second) || export.Seconds && !kept && slices.ContainsFunc(has.Nodes(), stays) {
				c.t.Fatalf("a range goes from %v to %v, and its rows are on %v", d.Observers(), next, *has)
			}
			seeds += len(slices.DeleteFunc(next.Nodes(), d.Observers().Has))
			for _, holder := range []*base.NodeID{&has.First, &has.Second} {
				if !next.Has(*holder) {
					*holder = 0
				}
			}
			d.SetMembers(d.Replicas, next)
		}
		moved += len(moves)
		if len(moves) == 0 {
			seeded = nil
		}
	}
	c.t.Fatal("the plans never end")
	return 0, 0
}

// inZones returns an export node for each letter, in the zone of that name.
func inZones(zones string) Exporters {
	e := Exporters{Nodes: exportNodes(len(zones)), Seconds: true}
	for i := range e.Nodes {
		e.Nodes[i].Zone = zones[i : i+1]
	}
	return e
}

// wantPairs checks that each range has as many observers as it can, on nodes that stay, and in two zones if there are two.
func (c *cluster) wantPairs(export Exporters) {
	c.t.Helper()
	zoneOf := map[base.NodeID]string{}
	for _, n := range export.Nodes {
		if !n.Leaving {
			zoneOf[n.ID] = n.Zone
		}
	}
	nodes, zones := min(len(zoneOf), 1), len(slices.Compact(slices.Sorted(maps.Values(zoneOf))))
	if export.Seconds {
		nodes = min(len(zoneOf), 2)
	}
	for _, r := range c.ranges {
		in, observers := map[string]bool{}, r.Descriptor.Observers().Nodes()
		for _, id := range observers {
			in[zoneOf[id]] = true
		}
		if len(observers) != nodes || len(in) != min(zones, nodes) || in[""] {
			c.t.Fatalf("a range is on %v, of %v", observers, zoneOf)
		}
	}
}

// busiest returns the most ranges for which one node is the first observer that works, once a zone is lost.
func (c *cluster) busiest(export Exporters, lost string) int {
	counts := map[base.NodeID]int{}
	for _, r := range c.ranges {
		counts[slices.DeleteFunc(r.Descriptor.Observers().Nodes(), func(id base.NodeID) bool { return export.Nodes[id-101].Zone == lost })[0]]++
	}
	return slices.Max(slices.Collect(maps.Values(counts)))
}

func TestTheWorkOfALostZoneIsSharedByAllOtherExportNodes(t *testing.T) {
	const ranges = 960
	for _, zones := range []string{"ab", "abc", "aabb", "aabbcc", "aaaaaaaabbbbbbbbcccccccc"} {
		for _, start := range []base.Observers{{}, {First: 101}, {First: 101, Second: 102}} { // new, and as splits leave them
			c, export := newCluster(t, 3, ranges), inZones(zones)
			for i := range c.ranges {
				c.ranges[i].Descriptor.SetMembers(c.ranges[i].Descriptor.Replicas, start)
			}
			c.settleObservers(export)
			c.wantPairs(export)
			c.wantShared(c.ranges, len(zones))
			for _, lost := range slices.Compact([]byte(zones)) {
				left := len(slices.DeleteFunc([]byte(zones), func(zone byte) bool { return zone == lost }))
				if most, fair := c.busiest(export, string(lost)), ranges/left; most > fair+fair/observerSlack {
					t.Errorf("with %s from %v, a node has %d ranges once %c is lost, and its share is %d", zones, start, most, lost, fair)
				}
			}
		}
	}
}

func TestSecondObserversCostFewSeeds(t *testing.T) {
	const ranges = 600
	c, export := newCluster(t, 3, ranges), inZones("abcabc")
	all := export.Nodes
	held := func(node base.NodeID) int {
		return len(slices.DeleteFunc(slices.Clone(c.ranges), func(r Range) bool { return !r.Descriptor.Observers().Has(node) }))
	}
	step := func(what string, least func() int) {
		t.Helper()
		_, seeds := c.settleObservers(export)
		c.wantPairs(export)
		t.Logf("%s: %d seeds, of which %d are needed", what, seeds, least())
		if seeds > least()*3/2 {
			t.Fail()
		}
	}
	export.Nodes, export.Seconds = all[:3], false
	c.settleObservers(export)
	export.Seconds = true
	step("the upgrade", func() int { return ranges })
	export.Nodes = all
	step("three more nodes", func() int { return held(104) + held(105) + held(106) })
	all[0].Up = false
	step("a node that is down", func() int { return 0 })
	lost := held(101)
	all[0].Leaving = true
	step("a dead node", func() int { return lost })
	export.Seconds = false
	step("one observer again", func() int { return 0 })
}

func TestTheSecondObserverTakesTheFirstsPlace(t *testing.T) {
	c, export := newCluster(t, 3, 1), inZones("abc")
	c.ranges[0].Descriptor.SetMembers(c.ranges[0].Descriptor.Replicas, base.Observers{First: 101, Second: 103})
	export.Nodes[0].Leaving = true
	c.settleObservers(export)
	must.Equal(t, "the observers", c.ranges[0].Descriptor.Observers(), base.Observers{First: 103, Second: 102})
}

func TestThePartsOfALoadNeedNoMoveOfObservers(t *testing.T) {
	for _, zones := range []string{"a", "aa", "abc", "aabbcc"} {
		c, export := newCluster(t, 3, 100), inZones(zones)
		for i := range c.ranges {
			d := &c.ranges[i].Descriptor
			d.SetMembers(d.Replicas, FreshObservers(export, c.ranges[:i], d.Span.Start.Table()))
		}
		c.wantPairs(export)
		moved, _ := c.settleObservers(export)
		must.Equal(t, "moves with "+zones, moved, 0)
	}
}

func TestObserversSettleInPairsWhateverExportNodesDo(t *testing.T) {
	quick.SkipUnlessLong(t)
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			c, export := newCluster(t, 3, 1, 1, 1+rng.IntN(8), 1+rng.IntN(100)), Exporters{Seconds: true}
			zones := "abc"[:1+rng.IntN(3)]
			for range 12 {
				for range 1 + rng.IntN(3) {
					some := rng.IntN(len(export.Nodes) + 1)
					switch event := rng.IntN(8); {
					case some == len(export.Nodes) || event < 2:
						export.Nodes = append(export.Nodes, Node{ID: base.NodeID(101 + len(export.Nodes)), Up: true, Zone: string(zones[rng.IntN(len(zones))])})
					case event == 2:
						export.Nodes[some].Leaving = true
					case event == 3:
						export.Nodes[some].Up = false
					case event == 4:
						export.Nodes[some].Full = true
					case event == 5:
						export.Seconds = rng.IntN(3) > 0
					default:
						child := c.ranges[len(c.ranges)-1]
						for range rng.IntN(20) {
							child.Descriptor.ID = base.RangeID(len(c.ranges) + 2)
							c.ranges = append(c.ranges, child)
						}
					}
				}
				c.settleObservers(export)
				for i := range export.Nodes {
					export.Nodes[i].Up, export.Nodes[i].Full = true, false
				}
				c.settleObservers(export)
				c.wantPairs(export)
			}
		})
	}
}

package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// mark makes fewer than half of the nodes slow, and some of those ailing or behind.
func (c *cluster) mark(random *rand.Rand) {
	for i := range c.nodes {
		c.nodes[i].Yields, c.nodes[i].Slow, c.nodes[i].Ailing = false, false, false
	}
	var behind []base.NodeID
	for _, i := range random.Perm(len(c.nodes))[:random.IntN((len(c.nodes)+1)/2)] {
		c.setAiling(random.IntN(2) == 0, c.nodes[i].ID)
		behind = append(behind, c.nodes[i].ID)
	}
	for i, r := range c.ranges {
		c.ranges[i].Behind = slices.DeleteFunc(r.nodes(), func(node base.NodeID) bool { return !slices.Contains(behind, node) || random.IntN(3) > 0 })
	}
}

// settleAroundSlowNodes is [cluster.settle], but checks each move.
func (c *cluster) settleAroundSlowNodes(seed uint64) {
	reliefs := map[base.RangeID]int{}
	for range 1000 {
		moves := c.plan()
		if len(moves) == 0 {
			return
		}
		for _, m := range moves {
			r := &c.ranges[m.Range.ID-2]
			before := r.nodes()
			c.carryOut(m) // which checks the number of replicas at each step
			r.Behind = except(r.Behind, except(before, r.nodes()))
			if crowded := newZones(c.nodes).crowded(r.nodes(), r.Want); len(crowded) > 0 {
				c.t.Fatalf("seed %d: %+v crowds the zone of %v", seed, m, crowded)
			}
			if slices.ContainsFunc(except(r.nodes(), before), func(node base.NodeID) bool { return c.nodes[node-1].Slow }) {
				c.t.Fatalf("seed %d: %+v gives a slow node a replica", seed, m)
			}
			if m.Add == 0 {
				continue
			}
			reliefs[m.Range.ID]++
			if m.Remove == 0 || !c.nodes[m.Remove-1].Slow || reliefs[m.Range.ID] > r.Want {
				c.t.Fatalf("seed %d: %+v relieves no slow node", seed, m)
			}
		}
	}
	c.t.Fatalf("seed %d: the plans never end", seed)
}

func TestMovesOffSlowNodesKeepReplicasAndZonesWhateverTheMarks(t *testing.T) {
	quick.SkipUnlessLong(t)
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 4+random.IntN(9), 10+random.IntN(40), 2)
		if zones := random.IntN(5); zones > 1 {
			for i := range c.nodes {
				c.nodes[i].Zone = string(rune('a' + random.IntN(zones)))
			}
		}
		c.settle()
		for range 6 {
			c.mark(random)
			c.settleAroundSlowNodes(seed)
		}
	}
}

func TestMarksThatComeAndGoCopyNothingWhileTheNodesKeepUp(t *testing.T) {
	c := newCluster(t, 7, 140)
	c.settle()
	for i := range c.nodes {
		c.setAiling(false, base.NodeID(i+1), base.NodeID((i+1)%7+1))
		copies := c.settle()
		for i := range c.nodes {
			c.nodes[i].Yields, c.nodes[i].Slow = false, false
		}
		copies += c.settle()
		if copies > 0 {
			t.Errorf("marks on node %d and the next cost %d copies", i+1, copies)
		}
	}
}

// A range that has lost a voter needs the copy for that, and has no other to spare.
func TestNoReplicaLeavesASlowNodeWhileAnotherIsDown(t *testing.T) {
	c := newCluster(t, 9, 180)
	c.settle()
	on := c.ranges[0].nodes()
	c.setAiling(true, on[0], on[1])
	c.nodes[on[2]-1].Up = false
	for _, m := range c.plan() {
		if _, present := m.Range.On(on[2]); present && (m.Remove != 0 || m.Set != nil) {
			t.Errorf("%+v was planned", m)
		}
	}
}

func TestTheMetaGroupKeepsItsVotersAndZonesWhateverTheMarks(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 4+random.IntN(9))
		for i := range c.nodes {
			c.nodes[i].Zone = string(rune('a' + min(i, random.IntN(3))))
		}
		c.nodes[1].Zone, c.nodes[2].Zone = "b", "c"
		d := c.settleMeta(base.Descriptor{ID: base.MetaRange, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}})
		voters := d.Voters()
		for range 6 {
			c.mark(random)
			d = c.settleMeta(d)
			if fault := c.faultOfMeta(d); fault != "" || d.Voters() != voters {
				t.Fatalf("seed %d: %d voters became %+v: %s", seed, voters, d, fault)
			}
		}
	}
}

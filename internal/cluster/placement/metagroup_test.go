package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/quorum"
)

// settleMeta carries out the meta group's plans until one is empty.
func (c *cluster) settleMeta(d base.Descriptor) base.Descriptor {
	var handedTo base.NodeID
	for range 20 {
		r := Range{Descriptor: d, Want: MetaReplicas(c.nodes, setSize), MayTie: true}
		for _, m := range d.Replicas {
			if node := m.ID.Node(); c.nodes[node-1].Up && m.Learner {
				r.Ready = append(r.Ready, node)
			} else if c.nodes[node-1].Up && (r.Leader == 0 || node == handedTo) {
				r.Leader = node
			}
		}
		moves := Plan(Sets{}, c.liveness(), c.nodes, []Range{r})
		if len(moves) == 0 {
			return d
		}
		m := moves[0]
		if m.Lead != 0 {
			handedTo = m.Lead
		}
		if d.Tied { // the move ends it
			m.Demote = d.Replicas[slices.IndexFunc(d.Replicas, func(member base.Replica) bool { return member.Leaving })].ID.Node()
		}
		d.Replicas = slices.DeleteFunc(slices.Clone(d.Replicas), func(member base.Replica) bool {
			return slices.Contains([]base.NodeID{m.Add, m.Remove, m.Demote, m.Spare, m.Tie[0], m.Tie[1]}, member.ID.Node())
		})
		for _, member := range []base.Replica{
			{ID: base.ReplicaID(m.Add)}, {ID: base.ReplicaID(m.Demote), Learner: true, Demoted: true}, {ID: base.ReplicaID(m.Spare), Learner: true},
			{ID: base.ReplicaID(m.Tie[0]), Leaving: true, Demoted: true}, {ID: base.ReplicaID(m.Tie[1]), Joining: true},
		} {
			if member.ID != 0 {
				d.Replicas = append(d.Replicas, member)
			}
		}
		d.Tied = m.Tie[0] != 0
		slices.SortFunc(d.Replicas, func(a, b base.Replica) int { return int(a.ID) - int(b.ID) })
		if !c.liveness().Serves(d) {
			c.t.Fatalf("%+v leaves no quorum of %+v", m, c.nodes)
		}
	}
	c.t.Fatalf("the plans never end, at %+v of %+v", d, c.nodes)
	return d
}

// faultOfMeta says what is wrong with the voters that a meta group has settled on.
func (c *cluster) faultOfMeta(d base.Descriptor) string {
	zonesUp, places := map[string]int{}, 0
	for _, n := range c.nodes {
		if n.Up {
			zonesUp[n.Zone]++
			if zonesUp[n.Zone] <= 2 {
				places++
			}
		}
	}
	for _, n := range c.nodes {
		left := func(node base.NodeID) bool {
			return c.nodes[node-1].Zone != n.Zone && (c.nodes[node-1].Up || len(zonesUp) < 3)
		}
		survivor := d.Voters() == 2 && slices.ContainsFunc(d.Replicas, func(m base.Replica) bool { return !m.Learner && left(m.ID.Node()) })
		if !d.HasQuorum(left) && (!survivor || len(zonesUp) > 2) {
			return "it does not outlast " + n.Zone
		}
	}
	restarted := func(node base.NodeID) quorum.State {
		if c.nodes[node-1].Up {
			return quorum.Unconfirmed
		}
		return quorum.Silent
	}
	awaits := slices.ContainsFunc(c.nodes, func(n Node) bool { return !n.Up && !n.Leaving })
	switch want := MetaReplicas(c.nodes, setSize); {
	case !quorum.Reached(d, restarted):
		return "a restart would need an operator"
	case places >= 4 && d.Voters() == 2:
		return "it is a pair, which one crash would stop"
	case !awaits && len(zonesUp) > 2 && d.Voters() < want:
		return "it stays under-replicated"
	}
	return ""
}

// From every group that can be reached, any nodes go silent or dead that leave it a quorum, and all others return.
func TestNoOrderOfFailuresLeavesTheMetaGroupToOneZone(t *testing.T) {
	for _, sizes := range [][]int{{2, 1, 1}, {2, 2, 1}, {2, 2, 2}, {3, 2, 1}, {4, 1, 1}, {2, 1, 1, 1}} {
		c := newZonedCluster(t, 0, sizes...)
		seen := map[string]bool{}
		for queue := []base.Descriptor{c.settleMeta(base.Descriptor{ID: base.MetaRange, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}})}; len(queue) > 0; queue = queue[1:] {
			for faults := range 2 << len(c.nodes) {
				for i := range c.nodes {
					down := faults>>(i+1)&1 == 1
					c.nodes[i].Up, c.nodes[i].Silent, c.nodes[i].Leaving = !down, down, down && faults&1 == 1
				}
				if !c.liveness().Serves(queue[0]) {
					continue
				}
				d := c.settleMeta(queue[0])
				if fault := c.faultOfMeta(d); fault != "" {
					t.Fatalf("the meta group is %+v, and %s: %+v", d.Replicas, fault, c.nodes)
				}
				if key := fmt.Sprint(d.Replicas); !seen[key] {
					seen[key], queue = true, append(queue, d)
				}
			}
		}
	}
}

func TestAZoneThatReturnsDecidesBetweenTheOtherTwo(t *testing.T) {
	for _, sizes := range [][]int{{2, 2, 2}, {3, 3, 3}, {4, 3, 2}} {
		c := newZonedCluster(t, 0, sizes...)
		setZones := func(down ...string) {
			for i, n := range c.nodes {
				c.nodes[i].Up, c.nodes[i].Silent = !slices.Contains(down, n.Zone), slices.Contains(down, n.Zone)
			}
		}
		d := base.Descriptor{ID: base.MetaRange, Replicas: []base.Replica{{ID: 1}, {ID: 2}, {ID: 3}}}
		for _, first := range c.nodes {
			for _, second := range slices.DeleteFunc(slices.Clone(c.nodes), func(n Node) bool { return n.Zone == first.Zone }) {
				setZones()
				d = c.settleMeta(d)
				setZones(first.Zone)
				d = c.settleMeta(d)
				serves := quorum.Reached(d, func(node base.NodeID) quorum.State {
					switch c.nodes[node-1].Zone {
					case first.Zone:
						return quorum.Unconfirmed
					case second.Zone:
						return quorum.Silent
					}
					return quorum.Confirmed
				})
				if !serves {
					t.Fatalf("in zones of %v, %s has restarted and %s is down, and the meta group is %+v", sizes, first.Zone, second.Zone, d)
				}
				setZones(second.Zone)
				d = c.settleMeta(d)
			}
		}
	}
}

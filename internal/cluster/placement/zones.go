package placement

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// zone names nodes that may fail together. A node that was given none is a zone of its own.
type zone struct {
	name  string
	alone base.NodeID
}

// zones says where the nodes are, and so where replicas may be.
//
// A zone counts for as long as it has a member that no operator has removed. So the replicas of a zone
// that is lost are rebuilt only where that crowds no other zone, and it takes nothing to move them back.
type zones struct {
	names  map[base.NodeID]string
	sizes  map[zone]int
	nodes  int
	limits map[int]int // remembers [zones.limit]
}

func newZones(nodes []Node) zones {
	z := zones{names: map[base.NodeID]string{}, sizes: map[zone]int{}, limits: map[int]int{}}
	for _, n := range nodes {
		z.names[n.ID] = n.Zone
		if !n.Removed {
			z.sizes[z.of(n.ID)]++
			z.nodes++
		}
	}
	return z
}

func (z zones) of(node base.NodeID) zone {
	if name := z.names[node]; name != "" {
		return zone{name: name}
	}
	return zone{alone: node}
}

// matter reports whether some choices of nodes are safer than others.
func (z zones) matter() bool { return 1 < len(z.sizes) && len(z.sizes) < z.nodes }

// protect reports whether zones matter, and are enough for a group to outlast any one of them.
func (z zones) protect() bool { return z.matter() && len(z.sizes) >= setSize }

// limit returns how many replicas of a group one zone may hold: as few as leave a place for each.
func (z zones) limit(replicas int) int {
	for limit := 1; z.limits[replicas] == 0; limit++ {
		places := 0
		for _, size := range z.sizes {
			places += min(size, limit)
		}
		if places >= min(replicas, z.nodes) {
			z.limits[replicas] = limit
		}
	}
	return z.limits[replicas]
}

// admit reports whether a node may hold one of a group's replicas, beside some other nodes. It may be among those.
func (z zones) admit(node base.NodeID, others []base.NodeID, replicas int) bool {
	return z.beside(node, others) < z.limit(replicas)
}

// pick returns the first few of each zone's among some nodes, in their order.
func (z zones) pick(nodes []base.NodeID, few int) (picked []base.NodeID) {
	for _, node := range nodes {
		if z.beside(node, picked) < few {
			picked = append(picked, node)
		}
	}
	return picked
}

// beside counts the other nodes of a node's zone among some.
func (z zones) beside(node base.NodeID, others []base.NodeID) (beside int) {
	for _, other := range others {
		if other != node && z.of(other) == z.of(node) {
			beside++
		}
	}
	return beside
}

// crowded returns those of a group's nodes whose zone holds too many of them.
func (z zones) crowded(nodes []base.NodeID, replicas int) []base.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node base.NodeID) bool { return z.admit(node, nodes, replicas) })
}

// wideMeta is the size of the meta group in a cluster that has that many nodes.
// The whole cluster stops without the meta group, so that group is sized to survive the loss of two nodes.
const wideMeta = 5

// MetaReplicas returns how many replicas the meta group should have, if other ranges have some number.
// It stays at that if a wider group would have its majority in one zone, and a narrow one would not.
func MetaReplicas(nodes []Node, usual int) int {
	z := newZones(nodes)
	var staying []base.NodeID
	for _, n := range nodes {
		if !n.Leaving {
			staying = append(staying, n.ID)
		}
	}
	if len(staying) < wideMeta || len(z.pick(staying, wideMeta/2)) < wideMeta && z.limit(usual) == 1 {
		return usual
	}
	return wideMeta
}

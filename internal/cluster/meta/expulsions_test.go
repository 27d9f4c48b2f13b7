package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOneOfAPairIsExpelledUntilItsReplicaIsGone(t *testing.T) {
	m := &Machine{State: State{Catalog: Catalog{Nodes: []Node{{ID: 1}, {ID: 2}}}}}
	first, second := base.Expulsion{Range: 7, Replica: 1}, base.Expulsion{Range: 7, Replica: 2}
	m.Ranges = RangeMap{{Descriptor: base.Descriptor{ID: 7, Replicas: []base.Replica{{ID: 1}, {ID: 2}}}}}
	m.expel([]Expel{{second, first.Replica}, {first, second.Replica}, {second, first.Replica}})
	must.Equal(t, "the rulings", m.Catalog.Expelled, []base.Expulsion{second})

	deleted := map[base.Expulsion]bool{second: true}
	must.Equal(t, "the spent rulings while the map has the replica", len(m.SpentExpulsions(deleted)), 0)
	m.Ranges[0].Descriptor.Replicas = []base.Replica{{ID: 1}}
	must.Equal(t, "the spent rulings while its node has it", len(m.SpentExpulsions(nil)), 0)
	must.Equal(t, "the spent rulings once it is deleted", m.SpentExpulsions(deleted), []base.Expulsion{second})
	m.Catalog.Nodes = m.Catalog.Nodes[:1]
	m.forgetExpulsions(m.SpentExpulsions(nil))
	must.Equal(t, "the rulings once its node has left", len(m.Catalog.Expelled), 0)
}

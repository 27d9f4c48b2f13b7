package supply

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// twoReplicas is the first of two nodes, each of which has a replica of everything.
type twoReplicas struct{ Source }

var twoNodes = []meta.Node{{ID: 1}, {ID: 2}}

func (twoReplicas) Self() base.NodeID      { return 1 }
func (twoReplicas) LiveNodes() []meta.Node { return twoNodes }
func (twoReplicas) View() (*meta.View, error) {
	return meta.NewView(meta.Catalog{Nodes: twoNodes}), nil
}
func (twoReplicas) Locate(base.Key) (meta.Range, bool) {
	return meta.Range{Descriptor: base.Descriptor{Replicas: []base.Replica{{ID: base.NewReplicaID(1, 1)}, {ID: base.NewReplicaID(1, 2)}}}}, true
}

func TestReplicaThatIsKeptWaitingForIsPassedOver(t *testing.T) {
	s := &Supplier{source: twoReplicas{}, peers: new(peers)}
	must.Equal(t, "the first choice", s.replicasFor(piece.Request{})[0].ID, 1)
	s.awaited.begin(1)
	must.Equal(t, "the first choice while that one is awaited", s.replicasFor(piece.Request{})[0].ID, 2)
}

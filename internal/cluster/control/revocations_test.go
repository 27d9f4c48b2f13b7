package control

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Of a range's three voters, the first has heard and the third is silent.
func TestOnlyAConfirmedReplicaOrAStoppedNodeCompletesADeletion(t *testing.T) {
	const id, version = 7, 5
	d := base.Descriptor{ID: id}
	for node := range base.NodeID(3) {
		d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(base.FirstGeneration, node+1)})
	}
	heard := &nodeReport{catalog: version, confirmed: map[base.RangeID]bool{id: true}}
	for name, second := range map[string]struct {
		node    meta.Node
		report  *nodeReport
		awaited []base.NodeID
	}{
		"has heard":                       {meta.Node{ID: 2}, heard, nil},
		"was given up":                    {meta.Node{ID: 2, Lost: true}, nil, nil},
		"is a clone that lacks the range": {meta.Node{ID: 2}, &nodeReport{catalog: version}, []base.NodeID{3}},
		"was only replaced":               {meta.Node{ID: 2, Lost: true, Presumed: true}, nil, []base.NodeID{2, 3}},
	} {
		l := &Leader{nodes: map[base.NodeID]*nodeReport{1: heard, 2: second.report}}
		hearers := l.hearers([]meta.Node{{ID: 1}, second.node, {ID: 3}}, version)
		must.Equal(t, "if the second "+name, awaitedBy([]base.Descriptor{d}, hearers), second.awaited)
	}
}

package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

// Its replica can be stopped after a leader has confirmed its term. A node that was
// then told that it belongs to another cluster would stop, and a partner would lose its export.
func TestAStoppedReplicaIsNotTakenForAnEmptyCatalog(t *testing.T) {
	host := machinetest.LoneHost(t, func(_ base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
		return meta.Open(state, s)
	})
	genesis := meta.Genesis("c", meta.Node{}, meta.Key{}, 1, 1<<20)
	host.Bootstrap(genesis.Descriptor, statemachine.Encode(nil, &genesis))
	r := host.Replica(base.MetaRange)
	var machine *meta.Machine
	r.Inspect(func(m statemachine.Machine) { machine = m.(*meta.Machine) })
	ask := func(req *Request) Response {
		l := &Leader{Config: Config{Host: host}, replica: r, machine: machine, began: time.Now(), clock: clock{offset: 1, settled: true}, ranges: map[base.RangeID]*rangeReport{}}
		return l.answer(t.Context(), req)
	}
	must.Equal(t, "a stranger's answer", ask(&Request{Heartbeat: &Heartbeat{Cluster: "other"}}).Result.Err.Code, base.Forbidden)

	host.Remove(r)
	for _, req := range []*Request{{Heartbeat: &Heartbeat{Cluster: "c", Node: 1}}, {Exports: []meta.ExportID{"e"}}, {Sections: &SectionsOf{}}, {Usage: true}} {
		must.Equal(t, "the answer", ask(req), Response{Elsewhere: true})
	}
}

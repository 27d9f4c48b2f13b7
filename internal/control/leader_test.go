package control

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/machine"
	"github.com/quarrytide/tidemark/internal/machine/machinetest"
	"github.com/quarrytide/tidemark/internal/meta"
	"github.com/quarrytide/tidemark/internal/must"
	"github.com/quarrytide/tidemark/internal/raftlog"
	"github.com/quarrytide/tidemark/internal/replica"
)

// nobody is the network of a lone node, which never uses it.
type nobody struct{ replica.Network }

// Its replica can be stopped after a leader has confirmed its term. A node that was
// then told that it belongs to another cluster would stop, and a partner would lose its export.
func TestAStoppedReplicaIsNotTakenForAnEmptyCatalog(t *testing.T) {
	log := must.Get(raftlog.OpenSized(vfs.NewMem(), "log", 1<<20))
	defer log.Close()
	host := must.Get(replica.Start(replica.Config{
		Node: 1, Log: log, Store: machinetest.NewStore(t), Network: nobody{}, Logger: slog.New(slog.DiscardHandler), LogBytes: 1 << 20,
		Open: func(_ base.RangeID, state []byte, s machine.Store) (machine.Machine, error) {
			return meta.Open(state, s)
		},
		Changed: func() {}, Fail: func(err error) { panic(err) },
	}))
	defer host.Close()
	genesis := meta.Genesis("c", meta.Node{}, meta.Key{}, 1, 1<<20)
	host.Bootstrap(genesis.Descriptor, machine.Encode(nil, &genesis))
	r := host.Replica(base.MetaRange)
	ask := func(req *Request) Response {
		l := &Leader{Config: Config{Host: host}, replica: r, began: time.Now(), clock: clock{offset: 1, settled: true}}
		return l.answer(t.Context(), req)
	}
	must.Equal(t, "a stranger's answer", ask(&Request{Heartbeat: &Heartbeat{Cluster: "other"}}).Result.Err.Code, base.Forbidden)

	host.Remove(r)
	for _, req := range []*Request{{Heartbeat: &Heartbeat{Cluster: "c", Node: 1}}, {Export: "e"}, {Sections: &SectionsOf{}}, {Usage: true}} {
		must.Equal(t, "the answer", ask(req), Response{Elsewhere: true})
	}
}

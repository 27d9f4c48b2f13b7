package upkeep

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

func TestAReplicaIsNotFoundedOnHalfOfATable(t *testing.T) {
	whole := base.Descriptor{ID: 2, Span: base.TableSpan(1), Generation: base.FirstGeneration}
	var known route.Map
	known.Update(meta.Range{Descriptor: whole})
	first, ok := firstRange(&known, 1)
	must.Equal(t, "a new table has its first range", ok, true)
	must.Equal(t, "that range", first, whole)

	right := base.Descriptor{ID: 3, Span: base.Span{Start: base.RowKey(1, []byte("m")), End: whole.Span.End}, Generation: whole.Generation + 1}
	known.Update(meta.Range{Descriptor: right})
	_, ok = firstRange(&known, 1)
	must.Equal(t, "it still has, when only the right half of a split is known", ok, false)
}

func TestWhenARangeSplits(t *testing.T) {
	const mib, nodes = 1 << 20, 16
	for _, c := range []struct {
		why         string
		ranges      int
		bytes, load int64
		want        bool
	}{
		{"small and calm", 1, minSplitBytes, hotLoad, false},
		{"some node may have none of the table", 2*nodes - 1, minSplitBytes + 1, 0, true},
		{"each node has some, so ranges may grow", 2 * nodes, 2 * nodes * mib, 0, false},
		{"but only with their number", 2 * nodes, 2*nodes*mib + 1, 0, true},
		{"and never past the flag", 1000, 256*mib + 1, 0, true},
		{"hot", hotRangesPerNode*nodes - 1, mib, hotLoad + 1, true},
		{"hot, in a table that has ranges enough", hotRangesPerNode * nodes, mib, 100 * hotLoad, false},
	} {
		must.Equal(t, c.why, splitPolicy{c.ranges, nodes, 256 * mib}.splits(c.bytes, c.load), c.want)
	}
}

// poll gives up after half a minute.
func poll(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func TestASmallRangeSplitsWhenItIsHot(t *testing.T) {
	table := must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}))
	host := machinetest.LoneHost(t, func(_ base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
		return ranges.Open(state, s)
	})
	d := base.Descriptor{ID: 2, Span: base.TableSpan(1), Generation: base.FirstGeneration, Replicas: []base.Replica{{ID: base.NewReplicaID(1, 1)}}}
	host.Bootstrap(d, ranges.EmptyState(d, table.Definition(), 1)) // so that each row is a segment
	r := host.Replica(d.ID)
	poll(t, "a leader", r.Leads)
	var writes []ranges.Write
	for id := range 4 {
		row := must.Get(table.ParseRow(nil, fmt.Appendf(nil, `{"id":%d}`, id)))
		writes = append(writes, ranges.Write{Key: base.RowKey(1, table.AppendKey(nil, row)), Replace: true, Row: row})
	}
	applied := make(chan error, 1)
	r.Propose(statemachine.Encode(nil, &ranges.Command{Key: d.Span.Start, OnePhase: &ranges.OnePhase{TS: 1, Writes: writes}}), false,
		func(_ []byte, err error) { applied <- err })
	must.Do(<-applied)

	k := New(Config{Host: host, Ranges: new(route.Map), SplitBytes: 256 << 20, Nudged: make(chan struct{}, 1), Now: func() base.Time { return 1 }})
	view, w := meta.NewView(meta.Catalog{Nodes: []meta.Node{{ID: 1}}, Loads: []meta.HiddenTable{{Table: meta.Table{ID: 1, Definition: table.Definition()}}}}), newReplicaStats(r, 0)
	after := func(requests int, keys []ranges.Write) {
		for i := range requests {
			r.Requests.Add(keys[i%len(keys)].Key, 1)
		}
		w.update(r, w.loadAt+loadEvery)
		k.unpinOrSplit(view, r, d, w)
		poll(t, "the task", func() bool { _, busy := k.busy.Load(r); return !busy })
	}
	after(10*hotLoad, writes)
	must.Equal(t, "ranges while the table is hidden", len(host.Replicas()), 1)
	view, w.load = meta.NewView(meta.Catalog{Nodes: view.Nodes, Tables: []meta.Table{view.Loads[0].Table}}), 0
	after(hotLoad, writes)
	must.Equal(t, "ranges under a light load", len(host.Replicas()), 1)
	after(10*hotLoad, writes[:1])
	must.Equal(t, "ranges under a heavy load on one key", len(host.Replicas()), 1)
	after(10*hotLoad, writes)
	must.Equal(t, "ranges under a heavy one", len(host.Replicas()), 2)
	must.Equal(t, "where the first ends", r.Descriptor().Span.End, writes[2].Key)
}

package control

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
	"github.com/quarrytide/tidemark/internal/system/transport"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// leaderRig is the leader of a real meta group of one node, whose tables' ranges agree to everything.
type leaderRig struct {
	*Leader
	t      testing.TB
	tables *willingRanges
}

// willingRanges is a [txn.Cluster] for pins. A table is one range, unless spans has others, and each range has one row.
type willingRanges struct {
	txn.Cluster
	spans meta.RangeMap
}

// divide cuts table 1 into some ranges, which end at the given keys.
func (c *willingRanges) divide(count int, key func(int) []byte) {
	whole := base.TableSpan(1)
	for i, start := 0, whole.Start; i < count; i++ {
		end := base.RowKey(1, key(i))
		if i == count-1 {
			end = whole.End
		}
		c.spans, start = append(c.spans, meta.Range{Descriptor: base.Descriptor{Span: base.Span{Start: start, End: end}}}), end
	}
}

func (c *willingRanges) Locate(key base.Key) base.Span {
	if r, ok := c.spans.Find(key); ok {
		return r.Descriptor.Span
	}
	return base.TableSpan(key.Table())
}

func (c *willingRanges) Sleep(ctx context.Context, d time.Duration) error { return wait.For(ctx, d) }

func (c *willingRanges) Send(_ context.Context, _ time.Duration, commands ...ranges.Command) []txn.Reply {
	replies := make([]txn.Reply, len(commands))
	for i, command := range commands {
		span := c.Locate(command.Key)
		replies[i].Span, replies[i].Section = span, base.Extent{Span: span, Totals: base.Totals{Rows: 1, In: [2]base.Size{{Bytes: 10}}}}
	}
	return replies
}

func newLeaderRig(t testing.TB) *leaderRig {
	host := machinetest.LoneHost(t, func(_ base.RangeID, state []byte, s statemachine.Store) (statemachine.Machine, error) {
		return meta.Open(state, s)
	})
	genesis := meta.Genesis("c", meta.Node{}, meta.Key{Role: meta.Admin}, 1, 1<<20)
	host.Bootstrap(genesis.Descriptor, statemachine.Encode(nil, &genesis))
	group := host.Replica(base.MetaRange)
	for !group.Leads() {
		must.Do(wait.For(t.Context(), time.Millisecond))
	}
	links := must.Get(transport.New(transport.Config{Secret: []byte("a secret that is long enough")}))
	must.Do(links.Close())
	r := &leaderRig{t: t, tables: new(willingRanges)}
	r.Leader = &Leader{
		losing: semaphore.NewWeighted(1), unfetched: semaphore.NewWeighted(1 << 40), // its nodes fetch nothing unasked
		Config: Config{Host: host, Cluster: r.tables, Book: route.NewBook(links), Logger: slog.New(slog.DiscardHandler), MaxExports: 100},
		ctx:    t.Context(), replica: group, began: time.Now(), beganOnHost: host.Clock(), clock: clock{offset: 1, settled: true},
		nodes: map[base.NodeID]*nodeReport{}, ranges: map[base.RangeID]*rangeReport{}, exports: map[meta.ExportID]*exportReport{},
	}
	r.inspect(func(m *meta.Machine) { r.machine = m })
	r.pinner.wake = make(chan struct{}, 1)
	r.report(time.Now(), meta.Load{})
	r.apply(meta.Command{RaiseCeiling: true})
	return r
}

func (r *leaderRig) startPinning() {
	var loop sync.WaitGroup
	loop.Go(r.pinLoop)
	r.t.Cleanup(loop.Wait)
}

// report gives the load of the leader's own node, and the time of day. The leader's presence then stands still, so the node stays up.
func (r *leaderRig) report(wall time.Time, load meta.Load) {
	r.mu.Lock()
	defer r.mu.Unlock()
	load.DiskBytes, load.DiskFree = 1<<40, 1<<40
	hb := &Heartbeat{Node: 1, Wall: wall, Clock: Reckoning{Time: r.clock.at(r.elapsed()), Running: true}, Load: load}
	r.record(hb)
	r.recordDating(hb, 0)
}

func (r *leaderRig) apply(c meta.Command) meta.Result { return must.Get(r.mustApply(r.ctx, &c)) }

func (r *leaderRig) addTable(name string, on ...base.NodeID) {
	def := schema.Definition{Name: name, PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}
	r.apply(meta.Command{CreateTable: &meta.CreateTable{Definition: def, Range: NewRangeID(), Nodes: on}})
}

func exportOf(id meta.ExportID, table, snapshot string) meta.Claim {
	return meta.Claim{Export: &meta.ExportSpec{ID: id, Owner: 1, Table: table, Snapshot: snapshot, Lease: time.Hour, Idle: time.Hour}}
}

func (r *leaderRig) ask(c meta.Claim) meta.Result { return must.Get(r.claim(r.ctx, c)) }

func codeOf(result meta.Result) base.Code {
	if result.Err == nil {
		return ""
	}
	return result.Err.Code
}

package api

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// fakeCluster keeps a real catalog, and records the calls that would change rows.
type fakeCluster struct {
	*exporttest.Node
	Sources // never called, since it has none
	data    *exporttest.Cluster

	mu      sync.Mutex
	stale   *meta.View // if set, View gives it until the next Refresh
	failure error      // if set, Commit, DeleteTable and Usage give it
	last    any        // an argument of the last Commit, CreateTable, CreateExport, SplitTable or RemoveNode

	granted map[string][]meta.Export // what FindExports gives for each repeat
	made    string                   // the id of the one request that WasMade knows

	hold  func(context.Context) // if set, Commit, Read and Refresh call it
	tried chan func()           // if set, TryRead leaves its ending there
	down  base.TableID          // its ranges are stranded

	refuses func() // if set, Commit finds no earlier outcome for a refused transaction, and calls it
}

func (*fakeCluster) ReachesMetaGroup() bool { return true }

func (f *fakeCluster) set(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fakeCluster) record(argument any) { f.set(func() { f.last = argument }) }

func (f *fakeCluster) takeLast() (last any) {
	f.set(func() { last, f.last = f.last, nil })
	return last
}

func (f *fakeCluster) failed() (err error) {
	f.set(func() { err = f.failure })
	return err
}

// fakeNow is the time on a fake cluster's clock, which stands still.
const fakeNow = base.Time(time.Hour)

func (f *fakeCluster) Now() base.Time { return fakeNow }

func (f *fakeCluster) MayHaveExpired(*meta.Key) bool { return false }

func (f *fakeCluster) SigningKey(context.Context) (ed25519.PrivateKey, error) {
	return ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), nil
}

func (f *fakeCluster) View() (stale *meta.View, _ error) {
	f.set(func() { stale = f.stale })
	if stale != nil {
		return stale, nil
	}
	return f.Node.View()
}

func (f *fakeCluster) Refresh(ctx context.Context) (*meta.View, error) {
	f.pause(ctx)
	f.set(func() { f.stale = nil })
	return f.Node.View()
}

func (f *fakeCluster) Ranges(base.TableID) []meta.Range { return f.data.Ranges() }

func (f *fakeCluster) RangeCount(base.TableID) int { return len(f.data.Ranges()) }

// firstRemoteTable is the lowest id of the tables whose reads always wait for another node.
const firstRemoteTable = 1000

func (f *fakeCluster) Read(ctx context.Context, key base.Key) (schema.Row, base.Timestamp, base.NodeID, error) {
	row, version, leader := f.find(key)
	if leader != f.Self() || key.Table() >= firstRemoteTable {
		f.pause(ctx)
	}
	return row, version, leader, nil
}

func (f *fakeCluster) ReadPage(_ context.Context, q ranges.Query) (txn.Page, error) {
	first := ranges.Found{Key: base.RowKey(exporttest.TableID, f.data.Table.AppendKey(nil, f.data.Rows[0])), TS: 1, Row: f.data.Rows[0]}
	_, rest := q.Divide(first.Key)
	return txn.Page{TS: 42, Rows: []ranges.Found{first}, Rest: rest}, nil
}

func (f *fakeCluster) ReadKeys(_ context.Context, keys []base.Key, _ int) (map[base.Key]ranges.Found, base.Timestamp, error) {
	rows := map[base.Key]ranges.Found{}
	for _, key := range keys {
		if row, _, _ := f.find(key); row != nil {
			rows[key] = ranges.Found{Key: key, TS: 1, Row: row}
		}
	}
	return rows, 42, nil
}

func (f *fakeCluster) Stranded(key base.Key) (stranded bool) {
	f.set(func() { stranded = key.Table() == f.down })
	return stranded
}

func (f *fakeCluster) pause(ctx context.Context) {
	var hold func(context.Context)
	f.set(func() { hold = f.hold })
	if hold != nil {
		hold(ctx)
	}
}

func (f *fakeCluster) find(key base.Key) (schema.Row, base.Timestamp, base.NodeID) {
	if key.Table() != exporttest.TableID {
		return nil, 0, f.Self()
	}
	holder, _ := f.Locate(key)
	for _, row := range f.data.Rows {
		if base.RowKey(exporttest.TableID, f.data.Table.AppendKey(nil, row)) == key {
			return row, 1<<64 - 1, holder.Leader
		}
	}
	return nil, 0, holder.Leader
}

func (f *fakeCluster) Commit(ctx context.Context, req txn.Request) (base.Timestamp, error) {
	f.record(req)
	f.pause(ctx)
	if f.refuses != nil && req.Refusal != nil {
		f.refuses()
		return 0, req.Refusal.Err
	}
	return 42, f.failed()
}

func (f *fakeCluster) CreateExports(_ context.Context, specs []meta.ExportSpec) (exports []meta.Export, _ error) {
	for _, spec := range specs {
		f.record(spec)
		exports = append(exports, f.data.Export(spec.Format, spec.Owner))
	}
	return exports, nil
}

func (f *fakeCluster) WasMade(_ context.Context, o *meta.Origin) (made bool, _ error) {
	f.set(func() { made = f.made == string(o.ID) })
	return made, nil
}

func (f *fakeCluster) Record(_ context.Context, _ *meta.Origin, refusal *base.Error) error {
	if refusal != nil {
		return refusal
	}
	return nil
}

func (f *fakeCluster) FindExports(_ context.Context, specs []meta.ExportSpec) (found []meta.Export, _ error) {
	f.set(func() { found = f.granted[specs[0].Repeat] })
	return found, nil
}

func (f *fakeCluster) Deliveries(context.Context, meta.DeliveryQuery) (meta.DeliveryPage, error) {
	return meta.DeliveryPage{}, nil
}

// LookupExport also knows one export that has left the catalog.
func (f *fakeCluster) LookupExport(_ context.Context, id meta.ExportID, _ meta.Purpose) (meta.Export, error) {
	if id == longGone.ID {
		return longGone, nil
	}
	f.set(func() { f.stale = nil })
	view, err := f.Node.View()
	if err != nil {
		return meta.Export{}, err
	}
	if e := view.Export(id); e != nil {
		return *e, nil
	}
	return meta.Export{}, base.Errorf(base.ExportNotFound, "no such export")
}

var longGone = meta.Export{ID: "gone", TableName: "ledger", Ended: base.EndIdle}

func (f *fakeCluster) ReleaseExport(_ context.Context, id meta.ExportID, sha256 string, _ bool) error {
	f.data.ChangeExport(id, func(e *meta.Export) { e.Ended, e.SHA256 = base.EndReleased, sha256 })
	return nil
}

func (f *fakeCluster) ConfirmExport(_ context.Context, id meta.ExportID, offset int64) error {
	f.data.ChangeExport(id, func(e *meta.Export) { e.Confirmed = offset })
	return nil
}

func (f *fakeCluster) CreateSnapshot(_ context.Context, _ *meta.Origin, name string, _ []string, _ time.Duration) (s meta.Snapshot, created bool, _ error) {
	s = meta.Snapshot{Name: name, TS: exporttest.TS, Tables: []base.TableID{exporttest.TableID}}
	f.data.Change(func(c *meta.Catalog) {
		created = len(c.Snapshots) == 0
		if created {
			c.Snapshots = append(c.Snapshots, s)
		}
	})
	return s, created, nil
}

func (f *fakeCluster) DeleteSnapshot(_ context.Context, _ *meta.Origin, name string) error {
	f.data.Change(func(c *meta.Catalog) {
		c.Snapshots = slices.DeleteFunc(c.Snapshots, func(s meta.Snapshot) bool { return s.Name == name })
	})
	return nil
}

func (f *fakeCluster) Init(ctx context.Context, admin meta.Key) error {
	return f.CreateKey(ctx, nil, admin)
}

func (f *fakeCluster) CreateTable(_ context.Context, o *meta.Origin, def schema.Definition) (created bool, _ error) {
	f.record(o)
	f.data.Change(func(c *meta.Catalog) {
		created = !slices.ContainsFunc(c.Tables, func(t meta.Table) bool { return t.Definition.Name == def.Name })
		if created {
			c.Tables = append(c.Tables, meta.Table{ID: base.TableID(100 + c.Version), Definition: def})
		}
	})
	return created, nil
}

func (f *fakeCluster) AlterTable(context.Context, *meta.Origin, meta.AlterTable) (*meta.Altered, error) {
	return nil, f.failed()
}

func (f *fakeCluster) DeleteTable(_ context.Context, _ *meta.Origin, name string) error {
	f.data.Change(func(c *meta.Catalog) {
		c.Tables = slices.DeleteFunc(c.Tables, func(t meta.Table) bool { return t.Definition.Name == name })
	})
	return f.failed()
}

func (f *fakeCluster) SplitTable(_ context.Context, keys []base.Key) error {
	f.record(keys)
	return nil
}

func (f *fakeCluster) CreateKey(_ context.Context, _ *meta.Origin, key meta.Key) (err error) {
	f.data.Change(func(c *meta.Catalog) {
		if slices.ContainsFunc(c.Keys, func(k meta.Key) bool { return k.Name == key.Name }) {
			err = base.Errorf(base.AlreadyExists, "it exists")
			return
		}
		key.ID = meta.KeyID(c.Version)
		c.Keys = append(c.Keys, key)
	})
	return err
}

func (f *fakeCluster) DeleteKey(_ context.Context, _ *meta.Origin, name string) error {
	f.data.Change(func(c *meta.Catalog) {
		c.Keys = slices.DeleteFunc(c.Keys, func(k meta.Key) bool { return k.Name == name })
	})
	return nil
}

func (f *fakeCluster) RemoveNode(_ context.Context, _ *meta.Origin, id base.NodeID) error {
	f.record(id)
	return nil
}

func (f *fakeCluster) Cordon(_ context.Context, _ *meta.Origin, c meta.Cordon) error {
	f.record(c)
	return nil
}

func (f *fakeCluster) FinishUpgrade(context.Context, *meta.Origin) (base.Version, bool, error) {
	return 5, true, nil
}

func (f *fakeCluster) Survey(ctx context.Context) (meta.Usage, error) { return f.Usage(ctx) }

func (f *fakeCluster) Usage(context.Context) (meta.Usage, error) {
	usage := meta.Usage{Ranges: 9, HistoryBytes: 1234}
	for _, n := range slices.Backward(f.LiveNodes()) { // nodes join in any order
		usage.Nodes = append(usage.Nodes, meta.NodeUsage{ID: n.ID, URL: n.URL, State: meta.Up, Load: meta.Load{ReadP99: 1500 * time.Microsecond}})
	}
	if v, err := f.Node.View(); err == nil {
		for _, e := range v.Exports {
			usage.Exports = append(usage.Exports, meta.ExportUsage{ID: e.ID, HeldBytes: 77})
		}
	}
	return usage, f.failed()
}

func (f *fakeCluster) ChangeKey(_ context.Context, _ *meta.Origin, c meta.KeyChange) (meta.Key, error) {
	return meta.Key{Name: c.Name, Role: meta.Partner}, f.failed()
}

func (f *fakeCluster) RotateKey(_ context.Context, _ *meta.Origin, r meta.Rotation) (meta.Key, error) {
	return meta.Key{Name: r.Name, Role: meta.Partner}, f.failed()
}

func (f *fakeCluster) UsageOf(ctx context.Context, _ []meta.ExportID) (meta.Usage, error) {
	return f.Usage(ctx)
}

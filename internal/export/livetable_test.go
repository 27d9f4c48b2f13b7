package export_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/export/layout"
	"github.com/quarrytide/tidemark/internal/export/render"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/api"
	"github.com/quarrytide/tidemark/internal/server/listener"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

const liveTableID base.TableID = 3

// notes fill a column that the ledger lacks, by a row's revision: as NDJSON, and as CSV.
var notes = [][2]string{{`null`, ``}, {`"two\nlines"`, "\"two\nlines\""}, {`"\"\n\n,"`, "\"\"\"\n\n,\""}}

type liveOptions struct {
	ledger.Spec
	segmentBytes, cacheBytes int64
}

func narrowRows(rows int64) liveOptions {
	return liveOptions{Spec: ledger.Spec{Seed: 1, Rows: rows, Width: 256, Key: ledger.IntKey}, segmentBytes: 1 << 20, cacheBytes: 1 << 30}
}

// liveTable is a real range on a real store, beside a naive model of it, behind two nodes with the real
// HTTP interface. Both are homes of pieces, but only the first has the range.
type liveTable struct {
	holdUps *holdUps
	retried atomic.Int64
	t       testing.TB
	ledger  *ledger.Ledger
	schema  *schema.Table
	db      *store.Store
	buffer  *store.Buffer
	nodes   [2]*liveNode
	view    atomic.Pointer[meta.View]

	mu       sync.RWMutex // a request that its client has given up may still be reading
	rng      *ranges.Range
	rangeEnd base.Key // if set, scans stop here as though the range had split

	now  base.Timestamp
	rows map[int64]ledger.Row
}

// pinned is an instant, with the rows that the model had then.
type pinned struct {
	ts   base.Timestamp
	rows map[int64]ledger.Row
}

func newLiveTable(t testing.TB, o liveOptions) *liveTable {
	quiet := slog.New(slog.DiscardHandler)
	l := &liveTable{t: t, holdUps: watchHoldUps(t.Context()), ledger: must.Get(ledger.New(o.Spec)), rows: map[int64]ledger.Row{}}
	definition := l.ledger.Table("ledger")
	definition.Columns = append(slices.Clone(definition.Columns), schema.Column{Name: "note", Type: schema.String, Nullable: true})
	l.schema = must.Get(schema.Compile(definition))
	l.db = must.Get(store.Open(store.Config{FS: vfs.NewMem(), CacheBytes: 512 << 20, Logger: quiet, Fail: func(err error) { panic(err) }}))
	t.Cleanup(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.db.Close()
		l.rng = nil
	})
	l.buffer = l.db.NewBuffer()
	descriptor := base.Descriptor{ID: 2, Span: base.TableSpan(liveTableID), Replicas: []base.Replica{{ID: base.NewReplicaID(1, 1)}}}
	l.rng = must.Get(ranges.Open(ranges.EmptyState(descriptor, definition, o.segmentBytes), l.buffer))

	catalog := meta.Catalog{Tables: []meta.Table{{ID: liveTableID, Definition: definition}}}
	for i := range l.nodes {
		n := &liveNode{table: l, id: base.NodeID(i + 1), descriptor: descriptor, cacheDir: t.TempDir(), metrics: prometheus.NewRegistry()}
		mux := http.NewServeMux()
		peers, web := memnet.Of(t).NewServer(mux), memnet.Of(t).NewServer(nil)
		peers.Start()
		cfg := export.Config{Source: n, Governor: &n.governor, Peers: memnet.Of(t).Client(t), Mux: mux, CacheDir: n.cacheDir, CacheBytes: o.cacheBytes, Logger: quiet, Metrics: n.metrics}
		n.service = must.Get(export.New(cfg))
		n.service.StopSweeping()
		n.service.OnRetry(l.noteRetry)
		web.Config = listener.NewServer(api.New(api.Config{Cluster: n, Exports: n.service, Governor: &n.governor, Secret: []byte("secret"), Logger: quiet, Metrics: n.metrics}), quiet, listener.ConnectionLimit(), memory.Scale{})
		web.Start()
		t.Cleanup(func() { web.Close(); peers.Close(); n.service.Close() })
		l.nodes[i], catalog.Nodes = n, append(catalog.Nodes, meta.Node{ID: n.id, Addr: peers.Listener.Addr().String(), URL: web.URL})
	}
	l.view.Store(meta.NewView(catalog))

	for n := range o.Rows {
		l.put(l.ledger.Row(l.ledger.ID(n), uint32(n)))
		if n%1000 == 0 {
			l.buffer.Commit()
		}
	}
	l.buffer.Commit()
	l.db.Flush()
	return l
}

// change shows the nodes a changed clone of the catalog.
func (l *liveTable) change(change func(*meta.Catalog)) {
	next := l.view.Load().Catalog
	next.Version, next.Ceiling = next.Version+1, l.now+1
	next.Keys, next.Pins, next.Exports = slices.Clone(next.Keys), slices.Clone(next.Pins), slices.Clone(next.Exports)
	change(&next)
	l.view.Store(meta.NewView(next))
	for _, n := range l.nodes {
		n.service.Prune(l.view.Load())
	}
}

// makeExportNode makes the second node the home of every piece. It has no observer, so it renders the first one's stored rows.
func (l *liveTable) makeExportNode() {
	l.change(func(c *meta.Catalog) {
		c.Nodes = slices.Clone(c.Nodes)
		c.Nodes[1].Role = meta.ExportNode
	})
}

// newKey adds a key, whose secret is its name.
func (l *liveTable) newKey(role meta.Role, tables ...string) (key meta.Key) {
	l.change(func(c *meta.Catalog) {
		name := fmt.Sprint("key", c.Version)
		key = meta.Key{ID: meta.KeyID(c.Version), Name: name, Hash: sha256.Sum256([]byte(name)), Role: role, Tables: tables}
		c.Keys = append(c.Keys, key)
	})
	return key
}

func (l *liveTable) newExport(owner meta.KeyID, ts base.Timestamp, format base.Format) (e meta.Export) {
	l.change(func(c *meta.Catalog) {
		totals, header := c.Pinned(ts, liveTableID).Totals, l.schema.Header(format)
		e = meta.Export{
			ID: meta.ExportID(fmt.Sprint("e", c.Version)), Owner: owner, Table: liveTableID, TableName: "ledger", Format: format, TS: ts, Rows: totals.Rows,
			Size: base.Size{Bytes: int64(len(header)) + totals.In[format].Bytes, Checksum: schema.Checksum(header) + totals.In[format].Checksum},
		}
		c.Exports = append(c.Exports, e)
	})
	return e
}

func (l *liveTable) apply(c ranges.Command) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.Key = base.TableSpan(liveTableID).Start
	if result := l.rng.Apply(1, statemachine.Encode(nil, &c)).Reply.(*ranges.Result); result.Status != ranges.OK {
		l.t.Fatalf("the range answered %+v to %+v", result, c)
	}
}

func (l *liveTable) key(id int64) base.Key {
	return base.RowKey(liveTableID, must.Get(l.schema.ParseKey(l.ledger.AppendKey(nil, id))))
}

func (l *liveTable) write(id int64, row schema.Row) {
	l.now++
	l.apply(ranges.Command{OnePhase: &ranges.OnePhase{TS: l.now, Writes: []ranges.Write{{Key: l.key(id), Replace: true, Row: row}}}})
}

func (l *liveTable) put(row ledger.Row) {
	l.rows[row.ID] = row
	l.write(row.ID, must.Get(l.schema.ParseRow(nil, l.appendLine(nil, base.NDJSON, row))))
}

func (l *liveTable) delete(id int64) {
	delete(l.rows, id)
	l.write(id, nil)
}

// pin takes an instant. last, if not nil, makes the write that has the instant's own timestamp.
func (l *liveTable) pin(last func()) pinned {
	ts := l.now + 1
	l.apply(ranges.Command{Arm: ts})
	if last != nil {
		last()
	}
	l.now = ts
	l.apply(ranges.Command{Seal: ts})
	l.buffer.Commit()
	table := meta.PinnedTable{Table: liveTableID, From: base.TableSpan(liveTableID).Start}
	for _, piece := range l.pieces(ts) {
		table.Totals.Add(piece.Totals)
	}
	l.change(func(c *meta.Catalog) {
		c.Pins = append(c.Pins, meta.Pin{TS: ts, Ready: true, Tables: []meta.PinnedTable{table}})
	})
	return pinned{ts, maps.Clone(l.rows)}
}

func (l *liveTable) unpin(ts base.Timestamp) {
	l.change(func(c *meta.Catalog) {
		c.Pins = slices.DeleteFunc(c.Pins, func(p meta.Pin) bool { return p.TS == ts })
		c.Exports = slices.DeleteFunc(c.Exports, func(e meta.Export) bool { return e.TS == ts })
	})
	l.apply(ranges.Command{Unpin: []base.Timestamp{ts}})
	l.buffer.Commit()
}

// restart makes the range forget which keys were written.
func (l *liveTable) restart() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rng = must.Get(ranges.Open(l.rng.AppendState(nil), l.buffer))
}

func (l *liveTable) splitAt(key base.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rangeEnd = key
}

func (l *liveTable) read(ts base.Timestamp, read func(ranges.Instant, statemachine.Scanner) error) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.rng == nil {
		return render.ErrNotHere
	}
	in, ok := l.rng.At(ts)
	if !ok {
		return render.ErrNotHere
	}
	view := l.db.View()
	defer view.Close()
	return read(in, view)
}

func (l *liveTable) pieces(ts base.Timestamp) (pieces []base.Extent) {
	must.Do(l.read(ts, func(in ranges.Instant, view statemachine.Scanner) error {
		pieces = in.Pieces(view, in.Span)
		return nil
	}))
	return pieces
}

// firstRegular begins a run of ids whose rows differ in nothing else. It needs [ledger.IntKey].
const firstRegular = 1_000_000

// appendLine renders a row with the ledger's own code.
func (l *liveTable) appendLine(text []byte, format base.Format, row ledger.Row) []byte {
	if row.ID > firstRegular {
		line := l.appendLine(nil, format, ledger.Row{ID: firstRegular, Balance: row.Balance})
		return append(text, bytes.Replace(line, fmt.Append(nil, firstRegular), fmt.Append(nil, row.ID), 1)...)
	}
	text, note := l.ledger.AppendLine(text, format, row), notes[row.Revision%uint32(len(notes))][format]
	if format == base.CSV {
		return append(text, ","+note+"\n"...)
	}
	return append(bytes.TrimSuffix(text, []byte("}")), `,"note":`+note+"}\n"...)
}

// want renders the model.
func (l *liveTable) want(p pinned, format base.Format) []byte {
	text := slices.Clone(l.schema.Header(format))
	for _, id := range slices.Sorted(maps.Keys(p.rows)) {
		text = l.appendLine(text, format, p.rows[id])
	}
	return text
}

// counted returns the sum of one of the nodes' export metrics.
func (l *liveTable) counted(name string) (sum int) {
	for _, n := range l.nodes {
		n.service.FlushMetrics()
		for _, family := range must.Get(n.metrics.Gather()) {
			if strings.TrimPrefix(family.GetName(), "tidemark_export_") == name+"_total" {
				sum += int(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
	}
	return sum
}

// liveNode has what a download needs of an [api.Cluster].
type liveNode struct {
	api.Cluster
	table      *liveTable
	id         base.NodeID
	descriptor base.Descriptor
	service    *export.Service
	governor   exporttest.Governor
	cacheDir   string
	metrics    *prometheus.Registry
	lost       atomic.Pointer[base.Key] // if set, no range from here on can be read
}

func (n *liveNode) cacheFiles() []string {
	return must.Get(filepath.Glob(filepath.Join(n.cacheDir, "*")))
}

func (n *liveNode) cacheOnDisk() (total int64) {
	for _, name := range n.cacheFiles() {
		total += must.Get(os.Stat(name)).Size()
	}
	return total
}

func (n *liveNode) Self() base.NodeID                           { return n.id }
func (n *liveNode) Now() base.Time                              { return 1 }
func (n *liveNode) MayHaveExpired(*meta.Key) bool               { return false }
func (n *liveNode) View() (*meta.View, error)                   { return n.table.view.Load(), nil }
func (n *liveNode) Refresh(context.Context) (*meta.View, error) { return n.View() }
func (n *liveNode) LiveNodes() []meta.Node                      { return n.table.view.Load().Nodes }
func (n *liveNode) Locate(base.Key) (meta.Range, bool) {
	return meta.Range{Descriptor: n.descriptor}, true
}

func (n *liveNode) LookupExport(_ context.Context, id meta.ExportID, _ meta.Purpose) (meta.Export, error) {
	if e := n.table.view.Load().Export(id); e != nil {
		return *e, nil
	}
	return meta.Export{}, base.Errorf(base.ExportNotFound, "there is no such export")
}

func (n *liveNode) Usage(context.Context) (meta.Usage, error) { return meta.Usage{}, nil }

func (n *liveNode) UsageOf(context.Context, []meta.ExportID) (meta.Usage, error) {
	return meta.Usage{}, nil
}

func (n *liveNode) ReportParts(context.Context, *meta.PartsReport) error {
	return errors.ErrUnsupported
}

func (n *liveNode) Parts(context.Context, meta.PartsQuery) (meta.Parts, error) {
	return nil, errors.ErrUnsupported
}

func (n *liveNode) ReportMeasurement(context.Context, *meta.Measurement) error {
	return errors.ErrUnsupported
}

func (n *liveNode) Sections(_ context.Context, at layout.Instant) ([]base.Extent, error) {
	ts, table := at.TS, at.Table
	return []base.Extent{{Span: base.TableSpan(table), Totals: n.table.view.Load().Pinned(ts, table).Totals}}, nil
}

func (n *liveNode) Pieces(_ context.Context, ts base.Timestamp, _ base.Extent) ([]base.Extent, error) {
	return n.table.pieces(ts), nil
}

func (n *liveNode) Scan(ts base.Timestamp, span base.Span, read func(render.Rows) error) error {
	if lost := n.lost.Load(); n.id != 1 || lost != nil && span.Start >= *lost {
		return render.ErrNotHere
	}
	return n.table.read(ts, func(in ranges.Instant, view statemachine.Scanner) error {
		if end := n.table.rangeEnd; span.Start < end {
			span.End = min(span.End, end)
		}
		return read(in.Read(view, span))
	})
}

func (n *liveNode) Observed() ([]base.Span, bool) { return nil, true }

func (n *liveNode) Current(base.Span, render.Follower, func([]base.Extent, render.Rows) error) error {
	return render.ErrNotHere
}

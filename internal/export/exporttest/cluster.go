// Package exporttest runs export services over a table that is held in memory,
// with switches for the ways in which replicas and peers fail.
package exporttest

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The one table, and the instant at which it is pinned.
const (
	TableID base.TableID   = 7
	TS      base.Timestamp = 1000
)

// Ledger is the table's definition. Row i has the id i.
var Ledger = schema.Definition{Name: "ledger", PrimaryKey: []string{"id"}, Columns: []schema.Column{
	{Name: "id", Type: schema.Int64}, {Name: "balance", Type: schema.Int64}, {Name: "memo", Type: schema.String, Nullable: true},
}}

// The table's shape. Ranges have split since the pin, so some pieces span two.
const (
	PiecesPerSection = 3
	piecesPerRange   = 2.5
)

// ShortScanRows is the least that a scan yields unless it is short.
const ShortScanRows = 500

// Options describe a cluster.
type Options struct {
	Nodes, Replicas    int
	ExportNodes        int // follow the others, and have no observers
	Rows, RowsPerPiece int
	CacheBytes         int64
	SegmentBytes       int64 // only sets the length of parts
	LongMemos          bool  // every row has the long, repetitive memo that otherwise only one has
	// Added are columns that the table has gained since its totals were counted. Only its slices can then be exported.
	Added []schema.Column
}

// Cluster is some nodes that share a catalog.
type Cluster struct {
	Nodes    []*Node
	Table    *schema.Table
	Rows     []schema.Row
	Sections []base.Extent
	Pieces   []base.Extent // the last is empty if RowsPerPiece divides Rows

	// FutileReports is how many of the next reports of a measurement or of parts have no effect.
	FutileReports atomic.Int64
	// MostReplaced is the most old versions that one request has taken from a replica.
	MostReplaced atomic.Int64

	keys   []base.Key
	ranges []meta.Range

	mu   sync.Mutex
	view atomic.Pointer[meta.View]

	measured sync.Map                    // base.RecipeID to meta.Sections
	parts    map[meta.PartsID]meta.Parts // guarded by mu
}

// Node is an [export.Source], and the service that reads from it.
type Node struct {
	*export.Service
	CacheDir string
	Governor Governor

	Scanned      atomic.Int64 // rows
	InShortScans atomic.Int64 // those of them in scans of under [ShortScanRows]
	Asked        atomic.Int64 // requests from peers
	Written      atomic.Int64 // parts of its answers to them
	Lagging      atomic.Bool  // its replicas do not have the pin
	Corrupt      atomic.Bool  // its replicas have the wrong rows
	Panics       atomic.Bool  // its scans panic
	Paused       atomic.Bool  // it takes connections from peers, and says nothing
	CutOff       atomic.Bool  // its view is stale
	// Trickles is how many of its next answers to peers cross a link of 100 bytes a second.
	Trickles atomic.Int64
	// ScanDelay is how long a scan takes to start, as a [time.Duration].
	ScanDelay atomic.Int64

	cluster *Cluster
	id      base.NodeID
	server  *httptest.Server
	config  export.Config
	mux     atomic.Pointer[http.ServeMux]
}

// Start runs a cluster until the test ends.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	c := &Cluster{Table: must.Get(schema.Compile(Ledger)), parts: map[meta.PartsID]meta.Parts{}}
	c.fill(o)
	catalog := meta.Catalog{
		SegmentBytes: o.SegmentBytes,
		Tables:       []meta.Table{{ID: TableID, Definition: c.Table.Definition()}},
		Pins: []meta.Pin{{TS: TS, Ready: true, Tables: []meta.PinnedTable{
			{Table: TableID, Totals: c.extent(0, o.Rows+1).Totals, From: base.TableSpan(TableID).Start},
		}}},
	}
	if o.Added != nil {
		addColumns(&catalog.Tables[0], o.Added, TS-1)
	}
	for i := range o.Nodes + o.ExportNodes {
		n := &Node{cluster: c, id: base.NodeID(i + 1), CacheDir: t.TempDir()}
		n.server = memnet.Of(t).NewServer(http.HandlerFunc(n.serve))
		n.server.Start()
		t.Cleanup(n.Kill)
		c.Nodes = append(c.Nodes, n)
		catalog.Nodes = append(catalog.Nodes, meta.Node{ID: n.id, Addr: n.server.Listener.Addr().String(), URL: fmt.Sprintf("http://node%d.test", n.id)})
		if i >= o.Nodes {
			catalog.Nodes[i].Role = meta.ExportNode
		}
	}
	c.view.Store(meta.NewView(catalog))
	for _, n := range c.Nodes {
		n.config = export.Config{
			Source: n, Governor: &n.Governor, Peers: memnet.Of(t).Client(t),
			CacheDir: n.CacheDir, CacheBytes: o.CacheBytes, Logger: slog.New(slog.DiscardHandler),
		}
		n.start()
		t.Cleanup(func() { n.Close() })
	}
	return c
}

func (c *Cluster) fill(o Options) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range o.Rows {
		memo := []string{
			`null`, `""`, `"two\nlines, \"quoted\""`, fmt.Sprintf(`"%x %s"`, random.Uint64(), strings.Repeat("é", random.IntN(300))),
		}[random.IntN(4)]
		if i == 5 || o.LongMemos {
			memo = `"` + strings.Repeat("longer than a frame ", 5000) + `"`
		}
		row := must.Get(c.Table.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"balance":%d,"memo":%s}`, i, random.Int64(), memo)))
		c.Rows = append(c.Rows, row)
		c.keys = append(c.keys, base.RowKey(TableID, c.Table.AppendKey(nil, row)))
	}
	c.keys = append(c.keys, base.RowKey(TableID, must.Get(c.Table.ParseKey(fmt.Appendf(nil, `{"id":%d}`, o.Rows)))))
	c.Pieces = c.tile(o.RowsPerPiece)
	c.Sections = c.tile(PiecesPerSection * o.RowsPerPiece)
	for i, e := range c.tile(int(piecesPerRange * float64(o.RowsPerPiece))) {
		d := base.Descriptor{ID: base.RangeID(i + 2), Span: e.Span}
		for j := range o.Replicas {
			d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(1, base.NodeID(1+(i+j)%o.Nodes))})
		}
		c.ranges = append(c.ranges, meta.Range{Descriptor: d, Leader: d.Replicas[0].ID.Node()})
	}
}

func (c *Cluster) tile(rowsEach int) (extents []base.Extent) {
	for i := 0; i <= len(c.Rows); i += rowsEach {
		extents = append(extents, c.extent(i, i+rowsEach))
	}
	return extents
}

func (c *Cluster) extent(from, to int) base.Extent {
	e := base.Extent{Span: base.TableSpan(TableID)}
	if from > 0 {
		e.Span.Start = c.keys[from]
	}
	if to < len(c.keys) {
		e.Span.End = c.keys[to]
	}
	for _, row := range c.Rows[from:min(to, len(c.Rows))] {
		e.Totals.Add(c.Table.Measure(row))
	}
	return e
}

// Lines returns what an export must hold: the header, if any, and each row.
func (c *Cluster) Lines(f base.Format) (lines [][]byte) {
	if header := c.Table.Header(f); header != nil {
		lines = append(lines, header)
	}
	for _, row := range c.Rows {
		lines = append(lines, c.Table.AppendLine(nil, f, row))
	}
	return lines
}

// File returns the bytes that an export must have.
func (c *Cluster) File(f base.Format) []byte { return bytes.Join(c.Lines(f), nil) }

// Change replaces the catalog with a changed clone.
func (c *Cluster) Change(change func(*meta.Catalog)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := c.view.Load().Catalog
	next.Version++
	next.Nodes, next.Tables, next.Keys = slices.Clone(next.Nodes), slices.Clone(next.Tables), slices.Clone(next.Keys)
	next.Exports, next.Snapshots, next.Pins = slices.Clone(next.Exports), slices.Clone(next.Snapshots), slices.Clone(next.Pins)
	next.Pins[0].Tables = slices.Clone(next.Pins[0].Tables)
	change(&next)
	c.view.Store(meta.NewView(next))
	for _, n := range c.Nodes {
		n.Prune(c.view.Load())
	}
}

// Export adds an active export of the table.
func (c *Cluster) Export(f base.Format, owner meta.KeyID) meta.Export {
	file := c.File(f)
	e := meta.Export{
		Owner: owner, Table: TableID, TableName: Ledger.Name, Format: f, TS: TS, ExpiresAt: time.Now().Add(time.Hour),
		Rows: int64(len(c.Rows)), Size: base.Size{Bytes: int64(len(file)), Checksum: schema.Checksum(file)},
	}
	c.Change(func(catalog *meta.Catalog) {
		e.ID = meta.ExportID(fmt.Sprintf("e%d", catalog.Version))
		catalog.Exports = append(catalog.Exports, e)
	})
	return e
}

// Slice adds an export of a slice of the table, which is preparing.
func (c *Cluster) Slice(f base.Format, slice schema.Slice) meta.ExportID {
	recipe := &meta.Recipe{ID: base.RecipeID(must.Get(c.Table.Select(slice)).AppendIdentity(nil)), Asked: slice}
	e := meta.Export{Table: TableID, TableName: Ledger.Name, Format: f, TS: TS, ExpiresAt: time.Now().Add(time.Hour), Recipe: recipe}
	c.Change(func(catalog *meta.Catalog) {
		e.ID = meta.ExportID(fmt.Sprintf("e%d", catalog.Version))
		catalog.Exports = append(catalog.Exports, e)
	})
	return e.ID
}

// Encode adds an export with an encoder, which is preparing. It has the rows and the format of an active one.
func (c *Cluster) Encode(like meta.ExportID, encoder base.Encoder) meta.Export {
	e := *c.view.Load().Export(like)
	e.Encoder, e.TextBytes, e.Size.Bytes = encoder, e.Size.Bytes, 0
	c.Change(func(catalog *meta.Catalog) {
		e.ID = meta.ExportID(fmt.Sprintf("e%d", catalog.Version))
		catalog.Exports = append(catalog.Exports, e)
	})
	return e
}

// ChangeParts changes the list of an export's parts. No node may have read it yet.
func (c *Cluster) ChangeParts(e meta.Export, change func(meta.Parts)) {
	c.Change(func(*meta.Catalog) { change(c.parts[e.PartsID()]) })
}

// Prepared reports whether an export has been measured.
func (c *Cluster) Prepared(id meta.ExportID) bool { return c.view.Load().Export(id).Sized() }

// ChangeExport changes an export in the catalog.
func (c *Cluster) ChangeExport(id meta.ExportID, change func(*meta.Export)) {
	c.Change(func(catalog *meta.Catalog) {
		change(&catalog.Exports[slices.IndexFunc(catalog.Exports, func(e meta.Export) bool { return e.ID == id })])
	})
}

// Ranges returns the table's ranges.
func (c *Cluster) Ranges() []meta.Range { return c.ranges }

// JoinMeasuredSections leaves each measurement with one section, as if that were one of a huge slice's. No node may have read them yet.
func (c *Cluster) JoinMeasuredSections() {
	for id, sections := range c.measured.Range {
		all := sections.(meta.Sections)[0]
		for _, s := range sections.(meta.Sections)[1:] {
			all.Span.End = s.Span.End
			all.Totals.Add(s.Totals)
		}
		c.measured.Store(id, meta.Sections{all})
	}
}

package export

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/ledger"
	"github.com/quarrytide/tidemark/internal/machine"
	"github.com/quarrytide/tidemark/internal/meta"
	"github.com/quarrytide/tidemark/internal/must"
	"github.com/quarrytide/tidemark/internal/ranges"
	"github.com/quarrytide/tidemark/internal/schema"
	"github.com/quarrytide/tidemark/internal/store"
)

const liveTableID base.TableID = 3

// liveTable is a real range on a real store, beside a naive model of it. Node 1 has the range.
// Node 2 has none, so it must ask for what it caches.
type liveTable struct {
	t      testing.TB
	ledger *ledger.Ledger
	schema *schema.Table
	db     *store.Store
	buffer *store.Buffer
	rng    *ranges.Range
	view   *meta.View

	holder, asker *Service
	rangeEnd      base.Key // if set, scans stop here as though the range had split
	noHistory     bool     // the other instant counts as released

	now  base.Timestamp
	rows map[int64]ledger.Row
}

// pinned is an instant, with the rows that the model had then.
type pinned struct {
	ts   base.Timestamp
	rows map[int64]ledger.Row
}

func newLiveTable(t testing.TB, spec ledger.Spec, segmentBytes, cacheBytes int64) *liveTable {
	quiet := slog.New(slog.DiscardHandler)
	l := &liveTable{t: t, ledger: must.Get(ledger.New(spec)), rows: map[int64]ledger.Row{}}
	definition := l.ledger.Table("ledger")
	l.schema = must.Get(schema.Compile(definition))
	l.db = must.Get(store.Open(store.Config{FS: vfs.NewMem(), CacheBytes: 512 << 20, Logger: quiet, Fail: func(err error) { panic(err) }}))
	t.Cleanup(func() { l.db.Close() })
	l.buffer = l.db.NewBuffer()
	descriptor := base.Descriptor{ID: 2, Span: base.TableSpan(liveTableID), Replicas: []base.Replica{{ID: base.NewReplicaID(1, 1)}}}
	l.rng = must.Get(ranges.Open(ranges.EmptyState(descriptor, definition, segmentBytes), l.buffer))

	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	l.view = meta.NewView(meta.Catalog{
		Tables: []meta.Table{{ID: liveTableID, Definition: definition}},
		Nodes:  []meta.Node{{ID: 1, Addr: server.Listener.Addr().String()}},
	})
	start := func(id base.NodeID, mux *http.ServeMux) *Service {
		s := must.Get(New(Config{
			Source: liveNode{liveTable: l, id: id}, Peers: server.Client(), Mux: mux,
			CacheDir: t.TempDir(), CacheBytes: cacheBytes, Logger: quiet,
		}))
		s.stop() // the view has no exports, so a sweep would empty the cache
		t.Cleanup(s.Close)
		return s
	}
	l.holder, l.asker = start(1, mux), start(2, http.NewServeMux())

	for n := range spec.Rows {
		if l.put(l.ledger.Row(l.ledger.ID(n), 0)); n%1000 == 0 {
			l.buffer.Commit()
		}
	}
	l.buffer.Commit()
	l.db.Flush()
	return l
}

func (l *liveTable) apply(c ranges.Command) {
	c.Key = base.TableSpan(liveTableID).Start
	if result := l.rng.Apply(1, machine.Encode(nil, &c)).Reply.(*ranges.Result); result.Status != ranges.OK {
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
	l.write(row.ID, must.Get(l.schema.ParseRow(nil, l.ledger.AppendJSON(nil, row))))
}

func (l *liveTable) delete(id int64) {
	delete(l.rows, id)
	l.write(id, nil)
}

// pin takes an instant. last, if not nil, makes the write that has the instant's own timestamp.
func (l *liveTable) pin(last func()) base.Timestamp {
	ts := l.now + 1
	if l.apply(ranges.Command{Arm: ts}); last != nil {
		last()
	}
	l.now = ts
	l.apply(ranges.Command{Seal: ts})
	l.buffer.Commit()
	return ts
}

func (l *liveTable) unpin(ts base.Timestamp) {
	l.apply(ranges.Command{Unpin: []base.Timestamp{ts}})
	l.buffer.Commit()
}

// requests returns one for each piece that has rows.
func (l *liveTable) requests(ts base.Timestamp, format base.Format) (list []request) {
	in, _ := l.rng.At(ts)
	view := l.db.View()
	defer view.Close()
	for _, e := range in.Pieces(view, in.Span) {
		if e.Totals.Rows > 0 {
			list = append(list, request{TS: ts, Format: format, Span: e.Span, Want: piece{Extent: e}.tally(format)})
		}
	}
	return list
}

// export obtains every piece at its first attempt, so that no retry can hide a mistake.
func (l *liveTable) export(s *Service, ts base.Timestamp, format base.Format) (text []byte) {
	for _, req := range l.requests(ts, format) {
		b := s.reading.tryGet()
		if _, err := s.obtain(l.t.Context(), s.cache, s.fill, req, b, false); err != nil {
			l.t.Errorf("at %d: %v", ts, err)
			return nil
		}
		for rest := b.frames; len(rest) > 0; {
			frame, plainLen, next := rest.cut()
			text, rest = must.Get(s.codec.appendPlain(text, frame, plainLen)), next
		}
		b.release()
	}
	return text
}

// want renders the model with the ledger's own code.
func (l *liveTable) want(p pinned, format base.Format) (text []byte) {
	for _, id := range slices.Sorted(maps.Keys(p.rows)) {
		text = append(l.ledger.AppendLine(text, format, p.rows[id]), '\n')
	}
	return text
}

// spent returns the bytes of some work since the last call.
func (l *liveTable) spent(w work) int {
	var m dto.Metric
	if err := l.holder.metrics.paced[w].Write(&m); err != nil {
		l.t.Fatal(err)
	}
	l.holder.metrics.paced[w] = prometheus.NewCounter(prometheus.CounterOpts{Name: "spent"})
	return int(m.GetCounter().GetValue()) + int(l.holder.tabs[w].Swap(0))
}

type liveNode struct {
	Source // pieces are asked for directly, so the layout is not needed
	*liveTable
	id base.NodeID
}

func (n liveNode) Self() base.NodeID         { return n.id }
func (n liveNode) View() (*meta.View, error) { return n.view, nil }
func (n liveNode) LiveNodes() []meta.Node    { return n.view.Nodes }

func (n liveNode) Refresh(context.Context) (*meta.View, error) { return n.view, nil }

func (n liveNode) Locate(base.Key) (meta.Range, bool) {
	return meta.Range{Descriptor: n.rng.Descriptor()}, true
}

func (n liveNode) Scan(ts base.Timestamp, span base.Span, read func(Rows) error) error {
	in, ok := n.rng.At(ts)
	if !ok || n.id != 1 {
		return ErrNotHere
	}
	if span.Start < n.rangeEnd {
		span.End = min(span.End, n.rangeEnd)
	}
	view := n.db.View()
	defer view.Close()
	if n.noHistory {
		return read(forgetful{in.Read(view, span)})
	}
	return read(in.Read(view, span))
}

type forgetful struct{ Rows }

func (forgetful) Replaced(base.Timestamp) ([]base.Key, bool) { return nil, false }

package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// bugs are what a fake cluster can get wrong. Its totals always agree with the bytes that it sends,
// so only the bench's own record can expose it.
type bugs struct {
	lines      func([][]byte) [][]byte // changes the first export's lines
	grant      func(*client.Grant)     // changes each grant
	torn       bool                    // the first export lacks one row's part of the last transfer
	lostWrite  bool                    // one transaction is acknowledged and not applied
	staleReads bool                    // reads give the version before the newest
	slowAnswer bool                    // not a bug: one transaction commits, and its answer never comes
	lostExport bool                    // not a bug: the first export is made, and the connection breaks before the answer
}

type fakeRow struct {
	row      schema.Row
	version  base.Timestamp
	previous *fakeRow
}

type fakeTable struct {
	*schema.Table
	rows map[string]*fakeRow
}

// fake is the naive cluster: a map for each table, one lock, and exports that are whole files.
type fake struct {
	bugs
	url string

	turn     chan struct{} // the lock
	tables   map[string]*fakeTable
	loads    []client.Load // each has its table's name for an id
	now      base.Timestamp
	seen     map[string]base.Timestamp // by idempotency key
	lastAdd  string                    // the key last added to
	transfer int                       // how many have been committed
	underWay chan struct{}             // is closed after a hundred
	files    [][]byte
	keys     []client.Key             // a key's secret is its name
	exports  map[string]client.Export // by idempotency key
}

func startFake(t *testing.T, b bugs) client.Config {
	f := &fake{bugs: b, turn: make(chan struct{}, 1), underWay: make(chan struct{}), tables: map[string]*fakeTable{}, seen: map[string]base.Timestamp{}, exports: map[string]client.Export{}}
	mux := http.NewServeMux()
	answer := func(v any) func(*http.Request) (any, error) {
		return func(*http.Request) (any, error) { return v, nil }
	}
	for pattern, h := range map[string]func(*http.Request) (any, error){
		"GET /healthz":                          answer(map[string]string{"status": "ok"}),
		"GET /v1/tables/{table}/ranges":         answer(map[string][]client.Range{"ranges": {}}),
		"GET /v1/exports":                       answer(map[string][]client.Export{"exports": {}}),
		"GET /v1/status":                        answer(client.Status{Nodes: []client.Node{{}}}),
		"GET /v1/keys":                          answer(map[string][]client.Key{"keys": {}}),
		"POST /v1/keys":                         f.createKey,
		"POST /v1/tables":                       f.createTable,
		"GET /v1/tables/{table}":                f.getTable,
		"GET /v1/tables/{table}/row":            f.get,
		"POST /v1/loads":                        f.beginLoad,
		"GET /v1/loads":                         func(*http.Request) (any, error) { return map[string][]client.Load{"loads": f.loads}, nil },
		"POST /v1/loads/{table}/parts":          answer(map[string]any{"stored": false, "id": "p"}),
		"POST /v1/loads/{table}/parts/p/rows":   f.addRows,
		"POST /v1/loads/{table}/parts/p/finish": answer(map[string]bool{"stored": true}),
		"POST /v1/txn":                          f.commit,
		"POST /v1/exports":                      f.export,
		"GET /v1/exports/{id}/pieces":           f.pieces,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if pattern == "POST /v1/exports" && (b.torn || b.staleReads) {
				select { // these bugs need transfers, which a busy machine may not have sent yet
				case <-f.underWay:
				case <-t.Context().Done():
				}
			}
			f.lock(r)
			v, err := h(r)
			<-f.turn
			switch {
			case errors.Is(err, errNoAnswer):
				<-r.Context().Done()
				return
			case errors.Is(err, http.ErrAbortHandler):
				panic(err)
			case err != nil:
				w.Header().Set("Tidemark-Error", string(base.CodeOf(err)))
				w.WriteHeader(http.StatusNotFound)
				v = map[string]any{"error": base.AsError(err)}
			case v == nil:
				w.WriteHeader(http.StatusNoContent)
			}
			_ = json.NewEncoder(w).Encode(v)
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	mux.HandleFunc("GET /download/{id}", f.download)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	f.url = server.URL
	// The load is offered at a fixed rate. On a busy machine it falls behind, and must then not take a descriptor for each request.
	transport := &http.Transport{MaxConnsPerHost: 64, MaxIdleConnsPerHost: 64}
	t.Cleanup(transport.CloseIdleConnections)
	return client.Config{URLs: []string{server.URL}, Key: "admin", Transport: transport}
}

// lock drops a request whose client hangs up while it waits, or such requests would pile up with their connections.
func (f *fake) lock(r *http.Request) {
	sent, err := io.ReadAll(r.Body) // only then does the server notice a hang-up
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	r.Body = io.NopCloser(bytes.NewReader(sent))
	select {
	case f.turn <- struct{}{}:
	case <-r.Context().Done():
		panic(http.ErrAbortHandler)
	}
}

var errNoAnswer = errors.New("no answer")

func body[T any](r *http.Request) (v T) {
	err := json.NewDecoder(r.Body).Decode(&v)
	return must.Get(v, err)
}

func (f *fake) createTable(r *http.Request) (any, error) { return body[client.Table](r), nil }

func (f *fake) beginLoad(r *http.Request) (any, error) {
	req := body[client.LoadRequest](r)
	f.tables[req.Table] = &fakeTable{must.Get(schema.Compile(*req.Definition)), map[string]*fakeRow{}}
	f.loads, f.now = append(f.loads, client.Load{ID: req.Table, Table: req.Table}), f.now+1
	return f.loads[len(f.loads)-1], nil
}

func (f *fake) addRows(r *http.Request) (any, error) {
	table := f.tables[r.PathValue("table")]
	for line := range bytes.Lines(must.Get(io.ReadAll(r.Body))) {
		row := must.Get(table.ParseRow(nil, line))
		table.rows[string(table.AppendKey(nil, row))] = &fakeRow{row: row, version: f.now}
	}
	return nil, nil
}

func (f *fake) createKey(r *http.Request) (any, error) {
	key := body[client.Key](r)
	f.keys = append(f.keys, key)
	return client.Key{Key: key.Name}, nil
}

// granted returns what a request's key may see of a table. It knows only conditions with =.
func (f *fake) granted(r *http.Request, name string) *fakeTable {
	table := f.tables[name]
	i := slices.IndexFunc(f.keys, func(k client.Key) bool { return r.Header.Get("Authorization") == "Bearer "+k.Name })
	if i < 0 || len(f.keys[i].Grants) == 0 {
		return table
	}
	grant := f.keys[i].Grants[slices.IndexFunc(f.keys[i].Grants, func(g client.Grant) bool { return g.Table == name })]
	if f.grant != nil {
		f.grant(&grant)
	}
	hidden := func(column string) bool { return grant.Columns != nil && !slices.Contains(grant.Columns, column) }
	def := table.Definition()
	def.Columns = slices.DeleteFunc(slices.Clone(def.Columns), func(c client.Column) bool { return hidden(c.Name) })
	part := &fakeTable{must.Get(schema.Compile(def)), map[string]*fakeRow{}}
	for key, row := range table.rows {
		var cells map[string]json.RawMessage
		must.Do(json.Unmarshal(table.AppendLine(nil, base.NDJSON, row.row), &cells))
		if !slices.ContainsFunc(grant.Where, func(c client.Condition) bool { return !bytes.Equal(cells[c.Column], c.Value) }) {
			maps.DeleteFunc(cells, func(column string, _ json.RawMessage) bool { return hidden(column) })
			part.rows[key] = &fakeRow{row: must.Get(part.ParseRow(nil, must.Get(json.Marshal(cells))))}
		}
	}
	return part
}

func (f *fake) getTable(r *http.Request) (any, error) {
	table := f.tables[r.PathValue("table")]
	if table == nil {
		return nil, base.Errorf(base.TableNotFound, "no table")
	}
	return table.Definition(), nil
}

func (f *fake) get(r *http.Request) (any, error) {
	table := f.tables[r.PathValue("table")]
	row := table.rows[string(must.Get(table.ParseKeyQuery(r.URL.Query())))]
	if row == nil {
		return nil, base.Errorf(base.RowNotFound, "no row")
	}
	if f.staleReads && row.previous != nil {
		row = row.previous
	}
	return client.Row{Row: table.AppendLine(nil, base.NDJSON, row.row), Version: row.version}, nil
}

func (f *fake) commit(r *http.Request) (any, error) {
	ops, id := body[struct{ Ops []client.Op }](r).Ops, r.Header.Get("Idempotency-Key")
	if ts, ok := f.seen[id]; ok {
		return map[string]string{"ts": ts.String()}, nil
	}
	f.now++
	f.seen[id] = f.now
	chosen := false
	if ops[0].Op == "add" {
		f.transfer++
		if f.transfer == 100 {
			close(f.underWay)
		}
		chosen = f.transfer == 5
	}
	if chosen && f.lostWrite {
		ops = nil
	}
	for _, op := range ops {
		table := f.tables[op.Table]
		key := string(must.Get(table.RoutingKey(append(op.Key, op.Row...))))
		switch old := table.rows[key]; op.Op {
		case "put":
			table.rows[key] = &fakeRow{must.Get(table.ParseRow(nil, op.Row)), f.now, old}
		case "delete":
			delete(table.rows, key)
		case "add":
			column, delta, err := table.ParseDelta(op.Column, op.Delta)
			n, _ := table.Number(old.row, must.Get(column, err))
			n, _ = table.Sum(column, n, delta)
			table.rows[key], f.lastAdd = &fakeRow{table.WithNumber(old.row, column, n), f.now, old}, key
		}
	}
	if chosen && f.slowAnswer {
		return nil, errNoAnswer
	}
	return map[string]string{"ts": f.now.String()}, nil
}

func (f *fake) export(r *http.Request) (any, error) {
	repeat := r.Header.Get("Idempotency-Key")
	if earlier, ok := f.exports[repeat]; ok && repeat != "" {
		return earlier, nil
	}
	req := body[client.ExportRequest](r)
	table := f.granted(r, req.Table)
	format, _ := base.ParseFormat(req.Format)
	first := len(f.files) == 0
	var lines [][]byte
	for _, key := range slices.Sorted(maps.Keys(table.rows)) {
		row := table.rows[key]
		if first && f.torn && key == f.lastAdd {
			row = row.previous
		}
		lines = append(lines, table.AppendLine(nil, format, row.row))
	}
	if first && f.lines != nil {
		lines = f.lines(lines)
	}
	file := slices.Concat(table.Header(format), bytes.Join(lines, nil))
	id := strconv.Itoa(len(f.files))
	f.files = append(f.files, file)
	url := f.url + "/download/" + id
	f.exports[repeat] = client.Export{
		ID: id, Format: format.String(), SnapshotTS: f.now, URL: url, URLs: []string{url},
		Rows: int64(len(lines)), Bytes: int64(len(file)), Checksum: checksum(file),
	}
	if first && f.lostExport {
		return nil, http.ErrAbortHandler
	}
	return f.exports[repeat], nil
}

func checksum(lines []byte) string { return fmt.Sprintf("%016x", schema.Checksum(lines)) }

func (f *fake) pieces(r *http.Request) (any, error) {
	offset := must.Get(strconv.ParseInt(r.FormValue("offset"), 10, 64))
	var pieces []client.Piece
	lines := slices.Collect(bytes.Lines(f.files[must.Get(strconv.Atoi(r.PathValue("id")))][offset:]))
	for run := range slices.Chunk(lines, 100) {
		piece := bytes.Join(run, nil)
		pieces = append(pieces, client.Piece{Offset: offset, Bytes: int64(len(piece)), Checksum: checksum(piece), Node: f.url})
		offset += int64(len(piece))
	}
	return map[string]any{"pieces": pieces}, nil
}

func (f *fake) download(w http.ResponseWriter, r *http.Request) {
	f.lock(r)
	file := f.files[must.Get(strconv.Atoi(r.PathValue("id")))]
	<-f.turn
	if strings.Contains(r.URL.RawQuery, "length=") {
		file = file[must.Get(strconv.Atoi(r.FormValue("offset"))):][:must.Get(strconv.Atoi(r.FormValue("length")))]
	}
	w.Header().Set("Tidemark-Checksum", "0000000000000000") // clients only look whether it is there
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file))
}

package fakecluster

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// handler answers with the cluster locked. Its result is raw bytes, an error, nil for 204, or JSON.
type handler func(w http.ResponseWriter, r *http.Request) any

func (c *Cluster) routes(node int) *http.ServeMux {
	mux := http.NewServeMux()
	handle := func(pattern string, needsKey bool, h handler) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if needsKey && r.Header.Get("Authorization") != "Bearer "+Key {
				Refuse(w, base.Errorf(base.Unauthorized, "unknown key"))
				return
			}
			c.mu.Lock()
			result := h(w, r)
			c.mu.Unlock()
			reply(w, r, result)
		})
	}
	handle("GET /healthz", false, func(http.ResponseWriter, *http.Request) any { return map[string]string{"status": "ok"} })
	handle("GET /v1/tables/ledger", true, func(http.ResponseWriter, *http.Request) any { return c.table })
	handle("GET /v1/keys", true, func(http.ResponseWriter, *http.Request) any { return map[string][]client.Key{"keys": {}} })
	handle("GET /v1/tables/ledger/ranges", true, c.ranges)
	handle("GET /v1/tables/ledger/row", true, func(w http.ResponseWriter, r *http.Request) any {
		id := number(r, "id")
		if leader := int(id / RowsPerRange); leader != node {
			w.Header().Set("Tidemark-Leader", c.Nodes[leader].URL)
		}
		return client.Row{Row: fmt.Appendf(nil, `{"id":%d,"memo":"from node %d"}`, id, node), Version: 7}
	})
	handle("POST /v1/txn", true, c.commit)
	handle("POST /v1/exports", true, c.createExport)
	handle("GET /v1/exports/{id}", true, c.onExport(false, func(e *export, _ *http.Request) any { return e.Export }))
	handle("DELETE /v1/exports/{id}", true, c.onExport(false, (*export).release))
	handle("POST /v1/exports/{id}/progress", true, c.onExport(true, (*export).confirm))
	handle("GET /v1/exports/{id}/pieces", true, c.onExport(true, (*export).list))
	handle("GET /v1/deliveries", true, c.deliveries)
	handle("GET /download/{id}", false, func(w http.ResponseWriter, r *http.Request) any {
		return c.onExport(true, func(e *export, r *http.Request) any { return e.read(w.Header(), r) })(w, r)
	})
	return mux
}

func (c *Cluster) ranges(http.ResponseWriter, *http.Request) any {
	table, err := schema.Compile(c.table)
	if err != nil {
		return err
	}
	ranges := []client.Range{{Leader: c.Nodes[0].URL}}
	for i := 1; i < len(c.Nodes); i++ {
		start, err := table.ParseKey(fmt.Appendf(nil, `{"id":%d}`, i*RowsPerRange))
		if err != nil {
			return err
		}
		ranges = append(ranges, client.Range{Start: start, Leader: c.Nodes[i].URL})
	}
	return map[string]any{"ranges": ranges}
}

func (c *Cluster) commit(_ http.ResponseWriter, r *http.Request) any {
	body, err := io.ReadAll(r.Body)
	if err != nil || !json.Valid(body) {
		return base.Errorf(base.BadRequest, "the body is not JSON")
	}
	repeat := r.Header.Get("Idempotency-Key") + string(body)
	if c.commits[repeat] == 0 {
		c.commits[repeat] = len(c.commits) + 1
	}
	return map[string]string{"ts": strconv.Itoa(c.commits[repeat])}
}

func (c *Cluster) createExport(_ http.ResponseWriter, r *http.Request) any {
	var req client.ExportRequest
	if err := json.NewDecoder(r.Body).Decode(&req); err != nil {
		return base.Errorf(base.BadRequest, "%v", err)
	} else if req.Table != c.table.Name {
		return base.Errorf(base.TableNotFound, "there is no table %q", req.Table)
	}
	repeat := r.Header.Get("Idempotency-Key")
	if i := slices.IndexFunc(c.exports, func(e *export) bool { return e.repeat == repeat }); i >= 0 {
		return c.exports[i].Export
	}
	e := &export{repeat: repeat, content: bytes.Join(c.pieces, nil)}
	e.Export = client.Export{
		ID: rand.Text(), Table: req.Table, Format: req.Format, State: "active", Schema: new(c.table), SliceID: "whole",
		SnapshotTS: client.Timestamp(len(c.exports) + 1), ExpiresAt: time.Now().Add(time.Hour),
		Rows: int64(bytes.Count(e.content, []byte("\n"))), Bytes: int64(len(e.content)),
		Checksum: client.FormatChecksum(schema.Checksum(e.content)),
	}
	if req.LeaseSeconds != nil {
		e.ExpiresAt = time.Now().Add(time.Duration(*req.LeaseSeconds * float64(time.Second)))
	}
	for _, node := range c.Nodes {
		e.URLs = append(e.URLs, node.URL+"/download/"+e.ID)
	}
	e.URL = e.URLs[0]
	var offset int64
	for i, piece := range c.pieces {
		e.pieces = append(e.pieces, client.Piece{
			Offset: offset, Bytes: int64(len(piece)), Node: c.Nodes[i%cmp.Or(c.Homes, len(c.Nodes))].URL,
			Checksum: client.FormatChecksum(schema.Checksum(piece)),
		})
		offset += int64(len(piece))
	}
	c.exports = append(c.exports, e)
	return e.Export
}

func (c *Cluster) deliveries(http.ResponseWriter, *http.Request) any {
	var page client.DeliveryPage
	for _, e := range slices.Backward(c.exports) {
		page.Deliveries = append(page.Deliveries, client.Delivery{Export: e.ID, Table: e.Table, State: e.State, Bytes: new(e.Bytes), Checksum: e.Checksum, SHA256: e.SHA256})
	}
	return page
}

func (c *Cluster) onExport(mustBeActive bool, h func(*export, *http.Request) any) handler {
	return func(_ http.ResponseWriter, r *http.Request) any {
		i := slices.IndexFunc(c.exports, func(e *export) bool { return e.ID == r.PathValue("id") })
		if i < 0 {
			return base.Errorf(base.ExportNotFound, "there is no such export")
		}
		if e := c.exports[i]; mustBeActive && e.State != "active" {
			return base.Expired(base.EndReason(e.Reason))
		}
		return h(c.exports[i], r)
	}
}

func (e *export) release(r *http.Request) any {
	if e.State == "active" {
		e.State, e.Reason, e.SHA256 = "released", "released", r.URL.Query().Get("sha256")
	}
	return nil
}

func (e *export) confirm(r *http.Request) any {
	var progress struct{ Offset int64 }
	if err := json.NewDecoder(r.Body).Decode(&progress); err != nil {
		return base.Errorf(base.BadRequest, "%v", err)
	}
	e.ConfirmedBytes = max(e.ConfirmedBytes, progress.Offset)
	return nil
}

func (e *export) list(r *http.Request) any {
	rest := slices.DeleteFunc(slices.Clone(e.pieces), func(p client.Piece) bool { return p.Offset+p.Bytes <= number(r, "offset") })
	return map[string]any{"pieces": rest[:min(len(rest), piecesPerList)]}
}

// read lets go of confirmed bytes at once, as a real cluster may.
func (e *export) read(answer http.Header, r *http.Request) any {
	offset, length := number(r, "offset"), number(r, "length")
	if offset < e.ConfirmedBytes {
		return base.Expired(base.EndReleased)
	}
	format, _ := base.ParseFormat(e.Format) // absent is NDJSON
	for _, p := range e.pieces {
		if end := p.Offset + p.Bytes; p.Offset <= offset && offset+length <= end {
			answer.Set(digest.Header, digest.OfPiece(format, e.content[p.Offset:end]).String())
		}
	}
	return e.content[offset : offset+length]
}

func number(r *http.Request, parameter string) int64 {
	n, _ := strconv.ParseInt(r.URL.Query().Get(parameter), 10, 64) // absent is 0
	return n
}

func reply(w http.ResponseWriter, r *http.Request, result any) {
	switch result := result.(type) {
	case nil:
		w.WriteHeader(http.StatusNoContent)
	case error:
		Refuse(w, base.AsError(result))
	case []byte:
		if r.Header.Get("Accept-Encoding") == "zstd" {
			w.Header().Set("Content-Encoding", "zstd")
			result = zstd.EncodeTo(nil, result)
		}
		_, _ = w.Write(result) // the client may have gone
	default:
		_ = json.NewEncoder(w).Encode(result)
	}
}

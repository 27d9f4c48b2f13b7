package api

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/ingest"
)

// LoadParts takes the rows of loads. See [ingest.Service] for its methods.
type LoadParts interface {
	BeginPart(ctx context.Context, load meta.LoadID, p ingest.UploadHeader) (ingest.UploadID, error)
	AddRows(ctx context.Context, load meta.LoadID, id ingest.UploadID, batch int64, rows []byte) error
	EndPart(ctx context.Context, load meta.LoadID, id ingest.UploadID) (stored bool, _ error)
}

// loadPartStatus is the answer to a call that begins or finishes a part.
type loadPartStatus struct {
	Stored bool            `json:"stored"`
	ID     ingest.UploadID `json:"id,omitempty"`
	Node   string          `json:"node,omitempty"`
}

func (s *server) beginLoadPart(c *call) error {
	var req struct {
		From          json.RawMessage `json:"from"`
		To            json.RawMessage `json:"to"`
		AllowYearZero bool            `json:"allow_year_zero"`
	}
	if err := s.decode(c, &req); err != nil {
		return err
	}
	load := c.view.Load(c.loadID())
	if load == nil {
		return meta.ErrNoLoad(c.loadID())
	}
	table, span := c.view.TableByID(load.Table.ID), base.TableSpan(load.Table.ID)
	if err := setBound(&span.Start, table, "from", req.From); err != nil {
		return err
	}
	if err := setBound(&span.End, table, "to", req.To); err != nil {
		return err
	}
	if span.Start >= span.End {
		return base.Errorf(base.BadRequest, `"from" must come before "to"`)
	}
	id, err := s.Cluster.BeginPart(c.ctx(), load.ID, ingest.UploadHeader{Span: span, AllowYearZero: req.AllowYearZero})
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, loadPartStatus{Stored: id == "", ID: id, Node: nodeURL(c.view, id.Builder())})
}

// setBound reads a key, or the key of a row, if one is given.
func setBound(bound *base.Key, table *meta.OpenTable, name string, object json.RawMessage) error {
	if object == nil || string(object) == "null" {
		return nil
	}
	key, err := table.Schema.RoutingKey(object)
	if err != nil {
		return base.Errorf(base.CodeOf(err), "%q: %v", name, err)
	}
	*bound = base.RowKey(table.ID, key)
	return nil
}

func (c *call) uploadID() ingest.UploadID { return ingest.UploadID(c.r.PathValue("part")) }

func (s *server) addLoadRows(c *call) error {
	q, err := c.query("batch")
	if err != nil {
		return err
	}
	batch, err := strconv.ParseInt(q.Get("batch"), 10, 64)
	if err != nil || batch < 0 {
		return base.Errorf(base.BadRequest, `the parameter "batch" must number the part's batches from 0, so that a repeat can be told from the next`)
	}
	return s.withBody(c, maxTxnBytes, func(rows []byte) error {
		return c.replyDone(s.Cluster.AddRows(c.ctx(), c.loadID(), c.uploadID(), batch, rows))
	})
}

func (s *server) finishLoadPart(c *call) error {
	stored, err := s.Cluster.EndPart(c.ctx(), c.loadID(), c.uploadID())
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, loadPartStatus{Stored: stored})
}

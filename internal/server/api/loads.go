package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/input"
)

// defaultLoadLease is how long the hidden table of a load that was killed keeps its room.
const defaultLoadLease = time.Minute

// Loads manages hidden tables. A load's id is never used again, so a repeat of any call but the first is harmless.
type Loads interface {
	// BeginLoad returns the load's id, which for a repeat is the first request's.
	BeginLoad(ctx context.Context, o *meta.Origin, load meta.BeginLoad) (meta.LoadID, error)
	RenewLoad(ctx context.Context, id meta.LoadID) error
	FinishLoad(ctx context.Context, o *meta.Origin, id meta.LoadID, discardWrites bool) (swapped bool, err error)
	AbandonLoad(ctx context.Context, o *meta.Origin, id meta.LoadID) error
	SetLabel(ctx context.Context, change meta.SetLabel) error
}

func (s *server) beginLoad(c *call) error {
	var req client.LoadRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	lease, err := input.Seconds("lease_s", req.LeaseSeconds, defaultLoadLease)
	if err != nil {
		return err
	}
	discards, err := c.discardsWrites(req.Replace)
	if err != nil {
		return err
	}
	protected := req.Replace && !discards && c.watchesTables()
	definition := schema.Definition{Name: req.Table}
	switch table, err := s.tableToLoad(c, req); {
	case err == nil:
		definition = table.Definition()
	case base.CodeOf(err) != base.TableNotFound || c.change.idempotencyKey == "": // otherwise the meta group says so, unless the request is a repeat
		return err
	}
	load := meta.BeginLoad{
		ID: meta.NewLoadID(req.Table, strings.ToLower(rand.Text())), Definition: definition,
		Create: req.Definition != nil, Replace: req.Replace, Lease: lease, InsteadOf: meta.LoadID(req.InsteadOf), DiscardWrites: discards,
	}
	end := s.beginChange(c, "load begun", "table", req.Table, "replace", req.Replace, discardParameter, discards)
	id, err := s.Cluster.BeginLoad(c.ctx(), c.origin(settingsOf(req, discards)...), load)
	if end(true, err, "load", id) != nil {
		return err
	}
	return c.reply(http.StatusCreated, client.Load{ID: string(id), Table: req.Table, Replace: req.Replace, LeaseSeconds: lease.Seconds(), Nodes: len(c.view.Nodes), Protected: protected})
}

// tableToLoad returns the schema that a load's hidden table is to have.
func (s *server) tableToLoad(c *call, req client.LoadRequest) (*schema.Table, error) {
	switch {
	case req.Table == "":
		return nil, base.Errorf(base.BadRequest, `a load needs a "table"`)
	case req.Definition != nil && req.Definition.Name != req.Table:
		return nil, base.Errorf(base.BadRequest, `the "definition" is of table %.100q, not of %.100q`, req.Definition.Name, req.Table)
	case req.Definition != nil:
		return schema.Compile(*req.Definition)
	case !req.Replace:
		return nil, base.Errorf(base.BadRequest, `a load needs a "definition" to create its table, or "replace" to replace its rows`)
	}
	if err := s.refresh(c); err != nil {
		return nil, err
	}
	t, err := s.table(c, req.Table)
	if err != nil {
		return nil, err
	}
	return t.Schema, nil
}

func (s *server) listLoads(c *call) error {
	var list []client.Load
	for _, l := range c.view.Loads {
		list = append(list, describeLoad(c.view, l))
	}
	return replyList(s, c, "loads", list)
}

func describeLoad(v *meta.View, l meta.HiddenTable) client.Load {
	protected := l.Protects() && v.ClusterVersion >= meta.WatchesSince
	return client.Load{
		ID: string(l.ID), Table: l.Table.Definition.Name, Replace: l.Replace, LeaseSeconds: l.Lease.Seconds(), Nodes: len(v.Nodes), Restore: string(l.Restore),
		Protected: protected, Written: protected && v.WouldDiscard(&l),
	}
}

func (c *call) loadID() meta.LoadID { return meta.LoadID(c.r.PathValue("id")) }

func (s *server) renewLoad(c *call) error {
	return c.replyDone(s.Cluster.RenewLoad(c.ctx(), c.loadID()))
}

func (s *server) finishLoad(c *call) error {
	discards, err := s.finishDiscardsWrites(c, c.loadID())
	if err != nil {
		return err
	}
	end := s.beginChange(c, "load finished", "load", c.loadID(), discardParameter, discards)
	return c.replyDone(end(s.Cluster.FinishLoad(c.ctx(), c.origin(settingsOf(c.loadID(), discards)...), c.loadID(), discards)))
}

func (s *server) abandonLoad(c *call) error {
	end := s.beginChange(c, "load abandoned", "load", c.loadID())
	return c.replyDone(end(true, s.Cluster.AbandonLoad(c.ctx(), c.origin(c.loadID()), c.loadID())))
}

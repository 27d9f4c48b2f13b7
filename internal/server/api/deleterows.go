package api

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/purge"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// DeleteRowsPattern is the route of purges, which export nodes pass on to storage nodes.
	DeleteRowsPattern = "POST /v1/tables/{table}/delete-rows"

	// purging is the consumer of all purges on a node. Together they have the share of one partner.
	purging  governor.Consumer = "purging"
	stepTime                   = time.Second
)

// deleteRows takes one step of a purge.
func (s *server) deleteRows(c *call) error {
	var req struct {
		Where  []schema.Condition `json:"where"`
		After  string             `json:"after"`
		DryRun bool               `json:"dry_run"`
	}
	if err := s.decode(c, &req); err != nil {
		return err
	}
	if len(req.Where) == 0 {
		return base.Errorf(base.BadRequest, `"where" needs at least one condition: to delete every row, replace or delete the table`)
	}
	slice, err := sliceOf(nil, req.Where)
	if err != nil {
		return err
	}
	name := c.r.PathValue("table")
	t, err := s.tableInTime(c, name)
	if err != nil {
		return err
	}
	if t.Source != "" {
		return meta.ErrOwned(name, t.Source)
	}
	table := &purgedTable{server: s, call: c, id: t.ID, known: c.view, began: time.Now(), details: []any{"table", name, "where", slice.Where}}
	step := &purge.Step{Table: table, DryRun: req.DryRun, Pinned: purge.LastPin(&c.view.Catalog, t.ID)}
	if step.Selection, err = t.Schema.Select(slice); err != nil {
		return err
	}
	cursor, err := purge.ParseCursor(t.ID, req.After)
	if err != nil {
		return err
	}
	step.Rest, step.Cutoff = base.Span{Start: cursor.Key, End: base.TableSpan(t.ID).End}, cursor.Cutoff
	if step.Cutoff == 0 {
		_, step.Cutoff, err = s.Cluster.ReadKeys(c.ctx(), nil, 0) // which only takes a timestamp
		if err != nil {
			return err
		}
	}
	if cursor.Cutoff == 0 && c.view.ClusterVersion >= purge.CutoffsSince {
		cursor.Cutoff = step.Cutoff
		if !step.DryRun {
			return c.reply(http.StatusOK, client.RowsDeleted{Next: cursor.String()})
		}
	}
	room, err := table.roomFor(step)
	if err != nil {
		return err
	}
	step.Allowance = room.Allowance()
	err = step.Run(c.ctx())
	if table.endAudit != nil {
		_ = table.endAudit(step.Deleted > 0, unlessKnown(err), "rows", step.Deleted) // it returns the same error
	}
	if err != nil && step.Rest.Start <= cursor.Key && step.Deleted == 0 { // otherwise the caller gets its counts, and the next step meets the error
		return err
	}
	if step.Blocked || step.Spent > step.Allowance/4 {
		_ = wait.For(c.ctx(), purge.ReportTime) // if the caller has gone, the reply fails
	}
	answer := client.RowsDeleted{Matched: step.Matched, Deleted: step.Deleted, Busy: step.Busy, Done: step.Rest.Empty()}
	if !answer.Done {
		answer.Next = purge.Cursor{Key: step.Rest.Start, Cutoff: cursor.Cutoff}.String()
	}
	if step.Blocked && step.Deleted == 0 {
		answer.WaitingFor = room.Of
	}
	return c.reply(http.StatusOK, answer)
}

// unlessKnown returns an error only if it leaves the count of deleted rows in doubt.
func unlessKnown(err error) error {
	if base.CodeOf(err) != base.OutcomeUnknown {
		return nil
	}
	return err
}

// purgedTable implements [purge.Table] for one call.
type purgedTable struct {
	*server
	call     *call
	id       base.TableID
	known    *meta.View // when the step began
	began    time.Time
	details  []any
	endAudit func(made bool, err error, more ...any) error // nil until the first transaction
}

func (t *purgedTable) roomFor(step *purge.Step) (purge.Room, error) {
	if step.Pinned == 0 || step.DryRun {
		return purge.Room{Bytes: math.MaxInt64}, nil
	}
	usage, err := t.Cluster.Usage(t.call.ctx())
	return purge.RoomIn(usage, t.call.view, t.id), err
}

func (t *purgedTable) ReadPage(ctx context.Context, q ranges.Query) (txn.Page, error) {
	leave, err := t.admitRead(ctx, q.Span.Start, int64(q.Bytes))
	if err != nil {
		return txn.Page{}, err
	}
	defer leave()
	page, err := t.Cluster.ReadPage(ctx, q)
	if err == nil {
		err = t.stillHas(t.call, t.id)
	}
	return page, err
}

func (t *purgedTable) ReadKeys(ctx context.Context, keys []base.Key, mostBytes int) (map[base.Key]ranges.Found, base.Timestamp, error) {
	return t.Cluster.ReadKeys(ctx, keys, mostBytes)
}

// Commit gives no idempotency key, since its record would keep an emptied range from being retired.
func (t *purgedTable) Commit(ctx context.Context, ops []txn.Op) error {
	if t.endAudit == nil {
		t.endAudit = t.beginChange(t.call, "rows deleted", t.details...)
	}
	room := txnRoom{server: t.server, weight: txn.Weigh(ops)}
	if err := room.enter(ctx); err != nil {
		return err
	}
	defer room.leave()
	key := t.call.key
	_, err := t.Cluster.Commit(ctx, txn.Request{
		Ops:      ops,
		Wanted:   func() bool { return !t.revoked(key) },
		Check:    func(table base.TableID) error { return t.stillHas(t.call, table) },
		MakeRoom: func(rowBytes int64) error { return room.holdRows(ctx, ops, rowBytes) },
	})
	return err
}

// Pace also ends a step once the table has a new instant or export, which its allowance does not count.
func (t *purgedTable) Pace(ctx context.Context, cost time.Duration) bool {
	if t.Governor.Wait(ctx, purging, cost) != nil || time.Since(t.began) > stepTime {
		return false
	}
	now, err := t.Cluster.View()
	isNew := func(e meta.Export) bool { return e.Table == t.id && e.Budget > 0 && t.known.Export(e.ID) == nil }
	return err == nil && (now.Edition == t.known.Edition || purge.LastPin(&now.Catalog, t.id) <= purge.LastPin(&t.known.Catalog, t.id) && !slices.ContainsFunc(now.Exports, isNew))
}

package txn

import (
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// Tables is what a node knows of the tables that have gone. It may lag.
type Tables interface {
	// Deleted reports whether nobody can read a table any more, so that its ranges need not be told outcomes.
	Deleted(base.TableID) bool
	// Purged reports whether its ranges have gone too. Unless they were lost, they went through [Close]
	// first, so no decision of theirs is still needed.
	Purged(base.TableID) bool
}

// Settle finishes an attempt whose coordinator has gone. It is safe even if it has not.
func (c *Coordinator) Settle(ctx context.Context, o ranges.Orphan, tables Tables) error {
	ts, err := c.outcomeOf(ctx, o, tables)
	if err != nil {
		return err
	}
	outcome := ranges.Command{Abort: &o.Txn}
	if ts != 0 {
		outcome = ranges.Command{Commit: &ranges.Commit{Txn: o.Txn, TS: ts}}
	}
	where := spansOf(o.Here)
	if o.Decided != 0 {
		where = slices.DeleteFunc(where, func(s base.Span) bool { return tables.Deleted(s.Start.Table()) })
	}
	if err := Broadcast(ctx, c.cluster, where, outcome, nil); err != nil {
		return err
	}
	if o.Decided != 0 {
		c.finish(finished{txn: o.Txn, anchor: o.Anchor, settled: true})
	}
	return nil
}

// outcomeOf returns an orphan's timestamp, or zero if it is aborted.
func (c *Coordinator) outcomeOf(ctx context.Context, o ranges.Orphan, tables Tables) (base.Timestamp, error) {
	switch {
	case o.Joint:
		return c.appeal(ctx, o)
	case o.Decided != 0 || tables.Purged(o.Anchor.Table()):
		return o.Decided, nil
	}
	// Aborting at the anchor first is what stops a slow coordinator from committing after all.
	verdict, _ := c.insist(ctx, ranges.Command{Key: o.Anchor, Decide: &ranges.Decide{Txn: o.Txn}})
	return verdict.TS, verdict.Err
}

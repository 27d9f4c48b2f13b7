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
	// Purged reports whether its ranges have gone too. They went through [Close] first,
	// so an attempt that had its anchor there, and is still in doubt elsewhere, did not commit.
	Purged(base.TableID) bool
}

// Settle finishes an attempt whose coordinator has gone. It is safe even if it has not.
func (c *Coordinator) Settle(ctx context.Context, o ranges.Orphan, tables Tables) error {
	ts := o.Decided
	if ts == 0 && !tables.Purged(o.Anchor.Table()) {
		// Aborting at the anchor first is what stops a slow coordinator from committing after all.
		anchor, _ := c.insist(ctx, ranges.Command{Key: o.Anchor, Decide: &ranges.Decide{Txn: o.Txn}})
		if anchor.Err != nil {
			return anchor.Err
		}
		ts = anchor.TS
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

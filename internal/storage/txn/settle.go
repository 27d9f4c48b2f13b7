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
	// first, so no decision of theirs is still needed. Of a lost range's decisions, only the witnesses' copies are left.
	Purged(base.TableID) bool
}

// Settle finishes an attempt whose coordinator has gone. It is safe even if it has not.
func (c *Coordinator) Settle(ctx context.Context, o ranges.Orphan, tables Tables) error {
	ts, judge := o.Decided, o.Anchor
	if o.Witness != "" && tables.Purged(judge.Table()) {
		judge = o.Witness
	}
	if ts == 0 && !tables.Purged(judge.Table()) {
		// Aborting at the anchor first is what stops a slow coordinator from committing after all.
		verdict, _ := c.insist(ctx, ranges.Command{Key: judge, Decide: &ranges.Decide{Txn: o.Txn}})
		if verdict.Err != nil {
			return verdict.Err
		}
		ts = verdict.TS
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

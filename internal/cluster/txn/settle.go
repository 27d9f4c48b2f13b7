package txn

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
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
		c.cluster.Post(ranges.Command{Key: o.Anchor, Forget: []ranges.TxnID{o.Txn}})
	}
	return nil
}

// outcomeOf returns an orphan's timestamp, or zero if it is aborted. One that the meta group does not judge was left by a release before disk format 4.
func (c *Coordinator) outcomeOf(ctx context.Context, o ranges.Orphan, tables Tables) (base.Timestamp, error) {
	switch {
	case o.Judged: // if it is too old, the range knows its outcome by now, or else a recovery has lost that with its last writes
		verdict, _, err := c.cluster.AskVerdict(ctx, meta.VerdictRequest{Txn: o.Txn})
		return verdict.TS, err
	case o.Joint:
		return c.appeal(ctx, o)
	case o.Decided != 0 || tables.Purged(o.Anchor.Table()):
		return o.Decided, nil
	}
	verdict := c.insist(ctx, ranges.Command{Key: o.Anchor, Decide: &ranges.Decide{Txn: o.Txn}})
	return verdict.TS, verdict.Err
}

// appeal returns the outcome of a joint attempt of disk format 3, which had committed if all of its ranges had voted for that.
// A range asks the meta group for what it has voted for, so nobody asks for an abort in that case.
func (c *Coordinator) appeal(ctx context.Context, o ranges.Orphan) (base.Timestamp, error) {
	vote := c.cluster.Send(ctx, fullPatience, ranges.Command{Key: o.Here[0].First, Vote: &ranges.Vote{Txn: o.Txn}})[0]
	if vote.Err != nil {
		return 0, vote.Err
	}
	if vote.Status != ranges.OK { // the range has split, or has heard the outcome meanwhile
		return 0, ErrRefused
	}
	verdict, err := c.cluster.Arbitrate(ctx, o.Txn, vote.TS)
	if errors.Is(err, ErrForgotten) {
		return 0, nil
	}
	return verdict, err
}

// ErrForgotten is how [Cluster.Arbitrate] answers for an attempt that began before the horizon of a [Sweep].
var ErrForgotten = errors.New("the attempt is too old to have a verdict")

package txn

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// An attempt that spans tables is joint. If one range decided it, the loss of that range would leave the other tables
// locked, or torn. So once it is prepared everywhere, every participant is asked to vote for its commit:
//   - If all do, it has committed, and the meta group never hears of it.
//   - Otherwise the meta group decides. The coordinator asks it for a commit, and a participant whose coordinator has gone
//     asks it for whatever that participant has voted for. One that has not voted yet first votes for an abort.
//
// The two ways cannot disagree, since nobody asks for an abort if every vote is for the commit.

// decideJointly has the participants vote on a commit, and acts on the outcome that stands.
func (a *attempt) decideJointly(ctx context.Context, ts base.Timestamp) (base.Timestamp, error) {
	everywhere := spansOf(a.locked)
	if !a.poll(ctx, everywhere, ts) {
		a.end(a.id) // the participants may reach the meta group when we cannot
		verdict, err := a.cluster.Arbitrate(ctx, a.id, ts)
		if err != nil {
			a.doubt = true
			return a.retry(err)
		}
		if verdict == 0 {
			a.abort()
			return a.retry(errGivenUp)
		}
	}
	defer a.end(a.id)
	a.endWithin(a.id, a.turnLimit()) // a participant that we cannot reach may then ask the meta group itself
	return a.applyAt(ctx, everywhere, ranges.Commit{Txn: a.id, TS: ts})
}

// poll reports whether every range in the spans has voted for a commit.
func (a *attempt) poll(ctx context.Context, spans []base.Span, ts base.Timestamp) bool {
	parts, commands := address(a.cluster, spans, ranges.Command{Vote: &ranges.Vote{Txn: a.id, TS: ts}})
	replies := a.cluster.Send(ctx, lockedPatience, commands...)
	return len(unreached(parts, replies)) == 0 && !slices.ContainsFunc(replies, func(r Reply) bool { return r.TS != ts })
}

// appeal returns the outcome of a joint attempt whose coordinator has gone: its timestamp, or zero if it is aborted.
func (c *Coordinator) appeal(ctx context.Context, o ranges.Orphan) (base.Timestamp, error) {
	vote := c.cluster.Send(ctx, fullPatience, ranges.Command{Key: o.Here[0].First, Vote: &ranges.Vote{Txn: o.Txn}})[0]
	if vote.Err != nil {
		return 0, vote.Err
	}
	if vote.Status != ranges.OK { // the range has split, or has heard the outcome meanwhile
		return 0, ErrRefused
	}
	verdict, err := c.cluster.Arbitrate(ctx, o.Txn, vote.TS)
	if errors.Is(err, ErrForgotten) { // the range knows the outcome by now, or else a recovery has lost that with its last writes
		return 0, nil
	}
	return verdict, err
}

// ErrForgotten is how [Cluster.Arbitrate] answers for an attempt that began before the horizon of a [Sweep].
var ErrForgotten = errors.New("the attempt is too old to have a verdict")

// Sweep returns nil if no range in the spans will ever need the verdict on an attempt that began before a time.
func Sweep(ctx context.Context, cluster Cluster, spans []base.Span, horizon base.Time) error {
	return Broadcast(ctx, cluster, spans, ranges.Command{Sweep: horizon}, nil)
}

package txn

import (
	"context"
	"errors"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// When a load replaces a table, the outcomes of earlier transactions stay in the old table's ranges. So a transaction that may be
// a repeat first goes to where an earlier duplicate would have left its own. If there is none, it leaves errReplaced in that place,
// and no duplicate that is still on its way can commit there. Nothing else tells a new transaction from a repeat, so no old range is passed over, even if it is lost.

var (
	errReplaced = base.Errorf(base.TableNotFound, "the table has been replaced")
	// ErrOldRangeDown refuses a transaction that cannot ask there.
	ErrOldRangeDown = base.Errorf(base.Unavailable, "a table of the transaction was replaced lately, and the old range that knows whether it is a repeat does not answer: "+
		"send it again when that range is back, or %.0f minutes after the replacement", base.OutcomeLifetime.Minutes())
	// errNoOutcome means that no duplicate has an outcome in a replaced table, and none will.
	errNoOutcome = errors.New("no earlier outcome")
)

// FormerReceipts returns the keys under which replaced tables may have the transaction's outcome.
func (r *Request) FormerReceipts() (former []base.Key) {
	if r.Repeat == "" || r.FormerKeys == nil {
		return nil
	}
	for _, key := range receiptKeys(r.Ops) {
		former = append(former, r.FormerKeys(key)...)
	}
	return former
}

// recallFromReplaced returns the outcome that a duplicate had before one of its tables was replaced, or errNoOutcome.
func (t *transaction) recallFromReplaced(ctx context.Context, receipts []base.Key) (base.Timestamp, error) {
	if len(receipts) > 1 {
		receipts = t.barAtOnce(ctx, receipts)
	}
	for _, former := range receipts {
		if ts, err := t.recallAt(ctx, former); !errors.Is(err, errNoOutcome) {
			return ts, err
		}
	}
	return 0, errNoOutcome
}

// barAtOnce asks at all the receipts in one round. It returns, in order, those that may have an outcome.
func (t *transaction) barAtOnce(ctx context.Context, receipts []base.Key) (left []base.Key) {
	id, commands := t.begin(), make([]ranges.Command, len(receipts))
	defer t.end(id)
	for i, former := range receipts {
		commands[i] = t.bar(id, former)
	}
	for i, reply := range t.cluster.Send(ctx, lockedPatience, commands...) {
		if !isBarred(reply) {
			left = append(left, receipts[i])
		}
	}
	return left
}

func (t *transaction) bar(id ranges.TxnID, former base.Key) ranges.Command {
	return ranges.Command{Key: former, Decide: &ranges.Decide{Txn: id, Repeat: t.repeat, Failure: errReplaced}}
}

func isBarred(reply Reply) bool {
	return isPurged(reply.Err) || reply.Err == nil && reply.Status == ranges.Failed && reply.Failure.Code == base.TableNotFound
}

func (t *transaction) recallAt(ctx context.Context, former base.Key) (base.Timestamp, error) {
	a := &attempt{transaction: t, id: t.begin()}
	defer t.end(a.id)
	for t.obstacle = errContended; ; {
		reply := t.insist(ctx, t.bar(a.id, former))
		switch {
		case isBarred(reply):
			return 0, errNoOutcome
		case reply.Err != nil:
			return 0, ErrOldRangeDown
		case reply.Status == ranges.Failed:
			a.failure = reply.Failure // which stands only once all of its tables have it
			if ts, err := a.fail(ctx); !errors.Is(err, errRetry) {
				return ts, err
			}
			return 0, t.giveUp()
		case reply.Status != ranges.Wait:
			return t.earlierOutcome(ctx, reply.Result)
		case t.cluster.Sleep(ctx, maxBackoff) != nil:
			return 0, t.giveUp()
		}
	}
}

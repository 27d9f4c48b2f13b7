package txn

import (
	"cmp"
	"context"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// receiptKeys returns the anchor, and the lowest key in each other table, in order. Every duplicate of a
// transaction finds the same key in a table, whatever has become of the others.
func receiptKeys(ops []Op) []base.Key {
	keys := []base.Key{ops[0].Key}
	for i := range ops {
		key := ops[i].Key
		if key.Table() == ops[0].Key.Table() {
			continue
		}
		at, found := slices.BinarySearchFunc(keys, key.Table(), func(k base.Key, table base.TableID) int { return cmp.Compare(k.Table(), table) })
		if found {
			keys[at] = min(keys[at], key)
		} else {
			keys = slices.Insert(keys, at, key)
		}
	}
	return keys
}

// receiptIn returns the [ranges.Prepare.Receipt] for a batch.
func (t *transaction) receiptIn(batch []ranges.Write) string {
	if i, _ := slices.BinarySearch(t.receipts, batch[0].Key); i < len(t.receipts) && t.receipts[i] <= boundsOf(batch).Last {
		return t.repeat
	}
	return ""
}

// fail answers for an attempt that was aborted because a range would not have it.
//
// A condition may have failed because an earlier duplicate committed. If not, the failure is recorded in every
// table, so that no duplicate can commit after this answer. Key order takes the oldest table first: if any
// is left of those that an earlier duplicate knew, that one is.
func (a *attempt) fail(ctx context.Context) (base.Timestamp, error) {
	if a.repeat == "" {
		return 0, a.failure
	}
	if a.failure.Code == base.TableNotFound { // this does not settle the transaction, since a table of that name may be created again
		if a.ambiguous {
			a.obstacle = a.failure
			return 0, a.giveUp()
		}
		return 0, a.failure
	}
	for keys := a.receipts; len(keys) > 0; {
		decide := &ranges.Decide{Txn: a.id, Repeat: a.repeat, Failure: a.failure}
		reply := a.insist(ctx, ranges.Command{Key: keys[0], Decide: decide})
		switch {
		case reply.Err != nil:
			return a.retry(reply.Err)
		case reply.Status == ranges.Failed && reply.Failure.Code == base.TableNotFound: // see [errReplaced]
			a.failure = reply.Failure
			return a.fail(ctx)
		case reply.Status == ranges.Failed:
			a.failure, keys = reply.Failure, keys[1:]
		case reply.Status != ranges.Wait:
			return a.earlierOutcome(ctx, reply.Result)
		case a.cluster.Sleep(ctx, maxBackoff) != nil:
			return a.retry(errContended)
		}
	}
	return 0, a.recorded(a.failure)
}

// SettledError is a refusal for size that is recorded as a transaction's outcome: no duplicate has committed, and none will.
type SettledError struct{ Refusal *base.Error }

func (e *SettledError) Error() string { return e.Refusal.Error() }
func (e *SettledError) Unwrap() error { return e.Refusal }

// recorded returns the answer for a failure that the ranges have on record. Only [base.TooLarge] has other causes too, and so needs a mark.
func (t *transaction) recorded(failure *base.Error) error {
	if t.repeat != "" && failure.Code == base.TooLarge {
		return &SettledError{failure}
	}
	return failure
}

// earlierOutcome answers with a commit that is on record. It may not have been applied
// everywhere yet, and must be before the client is told.
func (t *transaction) earlierOutcome(ctx context.Context, record ranges.Result) (base.Timestamp, error) {
	if record.Txn == (ranges.TxnID{}) {
		return record.TS, nil
	}
	var everywhere []ranges.Bounds
	for _, batch := range byRange(t.cluster, t.writes) {
		everywhere = append(everywhere, boundsOf(batch))
	}
	// Only its own coordinator may say that it is finished: it may have had other tables than this duplicate has.
	return t.applyAt(ctx, spansOf(everywhere), ranges.Commit{Txn: record.Txn, TS: record.TS})
}

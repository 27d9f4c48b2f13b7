package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	// lockedPatience is how long an attempt that holds locks looks for a range's leader.
	// It is short, so that one range's outage does not spread to hot rows elsewhere.
	lockedPatience = 100 * time.Millisecond
	// maxWait is how long an attempt waits for younger ones. Sharers that wait for their turn
	// can close a cycle that wait-die does not see, and this breaks it.
	maxWait = 300 * time.Millisecond
	// turnPatience is how long a commit waits for its turn before every participant is known to have it.
	turnPatience = 200 * time.Millisecond
	// A commit waits longer by turnRounds of the attempt's own rounds, up to longestTurn. Giving up costs two
	// more entries in a log, so with a fixed limit, a cluster that had become slow would give itself more to do.
	turnRounds  = 4
	longestTurn = 2 * time.Second
	// An attempt's claims last longer too, by lingerRounds. Otherwise, on a slow cluster, each would lapse before the next try.
	lingerRounds  = 2
	longestLinger = time.Second
	// tellRounds allows for a split, and for a broken connection.
	tellRounds = 3
)

// attempt is one try at committing a transaction in two phases.
type attempt struct {
	*transaction
	id      ranges.TxnID
	locked  []ranges.Bounds // where it is prepared
	marks   []byte          // those ranges, for the meta group's trail
	unsure  []ranges.Bounds // where it may be, since no answer came
	above   base.Timestamp  // what it promises the ranges to exceed
	floor   base.Timestamp  // what they require it to exceed
	failure *base.Error     // a condition that does not hold
	earlier *ranges.Result  // a receipt for another attempt's commit

	rowBytes int64 // of the stored rows that it has locked
}

// since returns the time that has passed, and allows for the cluster's clock having been set back.
func (a *attempt) since(began base.Time) time.Duration { return max(a.cluster.Now().Sub(began), 0) }

// prepare locks every key, or returns why it could not.
func (a *attempt) prepare(ctx context.Context) error {
	batches := byRange(a.cluster, a.toPrepare())
	if a.troubled != "" {
		i := slices.IndexFunc(batches, func(b []ranges.Write) bool { return boundsOf(b).Last >= a.troubled })
		a.troubled = ""
		if err := a.prepareAll(ctx, fullPatience, [][]ranges.Write{batches[i]}); err != nil {
			return err
		}
		batches = slices.Delete(batches, i, i+1)
	}
	return a.prepareAll(ctx, lockedPatience, batches)
}

func (a *attempt) prepareAll(ctx context.Context, patience time.Duration, batches [][]ranges.Write) error {
	var waited time.Duration
	for pause := time.Millisecond; len(batches) > 0; pause = min(2*pause, maxBackoff) {
		commands := make([]ranges.Command, len(batches))
		pendingWrites := 0
		for _, batch := range batches {
			pendingWrites += len(batch)
		}
		for i, batch := range batches {
			commands[i] = ranges.Command{Key: batch[0].Key, Prepare: &ranges.Prepare{
				Txn: a.id, Age: a.age, Anchor: a.anchor, Writes: batch, Above: a.above, Receipt: a.receiptIn(batch),
				Linger:    min(lingerRounds*a.round, longestLinger),
				Allowance: a.shareOf(batch, pendingWrites), Joint: true, Judged: true, Revision: a.altered.revision(batch[0].Key),
			}}
		}
		var again [][]ranges.Write
		var untold []ranges.Command
		var obstacle error
		var swamped int
		var wanting int64 // at least, for the batches that passed their shares
		began := a.cluster.Now()
		replies := a.cluster.Send(ctx, patience, commands...)
		a.round = a.since(began)
		for i, reply := range replies {
			switch {
			case errors.Is(reply.Err, ErrSwamped):
				// The attempt's other batches may be what filled the leader's room.
				again, swamped = append(again, batches[i]), swamped+1
				if swamped == len(batches) {
					obstacle = reply.Err
				}
			case reply.Err != nil:
				if !errors.Is(reply.Err, ErrNotApplied) {
					a.unsure = append(a.unsure, boundsOf(batches[i]))
				}
				a.troubled, obstacle = batches[i][0].Key, reply.Err
			case reply.Status == ranges.OK:
				a.locked, a.floor = append(a.locked, boundsOf(batches[i])), max(a.floor, reply.TS)
				a.rowBytes, a.marks = a.rowBytes+reply.RowBytes, meta.AppendMark(a.marks, reply.Span)
			case reply.Status == ranges.Heavy:
				again, wanting = append(again, batches[i]), wanting+reply.RowBytes
			case reply.Status == ranges.Failed:
				a.failure, obstacle = reply.Failure, reply.Failure
			case reply.Status == ranges.Repeated:
				a.earlier, obstacle = new(reply.Result), errRetry
			case reply.Status == ranges.Stale:
				a.noteVeto(reply.Veto)
				obstacle = errGivenUp
			case reply.Status == ranges.Outdated:
				obstacle = base.ErrColumnsChanged
			case reply.Status == ranges.Untold:
				again, untold = append(again, batches[i]), append(untold, a.altered.tell(batches[i][0].Key))
			case reply.Status == ranges.Die || waited > maxWait || a.hasWaitedEnough(true):
				a.troubled, a.lockConflict, obstacle = reply.LockConflict.Key, reply.LockConflict, errContended
			default:
				again = append(again, byRange(a.cluster, batches[i])...)
			}
		}
		if obstacle == nil && wanting > 0 && a.rowBytes+wanting > a.allowance {
			return a.outgrown(a.rowBytes + wanting)
		}
		batches = again
		if obstacle != nil || len(batches) == 0 {
			return obstacle
		}
		if untold != nil {
			a.cluster.Send(ctx, patience, untold...) // the next prepares show whether they have heard
		}
		waited += pause
		if a.cluster.Sleep(ctx, pause) != nil {
			return errContended
		}
	}
	return nil
}

// decide asks the meta group to commit, and acts on the verdict that stands. Once a request may have been heard, only a verdict frees the locks.
func (a *attempt) decide(ctx context.Context, request meta.VerdictRequest) (base.Timestamp, error) {
	for began, ambiguous := a.cluster.Now(), false; ; ambiguous = true {
		verdict, repeated, err := a.cluster.AskVerdict(ctx, request)
		a.oracleLost.Store(err != nil)
		ambiguous = ambiguous || repeated
		switch {
		case err == nil && verdict.TS != 0:
			a.round = min(a.round, a.since(began)) // the slower may have waited for an election
			return a.apply(ctx, verdict.TS, !ambiguous)
		case err == nil:
			a.ambiguous = a.ambiguous || ambiguous && verdict.TooOld
			a.withdraw(ctx)
			if verdict.Refusal != nil {
				return 0, a.refuse(verdict.Refusal)
			}
			return a.retry(errGivenUp)
		case !ambiguous && errors.Is(err, ErrNotApplied):
			a.withdraw(ctx)
			return a.retry(err)
		}
		a.end(a.id)
		if a.cluster.Sleep(ctx, retryPause) != nil { // its ranges may reach the meta group when we cannot
			a.ambiguous = true
			return a.retry(err)
		}
	}
}

// abort releases the locks of an attempt that will never commit. Any locks that it misses count as orphans at
// once, because the transaction may go on to wait for a duplicate of itself that those very locks hold up.
func (a *attempt) abort() {
	a.end(a.id)
	a.cluster.Post(a.aborts(slices.Concat(a.locked, a.unsure))...)
	a.locked, a.unsure = nil, nil
}

// withdraw is abort for a transaction that will try again. It waits for the ranges that have just
// answered, or each try could leave locks behind for the next, and for everyone else, to wait on.
func (a *attempt) withdraw(ctx context.Context) {
	var missed []ranges.Bounds
	for i, reply := range a.cluster.Send(ctx, lockedPatience, a.aborts(a.locked)...) {
		if reply.Err != nil || reply.Status == ranges.Moved {
			missed = append(missed, a.locked[i])
		}
	}
	a.locked = missed
	a.abort()
}

func (a *attempt) aborts(where []ranges.Bounds) []ranges.Command {
	commands := make([]ranges.Command, len(where))
	for i, b := range where {
		commands[i] = ranges.Command{Key: b.First, Abort: &a.id}
	}
	return commands
}

func (a *attempt) turnLimit() time.Duration { return min(turnPatience+turnRounds*a.round, longestTurn) }

// apply returns once readers see a decided attempt in every range. The ranges log it in the background.
//
// One exchange with their leaders nearly always does, in which each answers once the writes have had their turn.
// Any range that does not is left to applyAt, which cannot be caught in a cycle of such waits.
// sole says that its verdict was asked for only once. A duplicate that came after the verdict was forgotten would give it a second timestamp.
func (a *attempt) apply(ctx context.Context, ts base.Timestamp, sole bool) (base.Timestamp, error) {
	commit, everywhere, limit := ranges.Commit{Txn: a.id, TS: ts}, spansOf(a.locked), a.turnLimit()
	a.endWithin(a.id, limit) // a participant that we cannot reach may then ask the meta group itself
	a.tell(everywhere, ranges.Command{Commit: &commit, Unhurried: true}, tellRounds, sole)
	parts, commands := address(a.cluster, everywhere, ranges.Command{Commit: &ranges.Commit{Txn: a.id, TS: ts, Await: true}})
	return a.applyAt(ctx, unreached(parts, a.cluster.SendWithin(ctx, limit, commands...)), commit)
}

// tell has the participants log a commit, and then lets its verdict be forgotten, if it may be. It does not wait.
// If its rounds do not reach them all, the ranges settle the attempt as an orphan.
func (c *Coordinator) tell(untold []base.Span, command ranges.Command, rounds int, forgettable bool) {
	parts, commands := address(c.cluster, untold, command)
	commit := command.Commit
	c.cluster.SendThen(fullPatience, commands, func(replies []Reply) {
		c.end(commit.Txn)
		switch left := unreached(parts, replies); {
		case len(left) > 0 && rounds > 1:
			c.tell(left, ranges.Command{Commit: commit}, rounds-1, forgettable)
		case len(left) == 0 && forgettable:
			c.finish(commit.Txn)
		}
	})
}

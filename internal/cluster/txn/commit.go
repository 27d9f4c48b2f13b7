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
	maxBackoff = 16 * time.Millisecond // well under the time for which a range keeps a claim
	ageNoise   = 1 << 16               // nanoseconds, to tell apart transactions that start together
	slowRound  = 2 * time.Second       // see [Request.Overtime]
)

// transaction is what all attempts at one request share.
type transaction struct {
	*Coordinator
	writes  []ranges.Write
	altered altered
	anchor  base.Key
	repeat  string
	age     ranges.Age
	wanted  func() bool
	began   base.Time // on this node
	// These are as in [Request].
	lockWait  time.Duration
	expires   base.Time
	check     func(base.TableID) error
	isWatched func(base.TableID) bool
	makeRoom  func(int64) error
	overtime  func() (context.Context, context.CancelFunc)
	refused   *Refusal
	source    *meta.SourceWrite
	// receipts are the keys under which its tables keep its outcome, if it has a repeat.
	receipts []base.Key

	// ambiguous says that an attempt may have committed without our hearing of it.
	// Only the record under repeat can then tell, so without one there are no more attempts.
	ambiguous bool
	// troubled is a key that was locked by another, or had no leader. The next attempt tries it before locking other keys.
	troubled     base.Key
	lockConflict ranges.LockConflict // what the last attempt was refused
	place        *place              // in the line for a key
	round        time.Duration       // how long ranges have lately taken to answer it
	obstacle     error               // why the last attempt failed

	allowance int64 // see [ranges.Prepare], for all ranges together
	needed    int64 // at least, as the last attempt that passed its allowance found
}

var (
	errRetry     = errors.New("the attempt did not commit")
	errContended = errors.New("other transactions kept its rows locked")
	errCrowded   = errors.New("more transactions are waiting for its rows than can have them soon")
	errExpired   = errors.New("it took too long to arrive, and may be a late duplicate")
	errWatched   = errors.New("a load is replacing its table")
	errGivenUp   = errors.New("a range gave up waiting for it")
)

// Commit runs a transaction until it has an outcome or ctx ends.
func (c *Coordinator) Commit(ctx context.Context, req Request) (base.Timestamp, error) {
	var writes []ranges.Write
	if req.Refusal == nil {
		var failure *base.Error
		writes, failure = fold(req.Ops, req.Version)
		if failure != nil {
			req.Refusal = &Refusal{Err: failure, Final: true}
		}
	}
	if req.Refusal != nil {
		if req.Repeat == "" {
			return 0, req.Refusal.Err
		}
		writes = touching(req.Ops)
	}
	t := &transaction{
		Coordinator: c, writes: writes, anchor: req.Ops[0].Key, repeat: req.Repeat, wanted: req.Wanted, began: c.cluster.Now(), lockWait: req.LockWait,
		expires: req.Expires, check: req.Check, isWatched: req.IsWatched, makeRoom: req.MakeRoom, overtime: req.Overtime, allowance: firstAllowance(req.Ops), refused: req.Refusal, source: req.Source,
		age: ranges.Age(max(c.cluster.Now().Add(-req.Waited), 0)) + ranges.Age(c.cluster.Random()%ageNoise) + 1,
	}
	t.receipts, t.altered = receiptKeys(req.Ops), alteredIn(req.Ops)
	if ts, err := t.recallFromReplaced(ctx, req.FormerReceipts()); !errors.Is(err, errNoOutcome) {
		return ts, err
	}
	defer t.leaveLine()
	for t.refused == nil && t.source == nil && len(byRange(c.cluster, writes)) == 1 {
		if ts, err := t.onePhase(ctx); !errors.Is(err, errRetry) {
			return ts, err
		}
		if errors.Is(t.obstacle, ErrSwamped) {
			return 0, t.giveUp()
		}
		if !errors.Is(t.obstacle, errHeavy) || t.allowance == MaxRowBytes { // two-phase commit records the refusal
			break
		}
		if err := t.widen(); err != nil {
			return 0, err
		}
	}
	for backoff := time.Millisecond; !t.ambiguous || t.repeat != ""; backoff = min(2*backoff, maxBackoff) {
		if ts, err := t.twoPhase(ctx); !errors.Is(err, errRetry) {
			return ts, err
		}
		if err := t.hopeless(req.Ops); err != nil {
			return 0, t.refuse(err)
		}
		if errors.Is(t.obstacle, errHeavy) {
			if err := t.widen(); err != nil {
				return 0, err
			}
		}
		if errors.Is(t.obstacle, errExpired) || errors.Is(t.obstacle, ErrSwamped) || !t.awaitTurn(ctx, backoff/2+time.Duration(c.cluster.Random()%uint64(backoff/2))) {
			break
		}
	}
	return 0, t.giveUp()
}

// hopeless returns the refusal of a transaction whose last obstacle would stop every later attempt too, or else nil.
func (t *transaction) hopeless(ops []Op) error {
	if purged, is := errors.AsType[*PurgedError](t.obstacle); is {
		op := ops[slices.IndexFunc(ops, func(op Op) bool { return op.Key.Table() == purged.Table })]
		return base.Errorf(base.TableNotFound, "table %q has been deleted", op.Table.Definition().Name)
	}
	if never, is := errors.AsType[*UnfitError](t.obstacle); is {
		return never.Refusal
	}
	if errors.Is(t.obstacle, base.ErrColumnsChanged) {
		return t.obstacle
	}
	return nil
}

func (t *transaction) giveUp() error {
	switch {
	case t.ambiguous:
		return base.Errorf(base.OutcomeUnknown, "the transaction may have committed: %v", t.obstacle)
	case errors.Is(t.obstacle, errCrowded), errors.Is(t.obstacle, ErrSwamped):
		return base.Errorf(base.Busy, "the transaction was not committed: %v", t.obstacle)
	case errors.Is(t.obstacle, errContended), errors.Is(t.obstacle, errExpired):
		return base.Errorf(base.Conflict, "the transaction was not committed: %v", t.obstacle)
	}
	return base.Errorf(base.Unavailable, "the transaction was not committed: %v", t.obstacle)
}

// recheck returns the answer for a transaction that fails its [Request.Check], or else nil.
func (t *transaction) recheck() error {
	for i := 0; t.check != nil && i < len(t.writes); i++ {
		table := t.writes[i].Key.Table()
		if i > 0 && table == t.writes[i-1].Key.Table() {
			continue
		}
		if err := t.check(table); err != nil {
			return t.refuse(err)
		}
	}
	return nil
}

// refuse returns the answer for a transaction that its node will not go on with, or nil if there is no reason.
func (t *transaction) refuse(reason error) error {
	if reason == nil || !t.ambiguous {
		return reason
	}
	t.obstacle = reason
	return t.giveUp()
}

// retry notes why an attempt failed.
func (t *transaction) retry(obstacle error) (base.Timestamp, error) {
	t.obstacle = obstacle
	return 0, errRetry
}

// expired reports whether it is too late for an attempt that began before the call.
func (t *transaction) expired() bool { return t.expires != 0 && t.cluster.Now() > t.expires }

func (t *transaction) onePhase(ctx context.Context) (base.Timestamp, error) {
	tenure, known := t.cluster.Tenure(t.anchor)
	if !known {
		return t.retry(ErrNotApplied)
	}
	ts, err := t.timestamp(ctx)
	if err != nil {
		return t.retry(err)
	}
	began := t.cluster.Now()
	if t.expired() {
		return t.retry(errExpired)
	}
	// The watch ends at a swap, so this comes before the check that would see that.
	if t.watchedTables() != nil {
		return t.retry(errWatched)
	}
	if err := t.recheck(); err != nil {
		return 0, err
	}
	reply := t.cluster.Send(ctx, fullPatience, ranges.Command{
		Key: t.anchor, OnePhase: &ranges.OnePhase{
			TS: ts, Age: t.age, Repeat: t.repeat, Writes: t.writes, Began: began, Allowance: t.allowance, Revision: t.altered.revision(t.anchor), Tenure: tenure,
		},
	})[0]
	switch {
	case reply.Err != nil:
		t.ambiguous = !errors.Is(reply.Err, ErrNotApplied)
		return t.retry(reply.Err)
	case reply.Status == ranges.OK:
		return ts, nil
	case reply.Status == ranges.Failed:
		return 0, t.recorded(reply.Failure)
	case reply.Status == ranges.Repeated:
		return t.earlierOutcome(ctx, reply.Result)
	case reply.Status == ranges.Heavy:
		t.needed = reply.RowBytes
		return t.retry(errHeavy)
	}
	return t.retry(errContended)
}

func (t *transaction) twoPhase(ctx context.Context) (base.Timestamp, error) {
	if t.oracleLost.Load() { // find it before taking locks that would be held meanwhile
		if _, err := t.timestamp(ctx); err != nil {
			return t.retry(err)
		}
	}
	a := &attempt{transaction: t, id: t.begin(), above: t.cluster.LastTimestamp()}
	if t.expired() {
		t.end(a.id)
		return t.retry(errExpired)
	}
	err := a.prepare(ctx)
	if err == nil && t.refused != nil && t.refused.Final {
		a.failure = t.refused.Err
	}
	switch {
	case a.failure != nil:
		a.abort()
		if err := t.mayRecord(ctx); err != nil {
			return t.retry(err)
		}
		if err := t.recheck(); err != nil { // the rows that it failed on may have been replaced
			return 0, err
		}
		return a.fail(ctx)
	case a.earlier != nil:
		a.abort()
		return t.earlierOutcome(ctx, *a.earlier)
	case err != nil:
		a.withdraw(ctx)
		return t.retry(err)
	case t.refused != nil:
		a.withdraw(ctx)
		return 0, t.refused.Err
	}
	t.leaveLine()
	checked := t.cluster.Catalog()
	watched := t.watchedTables()
	if err := t.recheck(); err != nil {
		a.abort()
		return 0, err
	}
	if t.overtime != nil && a.round >= slowRound {
		var cancel context.CancelFunc
		ctx, cancel = t.overtime()
		defer cancel()
	}
	return a.decide(ctx, meta.VerdictRequest{Txn: a.id, Commit: true, Floor: max(a.floor, a.above), Expires: t.expires, Catalog: checked, Ranges: a.marks, Watched: watched, Source: t.source})
}

// mayRecord returns why a failure must not be recorded now, if it would be. Its outcome is kept by the time that it is filed under, so the clock must be right.
func (t *transaction) mayRecord(ctx context.Context) error {
	if t.repeat == "" {
		return nil
	}
	_, err := t.timestamp(ctx)
	if err == nil && t.expired() {
		return errExpired
	}
	return err
}

// applyAt tells the participants that may not know of a commit, and then waits
// for those where it has to take its turn behind other sharers of a key.
func (t *transaction) applyAt(ctx context.Context, untold []base.Span, commit ranges.Commit) (base.Timestamp, error) {
	var waiting []base.Span
	err := Broadcast(ctx, t.cluster, untold, ranges.Command{Commit: &commit}, func(r ranges.Result) {
		if r.Waiting {
			waiting = append(waiting, r.Span)
		}
	})
	if err == nil {
		await := commit
		await.Await = true
		err = Broadcast(ctx, t.cluster, waiting, ranges.Command{Commit: &await}, nil)
	}
	if err != nil {
		t.ambiguous, t.obstacle = true, err
		return 0, t.giveUp()
	}
	return commit.TS, nil
}

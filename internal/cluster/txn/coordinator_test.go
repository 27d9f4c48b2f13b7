package txn

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

var (
	table = must.Get(schema.Compile(schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{
		{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64},
	}}))
	errLost = errors.New("no answer")
)

func key(id int) base.Key {
	return base.RowKey(1, must.Get(table.ParseKey(fmt.Appendf(nil, `{"id":%d}`, id))))
}

func put(id int, n int64) Op {
	return Op{Kind: Put, Table: table, Key: key(id), Row: must.Get(table.ParseRow(nil, fmt.Appendf(nil, `{"id":%d,"n":%d}`, id, n)))}
}

func add(id int, delta int64) Op {
	return Op{Kind: Add, Table: table, Key: key(id), Column: 1, Delta: schema.Number{Hi: delta >> 63, Lo: uint64(delta)}}
}

// The two accounts lie in different ranges, and the first keeps a transfer's outcome for repeats.
const anchor, away = 1, 9

var transfer = []Op{add(anchor, -30), add(away, 30)}

// cluster is two real ranges and a real meta group, which answer at once. Its clock stands still unless someone sleeps.
type cluster struct {
	*Coordinator
	t        *testing.T
	buffer   *store.Buffer
	ranges   [2]*ranges.Range
	now      base.Time
	deadline base.Time
	ts       base.Timestamp
	purged   base.TableID
	limit    time.Duration // of the last SendWithin
	silent   bool          // SendThen gets no answers
	meta     *meta.Machine
	// verdictBatch, if set, decides what becomes of a request.
	verdictBatch func(meta.VerdictRequest) (meta.VerdictReply, error)
	// network, if set, decides what becomes of a command.
	network func(c ranges.Command) Reply
}

func newCluster(t *testing.T) *cluster {
	c := emptyCluster(t, table, 1<<20)
	must.Get(c.commit("", put(anchor, 100), put(away, 100)))
	c.Tidy(0)
	return c
}

func emptyCluster(t *testing.T, table *schema.Table, segmentBytes int64) *cluster {
	c := &cluster{t: t, buffer: machinetest.NewStore(t).NewBuffer()}
	c.meta = must.Get(meta.Open(statemachine.Encode(nil, &meta.State{}), c.buffer))
	c.Coordinator = NewCoordinator(1, c)
	whole := base.TableSpan(1)
	for i, span := range []base.Span{{Start: whole.Start, End: key(away)}, {Start: key(away), End: whole.End}} {
		c.ranges[i] = must.Get(ranges.Open(ranges.EmptyState(base.Descriptor{Span: span}, table.Definition(), segmentBytes), c.buffer))
	}
	return c
}

func (c *cluster) Now() base.Time                { return c.now }
func (c *cluster) Random() uint64                { return 0 }
func (c *cluster) Locate(key base.Key) base.Span { return c.rangeOf(key).Descriptor().Span }

func (c *cluster) Deleted(id base.TableID) bool { return id == c.purged }
func (c *cluster) Purged(id base.TableID) bool  { return id == c.purged }

func (c *cluster) Post(commands ...ranges.Command) { c.Send(context.Background(), 0, commands...) }

func (c *cluster) SendThen(patience time.Duration, commands []ranges.Command, done func([]Reply)) {
	if !c.silent {
		done(c.Send(context.Background(), patience, commands...))
	}
}

func (c *cluster) LastTimestamp() base.Timestamp { return c.ts }

func (c *cluster) Tenure(base.Key) (ranges.Tenure, bool) { return ranges.Tenure{}, true }

func (c *cluster) AskTimestamp() PendingTimestamp {
	c.ts++
	ts := c.ts
	return func(context.Context) (base.Timestamp, error) { return ts, nil }
}

func (c *cluster) SendWithin(ctx context.Context, limit time.Duration, commands ...ranges.Command) []Reply {
	c.limit = limit
	return c.Send(ctx, limit, commands...)
}

func (c *cluster) tellMeta(command meta.Command) *meta.Result {
	return c.meta.Apply(1, statemachine.Encode(nil, &command)).Reply.(*meta.Result)
}

func (c *cluster) Catalog() meta.CatalogVersion { return c.meta.Catalog.Version }

func (c *cluster) Finish(commits []ranges.TxnID) {
	c.tellMeta(meta.Command{VerdictBatch: &meta.VerdictBatch{Finished: commits}})
}

func (c *cluster) AskVerdict(_ context.Context, request meta.VerdictRequest) (meta.VerdictReply, bool, error) {
	if c.verdictBatch == nil {
		return c.hear(request), false, nil
	}
	verdict, err := c.verdictBatch(request)
	return verdict, false, err
}

func (c *cluster) hear(request meta.VerdictRequest) meta.VerdictReply {
	c.ts, c.now = c.ts+1, max(c.now, c.meta.Logged())
	return c.tellMeta(meta.Command{VerdictBatch: c.meta.NewVerdictBatch(1, c.ts, []meta.VerdictRequest{request})}).VerdictReplies[0]
}

func (c *cluster) beforeNextVerdictRequest(f func()) {
	c.verdictBatch = func(request meta.VerdictRequest) (meta.VerdictReply, error) {
		c.verdictBatch = nil
		f()
		return c.hear(request), nil
	}
}

func (c *cluster) Arbitrate(_ context.Context, id ranges.TxnID, ts base.Timestamp) (base.Timestamp, error) {
	return c.tellMeta(meta.Command{Verdict: &meta.Verdict{Coordinator: id.Coordinator, Serial: id.Serial, TS: ts}}).TS, nil
}

func (c *cluster) Sleep(_ context.Context, d time.Duration) error {
	c.now = c.now.Add(d)
	if c.now > c.deadline {
		return context.DeadlineExceeded
	}
	return nil
}

func (c *cluster) Send(_ context.Context, _ time.Duration, commands ...ranges.Command) (replies []Reply) {
	for _, command := range commands {
		command.Now = c.now
		if c.network != nil {
			replies = append(replies, c.network(command))
		} else {
			replies = append(replies, c.apply(command))
		}
	}
	return replies
}

func (c *cluster) rangeOf(k base.Key) *ranges.Range {
	if k < key(away) {
		return c.ranges[0]
	}
	return c.ranges[1]
}

func (c *cluster) apply(command ranges.Command) Reply {
	r := c.rangeOf(command.Key)
	return c.answer(r, r.Apply(1, statemachine.Encode(nil, &command)))
}

// answer asks once about the blockers of a commit that has to wait, as its range's leader would.
func (c *cluster) answer(r *ranges.Range, out statemachine.Outcome) Reply {
	if out.Reply == nil {
		out.Watch(func() {})
		r.Apply(1, statemachine.Encode(nil, &ranges.Command{Key: r.Descriptor().Span.Start, Findings: new(c.meta.Inquire(r.Blockers()))}))
		out.Reply = out.Poll()
		if out.Reply == nil {
			return Reply{Err: errLost}
		}
	}
	return Reply{Result: *out.Reply.(*ranges.Result)}
}

// prepare leaves an attempt in one range, as a coordinator would that got no further.
func (c *cluster) prepare(p ranges.Prepare, op Op) ranges.Status {
	p.Writes, _ = fold([]Op{op}, base.LatestVersion)
	return c.Send(c.t.Context(), 0, ranges.Command{Key: op.Key, Prepare: &p})[0].Status
}

func (c *cluster) commit(repeat string, ops ...Op) (base.Timestamp, error) {
	c.deadline = c.now.Add(time.Second)
	return c.Commit(context.Background(), Request{Ops: ops, Repeat: repeat})
}

// settle does a keeper's round for the range of an account, taking every attempt for an orphan.
func (c *cluster) settle(account int) {
	for _, o := range c.rangeOf(key(account)).Orphans(math.MaxInt64, math.MaxInt64) {
		_ = c.Settle(context.Background(), o, c) // the tests look at what it left
	}
	c.Tidy(0)
}

func (c *cluster) wantBalances(want string) {
	c.t.Helper()
	var got []byte
	for _, id := range []int{anchor, away} {
		got = table.AppendLine(got, base.CSV, ranges.Current(c.buffer.Get, key(id)).Row)
	}
	must.Equal(c.t, "balances", strings.Fields(string(got)), strings.Fields(want))
}

func (c *cluster) wantNothingInFlight() {
	c.t.Helper()
	c.settle(anchor)
	for _, r := range c.ranges {
		must.Equal(c.t, "something is in flight", r.Report().InFlight, false)
	}
}

// withAParticipantInDoubt returns a cluster whose transfer has committed, which the away range never hears.
func withAParticipantInDoubt(t *testing.T) *cluster {
	c := newCluster(t)
	c.network = func(command ranges.Command) Reply {
		if command.Commit != nil && command.Key == key(away) {
			return Reply{Err: errLost}
		}
		return c.apply(command)
	}
	_, err := c.commit("", transfer...)
	must.Equal(t, "code", base.CodeOf(err), base.OutcomeUnknown)
	return c
}

func TestAVerdictOutlivesAStalledParticipant(t *testing.T) {
	c := withAParticipantInDoubt(t)
	for range 3 {
		c.now = c.now.Add(time.Hour)
		c.tellMeta(meta.Command{Now: c.now})
		c.settle(anchor)
	}
	c.wantBalances("1,70 9,100")

	c.network = nil
	c.settle(away)
	c.wantBalances("1,70 9,130")
	c.wantNothingInFlight()
}

func TestAVerdictIsKeptUntilItsPreviewsAreLogged(t *testing.T) {
	c := newCluster(t)
	c.network = func(command ranges.Command) Reply {
		switch {
		case command.MayPreview():
			out, _ := c.rangeOf(command.Key).Preview(statemachine.Encode(nil, &command))
			return Reply{Result: *out.Reply.(*ranges.Result)}
		case command.Commit != nil:
			return Reply{Err: errLost}
		}
		return c.apply(command)
	}
	must.Get(c.commit("", transfer...))
	c.Tidy(0)
	c.wantBalances("1,100 9,100")

	c.network = nil
	c.settle(anchor)
	c.settle(away)
	c.wantBalances("1,70 9,130")
	c.wantNothingInFlight()
}

func TestAnAttemptIsRunningUntilItsFirstRoundOfCommitsHasEnded(t *testing.T) {
	c := newCluster(t)
	var running []bool
	c.network = func(command ranges.Command) Reply {
		if command.Commit != nil && !command.MayPreview() {
			running = append(running, c.Running(command.Commit.Txn))
			if len(running) == 1 {
				return Reply{Err: errLost}
			}
		}
		return c.apply(command)
	}
	must.Get(c.commit("", transfer...))
	must.Equal(t, "running at each commit", running, []bool{true, true, false})
}

func TestAnAttemptEndsThoughItsCommitsAreNeverAnswered(t *testing.T) {
	c := newCluster(t)
	c.silent = true
	must.Get(c.commit("", transfer...))
	id := c.meta.Unfinished()[0].Txn
	must.Equal(t, "running at first", c.Running(id), true)
	c.now = c.now.Add(longestTurn)
	must.Equal(t, "running later", c.Running(id), false)
}

func TestACommitWaitsLongerForItsTurnOnlyIfEveryRoundWasSlow(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ eachPrepare, decide, want time.Duration }{
		{1 * ms, 1 * ms, 204 * ms},
		{150 * ms, 400 * ms, 1400 * ms},
		{1 * ms, 900 * ms, 208 * ms},
		{450 * ms, 1 * ms, 204 * ms},
		{450 * ms, 900 * ms, longestTurn},
	} {
		c := newCluster(t)
		c.network = func(command ranges.Command) Reply {
			if command.Prepare != nil {
				c.now = c.now.Add(test.eachPrepare)
			}
			return c.apply(command)
		}
		c.beforeNextVerdictRequest(func() { c.now = c.now.Add(test.decide) })
		must.Get(c.commit("", transfer...))
		must.Equal(t, fmt.Sprint("the wait after ", test), c.limit, test.want)
	}
}

func TestAnAttemptThatOneRangeHasSettledCannotCommit(t *testing.T) {
	c := newCluster(t)
	c.beforeNextVerdictRequest(func() { c.settle(away) })
	must.Get(c.commit("", transfer...))
	c.wantBalances("1,70 9,130")
	c.wantNothingInFlight()
}

func TestAVetoFromTheFutureDoesNotStopACoordinator(t *testing.T) {
	c := newCluster(t)
	c.apply(ranges.Command{Key: key(anchor), Decide: &ranges.Decide{Txn: ranges.TxnID{Began: c.now.Add(time.Hour)}}})
	must.Get(c.commit("", transfer...))
	c.wantBalances("1,70 9,130")
}

// loseVerdict has the next request heard, and its attempt settled by the ranges, while its answer is lost. Then it calls after.
func (c *cluster) loseVerdict(after func()) {
	c.verdictBatch = func(request meta.VerdictRequest) (meta.VerdictReply, error) {
		c.verdictBatch = nil
		c.hear(request)
		c.settle(anchor)
		c.settle(away)
		after()
		return meta.VerdictReply{}, errLost
	}
}

// The first send of the request could still be on its way.
func TestAVerdictThatWasAskedForTwiceIsLeftToTheSweep(t *testing.T) {
	c := newCluster(t)
	c.loseVerdict(func() {})
	must.Equal(t, "timestamp", must.Get(c.commit("", transfer...)), 2)
	c.wantBalances("1,70 9,130")
	c.wantNothingInFlight()
	must.Equal(t, "the verdicts that are kept", len(c.meta.Unfinished()), 1)
}

func TestOnlyAVerdictRequestThatMayHaveArrivedKeepsItsLocks(t *testing.T) {
	for first, want := range map[error]base.Code{ErrNotApplied: base.Unavailable, errLost: base.OutcomeUnknown} {
		c := newCluster(t)
		c.verdictBatch = func(meta.VerdictRequest) (_ meta.VerdictReply, err error) {
			err, first = first, ErrNotApplied
			return meta.VerdictReply{}, err
		}
		_, err := c.commit("", transfer...)
		must.Equal(t, "the code, and whether rows are locked", []any{base.CodeOf(err), c.ranges[1].Report().InFlight}, []any{want, want == base.OutcomeUnknown})
	}
}

func TestAForgottenVerdictIsNotTakenForAnAbort(t *testing.T) {
	c := newCluster(t)
	c.now = 1
	c.loseVerdict(func() { // its coordinator is frozen for two hours
		c.tellMeta(meta.Command{Now: c.now.Add(time.Hour)})
		c.tellMeta(meta.Command{Now: c.now.Add(2 * time.Hour), ForgetVerdicts: c.now + 1})
	})
	_, err := c.commit("", transfer...)
	must.Equal(t, "code", base.CodeOf(err), base.OutcomeUnknown)
	c.wantBalances("1,70 9,130")
}

func TestARepeatGetsTheFirstTimestamp(t *testing.T) {
	c := newCluster(t)
	c.loseVerdict(func() {})
	guarded := []Op{add(anchor, -30), add(away, 30)}
	guarded[1].IfVersion = new(c.ts)
	must.Equal(t, "the first answer", must.Get(c.commit("r", guarded...)), 2)
	must.Equal(t, "the answer once the condition no longer holds", must.Get(c.commit("r", guarded...)), 2)
	c.wantBalances("1,70 9,130")
	c.wantNothingInFlight()
}

func TestAFailedRepeatStaysFailed(t *testing.T) {
	c := newCluster(t)
	ops := []Op{add(anchor, 1), add(away, math.MaxInt64)}
	_, first := c.commit("r", ops...)
	must.Get(c.commit("", put(away, 0)))
	_, again := c.commit("r", ops...)
	must.Equal(t, "codes", []base.Code{base.CodeOf(first), base.CodeOf(again)}, []base.Code{base.Overflow, base.Overflow})
	c.wantBalances("1,100 9,0")
}

func TestAnOldTimestampIsNotUsed(t *testing.T) {
	c := newCluster(t)
	c.ts = 5
	must.Get(c.commit("", transfer...))
	c.ts = 2 // as if from a deposed oracle
	must.Equal(t, "timestamp", must.Get(c.commit("", transfer...)), 7)
	c.wantBalances("1,40 9,160")
}

func TestATimestampIsIssuedAfterThePrepares(t *testing.T) {
	c := newCluster(t)
	c.network = func(command ranges.Command) Reply {
		c.network = nil
		must.Equal(t, "the write that overtakes", must.Get(c.commit("", put(away, 0))), 2)
		return c.apply(command)
	}
	must.Equal(t, "timestamp", must.Get(c.commit("", transfer...)), 3)
	c.wantBalances("1,70 9,30")
}

func TestOperationsOnOneRowApplyInOrder(t *testing.T) {
	c := newCluster(t)
	must.Get(c.commit("", add(away, 1), put(anchor, 5), put(away, 7), add(anchor, 2)))
	c.wantBalances("1,7 9,7")

	_, err := c.commit("", add(anchor, math.MaxInt64), put(anchor, 0))
	must.Equal(t, "an overflow that is then overwritten", base.CodeOf(err), base.Overflow)
	_, err = c.commit("", Op{Kind: Delete, Table: table, Key: key(anchor)}, add(anchor, 1))
	must.Equal(t, "an add after a delete", base.CodeOf(err), base.ConditionFailed)
	c.wantBalances("1,7 9,7")
}

func TestAPinFailsIfARangeIsDown(t *testing.T) {
	c := newCluster(t)
	tables := []base.TableID{1}
	must.Do(Arm(t.Context(), c, base.LatestVersion, 100, tables))
	c.network = func(command ranges.Command) Reply {
		if command.Key == key(away) {
			return Reply{Err: ErrNotApplied}
		}
		return c.apply(command)
	}
	_, err := Seal(t.Context(), c, 100, tables)
	must.Equal(t, "the seal failed for want of a leader", errors.Is(err, ErrNotApplied), true)

	c.network = nil
	must.Equal(t, "sections", len(must.Get(Seal(t.Context(), c, 100, tables))[0]), 2)
}

// closeAnchor reports whether the range of the first account can be removed.
func (c *cluster) closeAnchor() (finished bool) {
	must.Do(Close(c.t.Context(), c, []base.Span{c.Locate(key(anchor))}, func(base.Span) { finished = true }))
	return finished
}

func TestAClosedRangeCommitsNothing(t *testing.T) {
	c := newCluster(t)
	must.Equal(t, "finished", c.closeAnchor(), true)
	_, prepared := c.commit("", transfer...)
	_, onePhase := c.commit("", add(anchor, 1))
	must.Equal(t, "codes", []base.Code{base.CodeOf(prepared), base.CodeOf(onePhase)}, []base.Code{base.TableNotFound, base.TableNotFound})
	c.wantBalances("1,100 9,100")
	c.wantNothingInFlight()
}

func TestAPurgedTableLeavesNothingInFlightInOthers(t *testing.T) {
	c := newCluster(t)
	c.purged = 2
	gone := base.RowKey(c.purged, []byte("k"))
	c.network = func(command ranges.Command) Reply {
		if command.Key == gone {
			return Reply{Err: ErrNotApplied}
		}
		return c.apply(command)
	}
	prepare := func(id ranges.TxnID, anchorKey base.Key, op Op) {
		writes, _ := fold([]Op{op}, base.LatestVersion)
		c.apply(ranges.Command{Key: op.Key, Prepare: &ranges.Prepare{Txn: id, Anchor: anchorKey, Writes: writes}})
	}
	decidedThere, decidedHere := ranges.TxnID{Serial: 98}, ranges.TxnID{Serial: 99}
	prepare(decidedThere, gone, add(away, 1))
	prepare(decidedHere, key(anchor), add(anchor, 1))
	c.apply(ranges.Command{Key: key(anchor), Decide: &ranges.Decide{Txn: decidedHere, TS: 50, Participants: []ranges.Bounds{{First: gone, Last: gone}}}})

	c.settle(away)
	c.wantNothingInFlight()
	c.wantBalances("1,101 9,100")
}

func TestVerdictsAreForgottenAWhileAfterTheyAreFinished(t *testing.T) {
	c := newCluster(t)
	var kept []int
	for range 4 {
		must.Get(c.commit("", transfer...))
		c.now = c.now.Add(400 * time.Millisecond)
		c.Tidy(time.Second)
		kept = append(kept, len(c.meta.Unfinished()))
	}
	must.Equal(t, "the verdicts that are kept", kept, []int{1, 2, 2, 2})
}

func TestADeletedTableIsNotRecordedAsTheOutcome(t *testing.T) {
	c := newCluster(t)
	c.network = func(command ranges.Command) Reply {
		if command.Prepare != nil && command.Key == key(away) {
			return Reply{Result: ranges.Result{Status: ranges.Failed, Failure: base.Errorf(base.TableNotFound, "deleted")}}
		}
		return c.apply(command)
	}
	_, err := c.commit("r", transfer...)
	must.Equal(t, "code", base.CodeOf(err), base.TableNotFound)
	c.network = nil // as if it had been created again
	must.Get(c.commit("r", transfer...))
	c.wantBalances("1,70 9,130")
}

// The first send may have written to a table that has replaced one of the repeat's.
func TestARepeatLeavesAnotherDuplicatesVerdictAlone(t *testing.T) {
	c := newCluster(t)
	must.Get(c.commit("r", transfer...))
	c.Coordinator = NewCoordinator(2, c)
	must.Get(c.commit("r", transfer...))
	c.Tidy(0)
	must.Equal(t, "the verdicts that are kept", len(c.meta.Unfinished()), 1)
	c.wantNothingInFlight()
}

func TestAFailureThatOnlyItsAnchorHasIsRecordedEverywhereBeforeItIsAnswered(t *testing.T) {
	c := newCluster(t)
	emptyTable := func(id base.TableID) *ranges.Range {
		state := ranges.EmptyState(base.Descriptor{Span: base.TableSpan(id)}, table.Definition(), 1<<20)
		return must.Get(ranges.Open(state, machinetest.NewStore(t).NewBuffer()))
	}
	c.ranges = [2]*ranges.Range{emptyTable(1), emptyTable(2)}
	ops := []Op{add(anchor, 1), put(away, 1)}
	ops[1].Key = base.RowKey(2, key(away).PrimaryKey())

	c.network = func(command ranges.Command) Reply {
		if command.Decide != nil && command.Key == ops[1].Key {
			return Reply{Err: ErrNotApplied}
		}
		return c.apply(command)
	}
	_, err := c.commit("r", ops...)
	must.Equal(t, "the answer while a table cannot record it", base.CodeOf(err), base.Unavailable)

	c.network = nil
	for _, when := range []string{"once the condition holds", "once the anchor has been replaced"} {
		must.Get(c.commit("", put(anchor, 0)))
		_, err = c.commit("r", ops...)
		must.Equal(t, "the answer "+when, base.CodeOf(err), base.ConditionFailed)
		c.ranges[0] = emptyTable(1)
	}
}

func TestATransactionEndsAtOnceWhenItsTableIsPurged(t *testing.T) {
	for name, test := range map[string]struct {
		purgedAt func(ranges.Command) bool
		want     base.Code
	}{
		"before it prepares":   {purgedAt: func(c ranges.Command) bool { return c.Prepare != nil }, want: base.TableNotFound},
		"before it is applied": {purgedAt: func(c ranges.Command) bool { return c.Commit != nil }, want: base.OutcomeUnknown},
	} {
		for _, repeat := range []string{"", "r"} {
			t.Run(name, func(t *testing.T) {
				c, purged := newCluster(t), false
				c.network = func(command ranges.Command) Reply {
					purged = purged || test.purgedAt(command)
					if purged {
						return Reply{Err: &PurgedError{Table: 1}}
					}
					return c.apply(command)
				}
				began := c.now
				_, err := c.commit(repeat, transfer...)
				must.Equal(t, "code", base.CodeOf(err), test.want)
				must.Equal(t, "it paused more than once", c.now.Sub(began) > retryPause, false)
			})
		}
	}
}

package ranges

import (
	"math"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestSharersApplyInTimestampOrder(t *testing.T) {
	r := newRig(t)
	r.expect(OK, prepare(1, put(1, 1)))
	r.expect(OK, prepare(2, put(1, 2)))
	must.Equal(t, "waiting for the undecided one", r.expect(OK, commit(1, 20)).Waiting, true)
	r.expect(OK, prepare(3, put(1, 3))) // its timestamp must be higher, so it holds up neither
	r.wantRow(1, "")

	r = openRig(t, r.db, r.AppendState(nil))
	r.expect(OK, commit(2, 10))
	r.wantRow(1, "1,1@20")
}

func TestASharerWaitsOnlyForThoseThatMayComeFirst(t *testing.T) {
	above := func(ts base.Timestamp, c Command) Command {
		c.Prepare.Above = ts
		return c
	}
	r := newRig(t)
	r.expect(OK, prepare(1, put(1, 1)))
	r.expect(OK, above(19, prepare(2, put(1, 2))))
	r.expect(OK, above(20, prepare(3, put(1, 3))))
	must.Equal(t, "waiting for one that could be at 20", r.expect(OK, commit(1, 20)).Waiting, true)
	must.Equal(t, "the floor covers a commit that waits", r.expect(OK, prepare(4, put(1, 4))).TS, 20)

	r = openRig(t, r.db, r.AppendState(nil))
	r.expect(OK, Command{Abort: new(attempt(2))})
	r.wantRow(1, "1,1@20")
}

func TestAddsShareOnlyWhileEveryOrderFits(t *testing.T) {
	r := newRig(t)
	r.write(10, put(1, math.MaxInt64-10))
	r.expect(OK, prepare(5, add(1, 6)))
	r.expect(OK, prepare(6, add(1, -100)))
	r.expect(OK, prepare(7, add(1, 4)))
	r.expect(Die, prepare(8, add(1, 1)))

	r.expect(OK, Command{Abort: new(attempt(6))})
	r.expect(OK, commit(5, 20))
	r.expect(OK, commit(7, 21))
	must.Equal(t, "code", r.expect(Failed, prepare(8, add(1, 1))).Failure.Code, base.Overflow)
	r.wantRow(1, "1,9223372036854775807@21")
}

func TestPutsAndAddsShareAKey(t *testing.T) {
	r := newRig(t)
	r.write(10, put(1, 100))
	r.expect(OK, prepare(1, add(1, 1)))
	r.expect(OK, prepare(2, put(1, 50)))
	r.expect(OK, prepare(3, add(1, 2)))
	r.expect(Die, prepare(4, put(1, math.MaxInt64-2)))

	r.expect(OK, commit(1, 40))
	r.expect(OK, commit(2, 30))
	r.expect(OK, commit(3, 20))
	r.wantRow(1, "1,51@40")
}

func TestAnAddDoesNotShareWithAWriteThatDecidesWhetherItsRowExists(t *testing.T) {
	r := newRig(t)
	r.write(10, put(2, 0), put(3, 0))
	r.expect(OK, prepare(1, put(1, 0), del(2), add(3, 1)))
	r.expect(Die, prepare(2, add(1, 1)))
	r.expect(Die, prepare(3, add(2, 1)))
	r.expect(Die, prepare(4, del(3)))
}

func TestTheOlderWaitsAndIsNotOvertaken(t *testing.T) {
	r := newRig(t)
	r.write(10, put(1, 0))
	r.expect(OK, prepare(2, add(1, 1)))
	r.expect(Die, prepare(3, ifVersion(10, del(1))))
	r.expect(Wait, prepare(1, del(1)))
	r.expect(Die, prepare(4, add(1, 1)))
	r.expect(OK, commit(2, 20))
	r.expect(OK, prepare(1, del(1)))
}

func TestAKeyThatHasDrainedStaysFreeWhileItsClaimantWaitsForOthers(t *testing.T) {
	for name, w := range map[string]func(id int) Write{
		"delete":    del,
		"large put": func(id int) Write { return put(id, math.MaxInt64) },
		"large add": func(id int) Write { return add(id, math.MaxInt64) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.write(10, put(1, 0), put(2, 0))
			r.expect(OK, prepare(2, add(1, 1)))
			r.expect(Wait, prepare(1, w(1), w(2)))
			r.expect(OK, prepare(3, add(2, 1)))
			r.expect(OK, Command{Abort: new(attempt(2))})
			r.expect(Wait, prepare(1, w(1), w(2)))
			r.expect(Die, prepare(4, add(1, 1)))
			r.expect(OK, Command{Abort: new(attempt(3))})
			r.expect(OK, prepare(1, w(1), w(2)))
		})
	}
}

func TestAWriteCannotSlipUnderADelete(t *testing.T) {
	r := newRig(t)
	r.write(20, del(1))
	r.expect(Stale, onePhase(19, ifVersion(0, put(1, 1))))
	r.wantRow(1, "")
}

func TestAnAnchorKeepsItsWordThatAnAttemptIsAborted(t *testing.T) {
	left := newRig(t)
	left.expect(Aborted, Command{Key: key(5), Decide: &Decide{Txn: attempt(1)}})
	anchor := left.splitAt(5)
	veto := anchor.expect(Stale, prepare(1, put(5, 1))).Veto
	anchor.expect(Aborted, Command{Key: key(5), Decide: &Decide{Txn: attempt(1), TS: 10}})
	anchor.wantRow(5, "")

	next := prepare(2, put(5, 1))
	next.Prepare.Txn.Began = veto
	anchor.expect(OK, next)
}

func TestAnOrphanIsHeldUntilItsOutcomeIsKnownAndThenForgotten(t *testing.T) {
	r := newRig(t)
	r.expect(OK, prepare(1, put(1, 1)))
	r.expect(OK, prepare(2, put(1, 2)))
	prepared := r.Orphans(1, 1)
	r.expect(OK, Command{Key: key(1), Decide: &Decide{Txn: attempt(1), TS: 10}})
	decided := r.Orphans(0, 1)[0]
	held := func() []bool { return []bool{r.Holds(prepared[0]), r.Holds(prepared[1]), r.Holds(decided)} }
	must.Equal(t, "held while a commit waits for its turn", held(), []bool{false, true, true})

	r.expect(OK, Command{Abort: new(attempt(2))})
	r.expect(OK, Command{Forget: []TxnID{attempt(1)}})
	must.Equal(t, "held in the end", held(), []bool{false, false, false})
}

func TestASplitDividesAPrepare(t *testing.T) {
	left := newRig(t)
	left.expect(OK, prepare(1, put(1, 1), put(5, 1)))
	right := left.splitAt(3)
	left.expect(Moved, onePhase(9, put(2, 2), put(6, 2)))
	right.expect(Wait, onePhase(9, put(5, 2)))

	left.expect(OK, Command{Key: key(1), Decide: &Decide{Txn: attempt(1), TS: 10}})
	left.wantRow(1, "1,1@10")
	right.wantRow(5, "")
	right.expect(OK, commit(1, 10))
	right.wantRow(5, "5,1@10")
}

func TestAnOutcomeIsKeptForTenMinutesAndThenDropped(t *testing.T) {
	repeatable := func(ts base.Timestamp) Command {
		c := onePhase(ts, ifVersion(0, put(5, 1)))
		c.OnePhase.Repeat = "r"
		return c
	}
	left := newRig(t)
	left.now = base.Time(epochLength) - 1
	left.expect(OK, repeatable(10))

	r := left.splitAt(5)
	r.now = left.now.Add(10 * time.Minute)
	must.Equal(t, "the first timestamp", r.expect(Repeated, repeatable(20)).TS, 10)
	r.now = r.now.Add(epochLength)
	r.expect(OK, Command{})
	must.Equal(t, "outcomes left", r.stored(statemachine.RepeatSpace), 0)
}

// withReceipt is a prepare for a copy of one transaction, whose anchor is in another table.
func withReceipt(n uint64, writes ...Write) Command {
	c := prepare(n, writes...)
	c.Prepare.Anchor, c.Prepare.Receipt = base.RowKey(base.TableID(10+n), []byte("k")), "r"
	return c
}

func TestAReceiptIsHeldByOneAttemptAndThenKeepsItsOutcome(t *testing.T) {
	failure := Command{Key: key(1), Decide: &Decide{Txn: attempt(9), Repeat: "r", Failure: base.Errorf(base.Overflow, "why")}}
	r := newRig(t)
	r.expect(OK, withReceipt(1, put(1, 1)))
	r.expect(OK, Command{Abort: new(attempt(1))})
	r.expect(OK, withReceipt(3, put(1, 1), put(5, 1)))

	right := r.splitAt(5)
	right.expect(OK, commit(3, 10))
	must.Equal(t, "outcomes in the half that lacks the first key", right.stored(statemachine.RepeatSpace), 0)

	r = openRig(t, r.db, r.AppendState(nil))
	r.expect(Wait, withReceipt(2, put(1, 1)))
	r.expect(Die, withReceipt(4, put(1, 1)))
	r.expect(Wait, failure)

	r.expect(OK, commit(3, 10))
	must.Equal(t, "the answer to a prepare", r.expect(Repeated, withReceipt(4, put(1, 1))).TS, 10)
	must.Equal(t, "the answer to a failure", r.expect(Repeated, failure).TS, 10)
}

func TestAClaimLapsesThoughTheRangesClockIsAhead(t *testing.T) {
	for _, wary := range []bool{true, false} { // an old log's prepares are not, and must replay as they ran
		r := newRig(t)
		try := func(want Status, n uint64, w Write) {
			t.Helper()
			c := prepare(n, w)
			c.Prepare.Wary = wary
			r.expect(want, c)
		}
		r.now = base.Time(2 * time.Hour)
		r.write(10, put(1, 0))
		r.now = base.Time(time.Hour)
		try(OK, 2, add(1, 1))
		try(Wait, 1, ifVersion(10, put(1, 5))) // and its coordinator dies
		r.expect(OK, Command{Abort: new(attempt(2))})
		r.buffer.Commit()
		r = openRig(t, r.db, r.AppendState(nil))
		r.now = base.Time(time.Hour + claimTime/2)
		try(Die, 3, add(1, 1))
		r.now = r.now.Add(clearEvery)
		try(map[bool]Status{true: OK, false: Die}[wary], 3, add(1, 1))
	}
}

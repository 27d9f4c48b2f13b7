package ranges

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func undated(ts base.Timestamp, repeat string) Command {
	c := onePhase(ts, put(5, int64(ts)))
	c.OnePhase.Repeat, c.OnePhase.Undated = repeat, true
	return c
}

func TestAnUndatedOutcomeIsKeptForADayAndThenDropped(t *testing.T) {
	r := newRig(t)
	r.expect(OK, undated(1, "early"))
	r.now = r.now.Add(24*time.Hour - 1)
	r.expect(OK, undated(2, "late"))
	r.expect(Repeated, undated(3, "early"))

	r.buffer.Commit()
	right := r.splitAt(3)
	right.now = r.now.Add(24 * time.Hour)
	right.expect(Repeated, undated(3, "late"))
	right.now++
	right.expect(OK, Command{})
	must.Equal(t, "outcomes", right.stored(statemachine.RepeatSpace), 0)
}

func TestABusyRangeKeepsItsLatestUndatedOutcomes(t *testing.T) {
	r := newRig(t)
	for i, repeat := range []string{"a", "b", "c"} {
		r.expect(OK, undated(base.Timestamp(i+1), repeat))
		r.expect(Repeated, undated(9, "a"))
		r.state.LastingCount = lastingCount
		r.now = r.now.Add(epochLength)
	}
	r.now = r.now.Add(time.Hour)
	r.expect(Repeated, undated(9, "b"))
	must.Equal(t, "outcomes", r.stored(statemachine.RepeatSpace), 2)
}

func TestAnAttemptThatWasHeldUpDoesNotCommit(t *testing.T) {
	r := newRig(t)
	r.now = base.Time(time.Hour)
	held, prepared := onePhase(5, put(1, 1)), prepare(1, put(2, 2))
	held.OnePhase.Began, prepared.Prepare.Txn.Began = r.now, r.now
	r.expect(OK, prepared)

	r.now = r.now.Add(longestFlight + 1)
	r.expect(Stale, held)
	r.expect(Aborted, Command{Key: key(2), Decide: &Decide{Txn: prepared.Prepare.Txn, TS: 6, Timed: true}})
	r.wantRow(1, "")
	r.wantRow(2, "")

	held.OnePhase.Began = r.now
	r.expect(OK, held)
}

// Only a log of format 3 has such commands.
func TestOutcomesOutlastALeapOfTheClock(t *testing.T) {
	r := newRig(t)
	dated := undated(1, "dated")
	dated.OnePhase.Undated = false
	r.expect(OK, dated)
	r.expect(OK, undated(2, "undated"))

	r.now = r.now.Add(72 * time.Hour)
	leapt := r.now
	r.expect(OK, Command{KeepUntil: leapt.Add(epochLength)})
	r.buffer.Commit()
	right := r.splitAt(3)
	right.now = leapt.Add(epochLength - 1)
	right.expect(Repeated, dated)
	right.expect(Repeated, undated(3, "undated"))
	right.now++
	right.expect(OK, Command{})
	must.Equal(t, "outcomes", right.stored(statemachine.RepeatSpace), 0)
}

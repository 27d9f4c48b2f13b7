package txn

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	modelHorizon, muchLater = base.Time(2), base.Time(time.Hour)

	aRangeUnasked   = "the sweep leaves a range out"
	aRefusalIgnored = "the sweep goes on after a refusal"
	aLatePrepare    = "a range that was swept still takes an old prepare"
)

// The old attempt adds 1 to the account in both ranges. The young one only holds it in the first, where a commit then has to wait.
var oldAttempt, youngAttempt = ranges.TxnID{Serial: 1, Began: modelHorizon - 1}, ranges.TxnID{Serial: 2, Began: muchLater}

// sweeping is the real machines of two ranges and of the meta group. Any message may come late, and any but a prepare several times.
type sweeping struct {
	*bank // its two leaders are of different ranges here
	story
}

// story is what has happened outside the machines.
type story struct {
	asked, prepared, swept [2]bool

	committed       base.Timestamp // so a commit may arrive anywhere
	refused         bool           // a request got no timestamp, so an abort may
	requests, turns int            // for a commit; and of the meta group, at which it moves commits to its store
	young           int            // how many of its prepare and its abort have come
	contradicted    bool
}

func (s *sweeping) tellMeta(c meta.Command) { s.meta.Apply(1, statemachine.Encode(nil, &c)) }

func (s *sweeping) moves() (all []func()) {
	when := func(possible bool, move func()) {
		if possible {
			all = append(all, move)
		}
	}
	for i, l := range s.leaders {
		when(!s.asked[i], func() {
			s.asked[i], s.prepared[i] = true, l.log(ranges.Command{Now: oldAttempt.Began, Prepare: depositOf(oldAttempt, 1)}) == ranges.OK
		})
		when(s.committed != 0, func() { l.log(ranges.Command{Commit: &ranges.Commit{Txn: oldAttempt, TS: s.committed}}) })
		when(s.refused, func() { l.log(ranges.Command{Abort: &oldAttempt}) })
		for _, now := range []base.Time{modelHorizon, muchLater} {
			when(true, func() {
				agreed := l.log(ranges.Command{Now: now, Sweep: modelHorizon}) == ranges.OK
				s.swept[i] = s.swept[i] || agreed || s.flaw == aRefusalIgnored && now == muchLater || s.flaw == aLatePrepare && !s.prepared[i]
			})
		}
	}
	when(s.young == 0, func() { s.young++; s.leaders[0].log(ranges.Command{Prepare: depositOf(youngAttempt, 2)}) })
	when(s.young == 1, func() { s.young++; s.leaders[0].log(ranges.Command{Abort: &youngAttempt}) })
	when(s.prepared[0] && s.prepared[1] && s.requests < 2, func() { s.requests++; s.judge(true) })
	when(s.prepared[0] || s.prepared[1], func() { s.judge(false) })
	when(s.turns < 2, func() { s.turns++; s.tellMeta(meta.Command{Now: muchLater * base.Time(s.turns)}) })
	when(s.swept[0] && (s.swept[1] || s.flaw == aRangeUnasked), func() { s.tellMeta(meta.Command{ForgetVerdicts: modelHorizon}) })
	return all
}

func (s *sweeping) judge(commit bool) base.Timestamp {
	s.issued = base.Timestamp(s.requests) // so that requests for an abort make no new states
	ts := s.askVerdict(oldAttempt, commit)
	if ts == 0 {
		s.refused = true
	} else if ts != s.committed {
		s.contradicted, s.committed = s.refused || s.committed != 0, ts
	}
	return ts
}

func (s *sweeping) state() []byte {
	return s.leaders[1].AppendState(s.leaders[0].AppendState(s.meta.AppendState(fmt.Append(nil, s.story, s.leaders[0].values, s.leaders[1].values))))
}

// isWrong has both ranges settle the attempt as they would an orphan. Each must then show the deposit, just if it was committed.
func (s *sweeping) isWrong() bool {
	outcome := ranges.Command{Abort: &oldAttempt}
	if ts := s.judge(false); ts != 0 {
		outcome = ranges.Command{Commit: &ranges.Commit{Txn: oldAttempt, TS: ts}}
	}
	for _, l := range s.leaders {
		l.log(outcome)
		l.log(ranges.Command{Abort: &youngAttempt})
		v, _ := l.Latest(l.Get, account)
		if got, _ := table.Number(v.Row, 1); got.Lo != uint64(min(s.committed, 1)) {
			return true
		}
	}
	return s.contradicted
}

func TestNoOrderOfASweepTearsATransaction(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
	for _, flaw := range []string{"", aRangeUnasked, aRefusalIgnored, aLatePrepare} {
		states, wrong := search(func() model { return &sweeping{bank: newBank(0, flaw)} })
		must.Equal(t, fmt.Sprintf("whether a transaction is torn with the flaw %q", flaw), wrong, flaw != "")
		t.Log(states, "states", flaw)
	}
}

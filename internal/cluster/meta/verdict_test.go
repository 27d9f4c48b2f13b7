package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheFirstVerdictStandsHoweverMuchTimePasses(t *testing.T) {
	r := newRig(t)
	verdicts := []Verdict{{1, 1, 0, 5}, {1, 2, 7, 5}, {2, 1, 8, 0}}
	for _, v := range verdicts {
		must.Equal(t, "the first answer", r.expect("", Command{Verdict: &v}).TS, v.TS)
	}
	r.restart()
	r.now = r.now.Add(1000 * 24 * time.Hour)
	for _, v := range verdicts {
		for _, ts := range []base.Timestamp{0, 9} {
			must.Equal(t, "a later answer", r.expect("", Command{Verdict: &Verdict{v.Coordinator, v.Serial, ts, v.Began}}).TS, v.TS)
		}
	}
}

func TestVerdictsTakeBoundedRoom(t *testing.T) {
	r := newRig(t)
	old, young, ofFormat3 := Verdict{1, 1, 7, 10}, Verdict{1, 2, 8, 20}, Verdict{1, 3, 9, 0}
	for _, v := range []Verdict{young, old, ofFormat3} {
		r.expect("", Command{Verdict: &v})
	}
	must.Equal(t, "the oldest", r.Verdicts.Oldest, old.Began)
	r.expect("", Command{ForgetVerdicts: young.Began})
	r.expect("", Command{ForgetVerdicts: 1})
	r.restart()
	for _, ts := range []base.Timestamp{0, old.TS} {
		r.expect(base.NotFound, Command{Verdict: &Verdict{1, 1, ts, old.Began}})
	}
	must.Equal(t, "the later one", r.expect("", Command{Verdict: &Verdict{1, 2, 0, young.Began}}).TS, young.TS)
	must.Equal(t, "one of an earlier release", r.expect("", Command{Verdict: &Verdict{1, 3, 0, 5}}).TS, ofFormat3.TS)
	must.Equal(t, "the records, and the oldest", []any{r.records(verdictSpace), r.Verdicts.Oldest}, []any{2, young.Began})
}

package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheFirstVerdictStandsForGood(t *testing.T) {
	r := newRig(t)
	verdicts := []Verdict{{1, 1, 0}, {1, 2, 7}, {2, 1, 8}}
	for _, v := range verdicts {
		must.Equal(t, "the first answer", r.expect("", Command{Verdict: &v}).TS, v.TS)
	}
	r.restart()
	r.now = r.now.Add(1000 * 24 * time.Hour)
	for _, v := range verdicts {
		for _, ts := range []base.Timestamp{0, 9} {
			must.Equal(t, "a later answer", r.expect("", Command{Verdict: &Verdict{v.Coordinator, v.Serial, ts}}).TS, v.TS)
		}
	}
}

package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// Its transaction's ranges logged the outcome long ago, so nothing will ask for it again.
func TestVerdictsTakeBoundedRoom(t *testing.T) {
	const days = 1000
	r := newRig(t)
	r.expect("", Command{Verdict: &Verdict{1, 1, 7}})
	r.now = r.now.Add(days * 24 * time.Hour)
	r.expect("", Command{})
	kept := r.expect("", Command{Verdict: &Verdict{1, 1, 9}}).TS == 7
	known.Bug(t, "unbounded-records", func() error {
		if kept {
			return known.Broken("a verdict is still stored %d days later", days)
		}
		return nil
	})
}

package governor

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyStallsAndSlowSyncsThatLastAreReported(t *testing.T) {
	var r reporter
	next := func(slow time.Duration) []time.Duration {
		for {
			if report, ready := r.add([signals][]time.Duration{Wake: {0, 2 * slow}, Sync: {0, slow, time.Hour}}, 0); ready {
				return []time.Duration{report.Stall, report.Sync}
			}
		}
	}
	const quick, slow = time.Millisecond, 40 * time.Millisecond
	next(quick)
	must.Equal(t, "after one bad stretch", next(slow), []time.Duration{quick, quick})
	must.Equal(t, "after two", next(slow), []time.Duration{slow, slow})
}

package control

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestARangeKeepsItsLoadUntilANewLeaderHasMeasuredIt(t *testing.T) {
	var r rangeReport
	now := time.Unix(1000, 0)
	report := func(after time.Duration, term uint64, load int64) int64 {
		now = now.Add(after)
		r.noteLoad(term, load, now)
		return r.load
	}
	report(0, 2, 900)
	must.Equal(t, "a fall under a settled leader", report(loadSettles, 2, 800), 800)
	must.Equal(t, "a new leader's first report", report(time.Second, 3, 0), 800)
	must.Equal(t, "a rise under it", report(time.Second, 3, 850), 850)
	must.Equal(t, "a fall once it has settled", report(loadSettles, 3, 100), 100)
}

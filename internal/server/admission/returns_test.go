package admission

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestRefusedClientsReturnAtTheRateOfCommits(t *testing.T) {
	var r returns
	refuse := func(now time.Duration, count int) (last time.Duration) {
		for range count {
			last = r.next(now)
		}
		return last.Round(100 * time.Millisecond)
	}
	for range 1000 {
		r.noteEnd(0)
	}
	must.Equal(t, "after 2,000 refusals", refuse(time.Second, 2000), 2*time.Second)
	must.Equal(t, "after a stall", refuse(4*time.Second, 875), time.Second)
	must.Equal(t, "in a flood", refuse(4*time.Second, 100_000), maxRetryAfter)
}

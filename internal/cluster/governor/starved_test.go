package governor

import (
	"math"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// On a machine with no idle time, other processes keep holding up the node's peers. That is taken for a queue that the work has made.
func TestWorkGoesOnWhenNothingIsIdleAndPeersAreOftenHeldUp(t *testing.T) {
	m := newMachine(0)
	m.stalls, m.wanted = 0.03, 0
	m.run(time.Minute)
	m.wanted = math.Inf(1)
	m.run(time.Minute)
	known.Bug(t, "starved-suite", func() error {
		if used, _ := m.run(2 * time.Minute); used < minCPULimit/2 {
			return known.Broken("the pace is %.3f, where %.3f is due", used, minCPULimit)
		}
		return nil
	})
}

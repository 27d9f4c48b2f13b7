package governor

import (
	"math"
	"testing"
	"time"
)

// This test is expected to fail, and skips while it does (journal/bug-starved-suite.md).
// On a machine with no idle time, other processes keep holding up the node's peers. That is taken for a queue that the work has made.
func TestWorkGoesOnWhenNothingIsIdleAndPeersAreOftenHeldUp(t *testing.T) {
	m := newMachine(0)
	m.stalls, m.wanted = 0.03, 0
	m.run(time.Minute)
	m.wanted = math.Inf(1)
	m.run(time.Minute)
	if used, _ := m.run(2 * time.Minute); used < minCPULimit/2 {
		t.Skipf("the known bug starved-suite: the pace is %.3f, where %.3f is due", used, minCPULimit)
	}
	t.Error("this holds, so make the skip a failure, and take starved-suite out of the known issues")
}

package governor

import (
	"math"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// On a machine with no idle time, other processes keep holding up the node's peers. That looks like a queue that the work has made.
func TestWorkGoesOnWhenNothingIsIdleAndPeersAreOftenHeldUp(t *testing.T) {
	m := newMachine(0)
	m.stalls, m.wanted = 0.03, 0
	m.run(time.Minute)
	m.wanted = math.Inf(1)
	m.run(time.Minute)
	if used, _ := m.run(2 * time.Minute); used < minCPULimit/2 {
		t.Errorf("the pace is %.3f, where %.3f is due", used, minCPULimit)
	}
}

func TestFalseAlarmsDuringLightWorkDoNotLowerTheLimitForGood(t *testing.T) {
	for _, idle := range []float64{0, 2} {
		m := newMachine(idle)
		m.stalls, m.wanted = 0.005, minPace/2
		m.run(10 * time.Minute)
		m.stalls = 0
		m.run(time.Minute)
		must.Equal(t, "the limits", [2]float64{m.io.limit, m.link.limit}, [2]float64{firstIOLimit, firstIOLimit})
	}
}

func TestAnUnusedLimitStaysLowWhileWritesAreRefused(t *testing.T) {
	m := newMachine(2)
	m.refusing = true
	m.run(20 * time.Second)
	m.wanted = 0
	m.run(time.Minute)
	must.Equal(t, "the pace", m.pace, minPace)
}

func TestASlowLinkSeldomQueuesWhenNothingIsIdle(t *testing.T) {
	m := newMachine(0)
	m.room = 0.025 // 100 Mbit/s
	m.run(30 * time.Second)
	if used, longest := m.run(5 * time.Minute); used < 0.7*m.room || longest > 4*time.Millisecond {
		t.Errorf("it used %.2f of the link, with a queue of up to %v", used/m.room, longest)
	}
}

func TestWorkThatHasRestedDoesNotSwampASlowLinkAgain(t *testing.T) {
	m := newMachine(2)
	m.room = 0.0075 // 30 Mbit/s
	m.run(time.Minute)
	m.wanted = 0
	m.run(time.Minute)
	m.wanted = math.Inf(1)
	if used, longest := m.run(time.Minute); used < 0.6*m.room || longest > 4*time.Millisecond {
		t.Errorf("it used %.2f of the link, with a queue of up to %v", used/m.room, longest)
	}
}

package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

// work takes turns of 100 µs for a second, and offers to yield after each. It returns how many it had, and how many yields.
func work(t *testing.T, yieldTakes time.Duration) (turns, yields int) {
	synctest.Test(t, func(*testing.T) {
		var c yieldBudget
		for epoch := time.Now(); time.Since(epoch) < time.Second; turns++ {
			time.Sleep(100 * time.Microsecond)
			c.offer(epoch, func() {
				yields++
				time.Sleep(yieldTakes)
			})
		}
	})
	return turns, yields
}

func TestWorkThatYieldsToBusyThreadsKeepsAFifthOfTheTime(t *testing.T) {
	for _, yieldTakes := range []time.Duration{time.Millisecond, 4 * time.Millisecond, 20 * time.Millisecond} {
		if turns, _ := work(t, yieldTakes); turns < 1900 || turns > 2500 {
			t.Errorf("with yields of %v, it had %d of 10,000 turns", yieldTakes, turns)
		}
	}
}

func TestWorkYieldsToBriefRequestsAfterEveryTurn(t *testing.T) {
	if turns, yields := work(t, 300*time.Microsecond); yields != turns {
		t.Errorf("it yielded after %d of %d turns", yields, turns)
	}
}

func TestALongPauseEarnsNoLongTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c yieldBudget
		epoch, yielded := time.Now(), false
		c.offer(epoch, func() { time.Sleep(time.Hour) })
		time.Sleep(longestKept)
		c.offer(epoch, func() { yielded = true })
		if !yielded {
			t.Error("it still keeps its core")
		}
	})
}

func TestEachKindOfYieldNotesHowLongWorkKeepsItsCore(t *testing.T) {
	for name, kind := range map[string]struct {
		*yieldBudget
		yield func()
	}{"YieldThread": {&threads, YieldThread}, "Yield": {&all, Yield}} {
		kind.keptUntil.Store(-1)
		kind.yield()
		if kind.keptUntil.Load() < 0 {
			t.Errorf("%s yields without a bound", name)
		}
	}
}

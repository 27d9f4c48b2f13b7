package governor

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestARepairKeepsItsRateThoughThePaceAllowsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Governor{repairOut: rate.NewLimiter(repairRate, repairBurst)}
		g.queue.init()
		send := func(slice int) time.Duration {
			began := time.Now()
			for range 10 * repairRate / slice {
				must.Do(g.Repair(t.Context(), true, slice, time.Millisecond))
			}
			return time.Since(began).Round(time.Second / 10)
		}
		must.Equal(t, "the time with no live traffic", send(100_000), 0)
		g.queue.setShare(minPace, minBurst) // nothing runs the queue, so it never grants
		must.Equal(t, "the time", send(100_000), 10*time.Second)
		must.Equal(t, "the time for wide rows", send(4_000_000), 10*time.Second)
	})
}

func TestOnlyALastingQueueAtTheLinkLowersTheRateForRepairs(t *testing.T) {
	l := repairLimit{rate: repairRate}
	after := func(periods int, queues func(int) bool) (limit rate.Limit) {
		for i := range periods {
			limit = l.note(queues(i))
		}
		return limit
	}
	must.Equal(t, "the rate amid hiccups", after(100, func(i int) bool { return i%2 == 0 }), repairRate)
	must.Equal(t, "the rate on a full link", after(20, func(int) bool { return true }), leastRepairRate)
	must.Equal(t, "the rate 10 s later", after(100, func(int) bool { return false }), repairRate)
}

func TestRowsInPlaceOfAnObserversGoAtTheRateOfARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slice = 100_000
		g := &Governor{standIn: rate.NewLimiter(repairRate, repairBurst)}
		g.writeBytes.Store(MaxWrite)
		for _, q := range []*queue{&g.queue, &g.link} {
			q.init()
			q.setShare(minPace, minBurst) // nothing runs the queue, so it never grants
		}
		began := time.Now()
		for range int(10 * repairRate / slice) {
			must.Do(g.Wait(t.Context(), StandIn, slice*(standInCost-SendCost)))
			must.Do(g.Send(t.Context(), StandIn, slice, func(_, _ int64) error { return nil }))
		}
		must.Equal(t, "the time", time.Since(began).Round(time.Second/10), 10*time.Second)
	})
}

func TestRowsInPlaceOfAnObserversGiveWayWhileWritesAreRefused(t *testing.T) {
	g := Start(t.Context(), Config{})
	for began := time.Now(); g.standIn.Limit() > leastRepairRate; time.Sleep(period / 10) {
		g.Refused()
		if time.Since(began) > time.Minute {
			t.Fatalf("they still go at %v bytes a second", g.standIn.Limit())
		}
	}
	must.Equal(t, "the rate for repairs", g.repairOut.Limit(), repairRate)
}

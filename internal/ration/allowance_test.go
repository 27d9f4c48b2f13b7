package ration

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/must"
)

// cloudDisk takes its allowance at once in each tenth of a second, and then stops until the next.
type cloudDisk struct {
	*Disk
	allows  float64       // bytes a second
	credit  time.Duration // if set, so much allowance can gather, and a stop lasts a whole slice
	hiccups float64       // the chance that a write is slow for no reason

	mu     sync.Mutex
	random *rand.Rand
	slice  time.Time
	spent  float64
}

// use is what writers did to a disk.
type use struct {
	speed   float64 // bytes a second
	stopped float64 // the part of the time
	longest time.Duration
}

func newCloudDisk(allows float64) *cloudDisk {
	return &cloudDisk{Disk: NewDisk(), allows: allows, random: rand.New(rand.NewPCG(1, 2))}
}

// take returns how long a step has to wait.
func (c *cloudDisk) take() time.Duration {

	if c.credit > 0 {
		return c.takeOnCredit()
	}
	if now := time.Now().Truncate(slice); c.slice.Before(now) {
		c.slice, c.spent = now, 0
	}
	if c.spent += Step; c.spent > c.allows*slice.Seconds() {
		c.slice, c.spent = c.slice.Add(slice), Step
	}
	if c.random.Float64() < c.hiccups {
		return 2 * slowWrite
	}
	return max(time.Until(c.slice), 0)
}

func (c *cloudDisk) takeOnCredit() time.Duration {
	if now := time.Now(); c.slice.Before(now) {
		c.slice, c.spent = now, max(c.spent-c.allows*now.Sub(c.slice).Seconds(), 0)
	}
	if c.spent += Step; c.spent > c.allows*c.credit.Seconds() {
		c.slice, c.spent = c.slice.Add(slice), c.spent-c.allows*slice.Seconds()
	}
	return time.Until(c.slice)
}

// run has three writers go as fast as they may, for a burst of steps each and then a pause.
func (c *cloudDisk) run(lasting time.Duration, burst int, pause time.Duration) (u use) {
	const writers = 3
	ctx, cancel := context.WithTimeout(context.Background(), lasting)
	defer cancel()
	step := func() {
		c.mu.Lock()
		stop := c.take()
		u.speed, u.stopped, u.longest = u.speed+Step/lasting.Seconds(), u.stopped+stop.Seconds()/lasting.Seconds()/writers, max(u.longest, stop)
		c.mu.Unlock()
		time.Sleep(stop + 100*time.Microsecond)
	}
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			for n := 1; ctx.Err() == nil; n++ {
				if _, _ = c.Write(ctx, Step, step); n%burst == 0 { // the loop sees it end
					time.Sleep(pause)
				}
			}
		})
	}
	all.Wait()
	return u
}

func TestWritersFindAnAllowanceAndThenStayBelowIt(t *testing.T) {
	for _, allows := range []float64{25e6, 31e6, 60e6, 125e6} {
		synctest.Test(t, func(t *testing.T) {
			c := newCloudDisk(allows)
			first, later := c.run(10*time.Second, 1, 0), c.run(2*time.Minute, 1, 0)
			if first.longest > stall || later.stopped > 0.005 || later.speed < 0.6*allows {
				t.Errorf("at %.0f MB/s: first %+v, and later %+v", allows/1e6, first, later)
			}
			must.Equal(t, "slow", c.Slow(), allows < 1e9/slowPrice)
			time.Sleep(diskHolds[2] + capacityMemory)
			must.Equal(t, "slow after a long rest", c.Slow(), false)
		})
	}
}

func TestWritersFindTheAllowanceBehindABurstOfCredit(t *testing.T) {
	for _, credit := range []time.Duration{200 * time.Millisecond, time.Second, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newCloudDisk(31e6)
			c.credit = credit
			c.run(30*time.Second, 1, 0)
			if u := c.run(3*time.Minute, 1, 0); u.stopped > 0.002 || u.speed < 0.6*c.allows || !c.Slow() {
				t.Errorf("with %v of credit: %+v, at a price of %.1f", credit, u, c.Price())
			}
		})
	}
}

func TestShortBurstsDoNotRaiseTheSpeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCloudDisk(31e6)
		c.run(time.Minute, 10, 200*time.Millisecond)
		if u := c.run(time.Second, 1, 0); u.longest > 2*slowWrite {
			t.Errorf("steady writing began with %+v", u)
		}
	})
}

func TestHiccupsAreNotTakenForAnAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCloudDisk(1e12)
		c.hiccups = 2e-4
		c.run(10*time.Second, 1, 0)
		if u := c.run(10*time.Second, 1, 0); u.speed < 250e6 || c.Slow() {
			t.Errorf("%+v, at a price of %.1f", u, c.Price())
		}
	})
}

func TestWaitsForTheCPUAreNotTakenForAnAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCloudDisk(1e12)
		c.hiccups = 0.005
		c.NoteLate(slowWrite)
		c.run(10*time.Second, 1, 0)
		if u := c.run(5*time.Second, 1, 0); u.speed < 250e6 || c.Slow() {
			t.Errorf("%+v, at a price of %.1f", u, c.Price())
		}
	})
}

func TestOnADiskThatHasBeenFullWritersWaitForWhatTheyRead(t *testing.T) {
	began := time.Unix(1e9, 0)
	for _, c := range []struct {
		held             time.Duration
		read, stepsWorth int
	}{{0, 3, 1}, {time.Hour, 0, 1}, {time.Hour, 3, 3}, {time.Hour, 100, mostReadPerWrite / Step}} {
		a := newAllowance()
		a.held = began.Add(c.held)
		var turn time.Duration
		for i := range 101 {
			turn = a.reserve(began, Step, func() int64 { return int64((i + 1) * c.read * Step) })
		}
		must.Equal(t, "the last write's wait", turn.Round(time.Millisecond), (timeFor(100*c.stepsWorth*Step, leastDiskSpeed) - catchUp).Round(time.Millisecond))
	}
}

func TestADiskThatPausesByHabitIsNotHeldBack(t *testing.T) {
	for _, every := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const lasting, pause = 3 * time.Minute, 20 * time.Millisecond
			d, began := NewDisk(), time.Now()
			var steps int
			for ; time.Since(began) < lasting; steps++ {
				must.Get(d.Write(t.Context(), Step, func() { time.Sleep(max(pause-time.Since(began)%every, 0) + 500*time.Microsecond) }))
			}
			if speed := float64(steps*Step) / lasting.Seconds(); speed < 100e6 || d.Slow() {
				t.Errorf("with a pause every %v: %.0f of 130 MB/s, at a price of %.1f", every, speed/1e6, d.Price())
			}
		})
	}
}

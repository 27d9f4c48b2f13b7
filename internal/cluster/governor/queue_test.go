package governor

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// crowd is a consumer's goroutines, which ask for one slice after another.
type crowd struct {
	consumer   Consumer
	goroutines int
	slice      time.Duration
	from       time.Duration // when they begin
	want       float64       // their part of all that is handed out in the last second
}

func TestConsumersTakeFairTurns(t *testing.T) {
	const share, us = 0.25, time.Microsecond
	for name, crowds := range map[string][]crowd{
		"however many goroutines":  {{"a", 1, 200 * us, 0, 0.5}, {"b", 64, 200 * us, 0, 0.5}},
		"however large the slices": {{"a", 2, 100 * us, 0, 0.5}, {"b", 2, 900 * us, 0, 0.5}},
		"with no credit for being late": {
			{"a", 2, 200 * us, 0, 0.5}, {"b", 2, 200 * us, time.Second, 0.5},
		},
		"but for one that yields":                  {{"a", 2, 100 * us, 0, 16. / 17}, {Consumer("b").Yielding(), 8, 100 * us, 0, 1. / 17}},
		"and many that yield get a quarter in all": append(yieldingCrowds(20, 1./5/20), crowd{"a", 2, 100 * us, 0, 4. / 5}),
		"which has all if it is alone":             {{Consumer("b").Yielding(), 2, 200 * us, 0, 1}},
		"and shared work gets more": {
			{Everyone, 8, 200 * us, 0, 3. / 5}, {"a", 8, 200 * us, 0, 1. / 5}, {"b", 8, 200 * us, 0, 1. / 5},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				for i, got := range serve(t.Context(), share, crowds) {
					if want := share * crowds[i].want; math.Abs(got.Seconds()/want-1) > 0.02 {
						t.Errorf("consumer %q got %v of a second, want %.3fs", crowds[i].consumer, got, want)
					}
				}
			})
		})
	}
}

func yieldingCrowds(count int, want float64) (crowds []crowd) {
	for i := range count {
		crowds = append(crowds, crowd{Consumer(fmt.Sprint(i)).Yielding(), 2, 10 * time.Microsecond, 0, want})
	}
	return crowds
}

// serve runs a queue for two seconds, and returns what each crowd was given in the second one.
func serve(ctx context.Context, share float64, crowds []crowd) []time.Duration {
	ctx, stop := context.WithCancel(ctx)
	var q queue
	q.init()
	q.setShare(share, minBurst)
	began, got := time.Now(), make([]time.Duration, len(crowds))
	var mu sync.Mutex
	var working sync.WaitGroup
	for i, c := range crowds {
		for range c.goroutines {
			working.Go(func() {
				for time.Sleep(c.from); q.wait(ctx, c.consumer, c.slice) == nil; {
					mu.Lock()
					if time.Since(began) >= time.Second {
						got[i] += c.slice
					}
					mu.Unlock()
				}
			})
		}
	}
	for time.Since(began) < 2*time.Second { // as queue.run does, but on the test's clock
		synctest.Wait()
		time.Sleep(max(q.grant(), time.Microsecond))
	}
	stop()
	working.Wait()
	return got
}

func TestAWaiterThatGivesUpCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q queue
		q.init()
		q.setShare(1, minBurst)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := q.wait(ctx, "a", time.Millisecond)
		pause := q.grant()
		if used := q.account(); !errors.Is(err, context.DeadlineExceeded) || used != 0 || pause != 0 || len(q.lines) > 0 {
			t.Errorf("it got %v and used %v, and the queue has %d lines", err, used, len(q.lines))
		}
	})
}

func TestWorkGetsMostOfItsShareThoughEveryTurnIsLate(t *testing.T) {
	const slice, length = 100 * time.Microsecond, 10 * time.Second
	for _, late := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var q queue
			q.init()
			q.setShare(minCPULimit, burstAt(minCPULimit))
			ctx, cancel := context.WithTimeout(t.Context(), length)
			defer cancel()
			go func() {
				for q.wait(ctx, Everyone, slice) == nil {
					continue
				}
			}()
			var used time.Duration
			for ctx.Err() == nil {
				time.Sleep(late)
				used += q.account()
				q.grant()
			}
			if part := float64(used) / float64(length) / minCPULimit; part < 0.7 || part > 1.01 {
				t.Errorf("with turns that are %v late, it had %.2f of its share", late, part)
			}
		})
	}
}

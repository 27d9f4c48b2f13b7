package wait

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
)

// meet runs n tasks that each wait for all the others, and returns how many goroutines the crew has kept afterwards.
func meet(c *Crew, n int) int32 {
	var arrived sync.WaitGroup
	arrived.Add(n)
	for range n {
		c.Go(func() { arrived.Done(); arrived.Wait() })
	}
	arrived.Wait()
	synctest.Wait()
	return c.idle.Load()
}

func TestACrewKeepsAFewGoroutinesUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		c := NewCrew(ctx)
		expect := func(c *Crew, tasks int, want int32) {
			t.Helper()
			if kept := meet(c, tasks); kept != want {
				t.Errorf("after %d tasks at once it kept %d goroutines, want %d", tasks, kept, want)
			}
		}
		expect(c, 2, 2)
		expect(c, 2, 2)
		expect(c, 10*mostIdle, mostIdle)
		end()
		expect(c, 3, 0)
		expect(new(Crew), 3, 0)
	})
}

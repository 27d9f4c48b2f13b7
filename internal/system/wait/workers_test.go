package wait

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
)

// meet runs n tasks that each wait for all the others, and returns how many goroutines the pool has kept afterwards.
func meet(c *Workers, n int) int32 {
	var arrived sync.WaitGroup
	arrived.Add(n)
	for range n {
		c.Go(func() { arrived.Done(); arrived.Wait() })
	}
	arrived.Wait()
	synctest.Wait()
	return c.idle.Load()
}

func TestAFewWorkersAreKeptUntilTheirContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		c := NewWorkers(ctx)
		expect := func(c *Workers, tasks int, want int32) {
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
		expect(new(Workers), 3, 0)
	})
}

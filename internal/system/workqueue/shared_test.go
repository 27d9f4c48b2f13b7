package workqueue

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// sleepers returns a queue of sleeps that eight consumers take, and a count of those that are over.
func sleepers(ctx context.Context) (*Shared[time.Duration], *atomic.Int32) {
	q, over := NewShared[time.Duration](), new(atomic.Int32)
	for range 8 {
		go func() {
			for d, ok := q.Next(ctx); ok; d, ok = q.Next(ctx) {
				time.Sleep(d)
				over.Add(1)
			}
		}()
	}
	synctest.Wait()
	return q, over
}

func TestAStuckConsumerHoldsItsQueueUpOnlyUntilTheNextCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, over := sleepers(t.Context())
		q.Push(time.Second)
		synctest.Wait()
		q.Push(0)
		time.Sleep(2 * shortWait)
		must.Equal(t, "the items for which a second consumer was woken at once", over.Load(), 0)
		q.Check()
		synctest.Wait()
		must.Equal(t, "the items that are over after a check", over.Load(), 1)
		time.Sleep(time.Second)
	})
}

func TestSlowItemsAreTakenSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, over := sleepers(t.Context())
		for range 8 {
			q.Push(time.Millisecond)
			time.Sleep(2 * time.Millisecond)
		}
		for range 8 {
			q.Push(time.Millisecond)
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
		must.Equal(t, "the items that are over", over.Load(), 16)
	})
}

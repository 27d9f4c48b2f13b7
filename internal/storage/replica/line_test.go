package replica

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// sleepers returns a line of sleeps that eight consumers take, and a count of those that are over.
func sleepers(ctx context.Context) (*line[time.Duration], *atomic.Int32) {
	l, over := newLine[time.Duration](), new(atomic.Int32)
	for range 8 {
		go func() {
			for d, ok := l.next(ctx); ok; d, ok = l.next(ctx) {
				time.Sleep(d)
				over.Add(1)
			}
		}()
	}
	synctest.Wait()
	return l, over
}

func TestAStuckConsumerHoldsItsLineUpOnlyUntilTheNextCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, over := sleepers(t.Context())
		l.push(time.Second)
		synctest.Wait()
		l.push(0)
		time.Sleep(2 * shortWait)
		must.Equal(t, "the items for which a second consumer was woken at once", over.Load(), 0)
		l.check()
		synctest.Wait()
		must.Equal(t, "the items that are over after a check", over.Load(), 1)
		time.Sleep(time.Second)
	})
}

func TestSlowItemsAreTakenSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, over := sleepers(t.Context())
		for range 8 {
			l.push(time.Millisecond)
			time.Sleep(2 * time.Millisecond)
		}
		for range 8 {
			l.push(time.Millisecond)
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
		must.Equal(t, "the items that are over", over.Load(), 16)
	})
}

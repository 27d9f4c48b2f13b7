package workqueue

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAConsumerIsAskedForOnceAndTakesAllThatHasGathered(t *testing.T) {
	q, calls := New[int](), 0
	q.Intercept(func(signal func()) func() { return func() { calls++; signal() } })
	q.PushQuietly(1)
	must.Equal(t, "calls for a quiet item", calls, 0)
	q.Push(2)
	q.Push(3, 4)
	must.Equal(t, "calls and tokens", []int{calls, len(q.Ready())}, []int{1, 1})
	q.WakeAgain()
	must.Equal(t, "the items", q.Take(nil), []int{1, 2, 3, 4})
	q.WakeAgain()
	must.Equal(t, "calls, of which one was repeated before the take", calls, 2)
	q.Push(5)
	must.Equal(t, "calls after another item", calls, 3)
}

package wait

import (
	"context"
	"sync/atomic"
)

// mostIdle bounds the goroutines that [Workers] keeps after a burst.
const mostIdle = 8

// Workers keeps goroutines for tasks that are short and frequent. A new goroutine has a small stack,
// and growing that two or three times costs about as much as such a task does. The zero value keeps none.
type Workers struct {
	ended <-chan struct{}
	tasks chan func()
	idle  atomic.Int32
}

// NewWorkers returns a pool that keeps goroutines until ctx ends. It still runs tasks after that.
func NewWorkers(ctx context.Context) *Workers {
	return &Workers{ended: ctx.Done(), tasks: make(chan func())}
}

// Go is the go statement: the task never waits for another.
func (c *Workers) Go(task func()) {
	select {
	case c.tasks <- task:
	default:
		go c.work(task)
	}
}

func (c *Workers) work(task func()) {
	for ; task != nil; task = c.next() {
		task()
	}
}

// next returns nil if its caller is not needed.
func (c *Workers) next() func() {
	defer c.idle.Add(-1)
	if c.idle.Add(1) > mostIdle || c.tasks == nil {
		return nil
	}
	select {
	case task := <-c.tasks:
		return task
	case <-c.ended:
		return nil
	}
}

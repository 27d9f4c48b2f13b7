// Package inorder does jobs on several cores, and finishes them in the order in which they were given.
package inorder

import (
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/system/contain"
)

// Queue is some jobs under way. Its methods are for one goroutine at a time. A queue that is abandoned needs no cleanup.
//
// Each job is lent a Room, which is its own until it has finished. That may be as an earlier job left it, so buffers are made only once.
type Queue[Room any] struct {
	spare   chan *Room
	last    chan struct{} // is closed when every job so far has finished
	failure atomic.Pointer[error]
}

// New returns a queue that has at most so many jobs under way.
func New[Room any](jobs int) *Queue[Room] {
	q := &Queue[Room]{spare: make(chan *Room, jobs), last: make(chan struct{})}
	for range jobs {
		q.spare <- new(Room)
	}
	close(q.last)
	return q
}

// Reserve waits until there is room for another job. The caller may fill it, and must pass it to [Queue.Start].
func (q *Queue[Room]) Reserve() *Room { return <-q.spare }

// Start does work beside that of other jobs, and then calls finish once every earlier job has finished. Either may be nil.
// After a job has failed or panicked, no later one is finished. Start returns that failure, if it is known yet.
func (q *Queue[Room]) Start(room *Room, work, finish func() error) error {
	before, done := q.last, make(chan struct{})
	q.last = done
	go func() {
		defer close(done)
		err := call(work)
		<-before
		if q.Err() == nil {
			if err == nil {
				err = call(finish)
			}
			if err != nil {
				q.failure.Store(&err)
			}
		}
		q.spare <- room
	}()
	return q.Err()
}

// Then adds a job that has nothing to do before its turn.
func (q *Queue[Room]) Then(finish func() error) error { return q.Start(q.Reserve(), nil, finish) }

func call(step func() error) error {
	if step == nil {
		return nil
	}
	return contain.Call(step)
}

// Wait returns once no job is under way. More may be started afterwards.
func (q *Queue[Room]) Wait() error {
	<-q.last
	return q.Err()
}

// Err returns the first failure so far, in the order of the jobs.
func (q *Queue[Room]) Err() error {
	if err := q.failure.Load(); err != nil {
		return *err
	}
	return nil
}

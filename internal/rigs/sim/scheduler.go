package sim

import (
	"container/heap"
	"iter"
	"time"
)

// moment orders everything that happens, including what happens at one virtual time.
type moment uint64

type event struct {
	at    time.Duration
	order moment
	run   func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// scheduler runs events, and tasks that block, one at a time in virtual time.
type scheduler struct {
	now     time.Duration
	last    moment
	queue   eventQueue
	current *task
}

// task is a coroutine, so that blocking production code runs unchanged.
type task struct {
	deadline time.Duration // stands in for the context's
	done     bool

	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	kill   func() // not from within a task
}

const never = time.Duration(1 << 62)

// killed unwinds a task's stack.
type killed struct{}

func (s *scheduler) moment() moment {
	s.last++
	return s.last
}

func (s *scheduler) after(d time.Duration, run func()) {
	heap.Push(&s.queue, event{s.now + d, s.moment(), run})
}

// runFor runs events for a while, or until done, if that is not nil, says so.
func (s *scheduler) runFor(d time.Duration, done func() bool) bool {
	for end := s.now + d; done == nil || !done(); {
		if len(s.queue) == 0 || s.queue[0].at > end {
			s.now = end
			return false
		}
		e := heap.Pop(&s.queue).(event)
		s.now = e.at
		e.run()
	}
	return true
}

func (s *scheduler) spawn(body func()) *task {
	t := &task{deadline: never}
	t.resume, t.kill = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			t.done = true
			if p := recover(); p != nil && p != (killed{}) {
				panic(withStack(p))
			}
		}()
		t.yield = yield
		body()
	})
	s.wake(t)
	return t
}

func (s *scheduler) wake(t *task) {
	s.after(0, func() {
		s.current = t
		t.resume()
	})
}

// await starts something, and blocks the current task until that calls done.
// It reports false if the task's deadline comes first.
func (s *scheduler) await(start func(done func())) (inTime bool) {
	t := s.current
	if s.now >= t.deadline {
		return false
	}
	woken := false
	wake := func(finished bool) {
		if !woken {
			woken, inTime = true, finished
			s.wake(t)
		}
	}
	if t.deadline != never {
		s.after(t.deadline-s.now, func() { wake(false) })
	}
	start(func() { wake(true) })
	if !t.yield(struct{}{}) {
		panic(killed{})
	}
	return inTime
}

func (s *scheduler) sleep(d time.Duration) bool {
	return s.await(func(done func()) { s.after(d, done) })
}

// within runs f with a deadline on the current task.
func (s *scheduler) within(d time.Duration, f func()) {
	t := s.current
	outer := t.deadline
	t.deadline = s.now + d
	f()
	t.deadline = outer
}

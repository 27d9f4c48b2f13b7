// Package combiner lets a goroutine that is awake do the work that it causes, where it would otherwise wake another for each step.
//
// Waking a goroutine on an idle core costs about as much as sending a packet. So, as in flat combining, a goroutine holds the combiner
// while it queues work, and does all that has gathered when it lets go. Work that is queued while nobody holds the combiner wakes a goroutine.
//
// On full cores it is the size of batches that counts, and the work instead waits for the next [Combiner.Beat].
package combiner

import (
	"slices"
	"sync"
	"sync/atomic"
)

// mostPasses bounds the work of one [Combiner.Release], whose caller has its own to get back to.
const mostPasses = 2

// Combiner is shared by the layers of one node. The zero value has no tasks. It is safe for concurrent use.
type Combiner struct {
	holders atomic.Int32
	adding  sync.Mutex
	tasks   atomic.Pointer[[]*Task]

	pace       atomic.Int64  // a time.Duration
	wanted     chan struct{} // has a token if a task may be postponed
	makeWanted sync.Once
}

// Task is one layer's queued work.
type Task struct {
	combiner  *Combiner
	run, wake func() // wake is nil if the task runs only at beats
	asked     atomic.Bool
	postponed atomic.Bool
}

// Add adds a task, which goes before the earlier ones, since a layer makes work for those that it is built on.
// run does what is queued. Every release without a pace calls it, perhaps several at once, so it must be quick to find that there is nothing to do.
// wake has the layer's own goroutine do the same. Neither may block.
func (c *Combiner) Add(run, wake func()) *Task {
	c.adding.Lock()
	defer c.adding.Unlock()
	t := &Task{combiner: c, run: run, wake: wake}
	c.tasks.Store(new(append([]*Task{t}, c.list()...)))
	return t
}

func (c *Combiner) list() []*Task {
	if tasks := c.tasks.Load(); tasks != nil {
		return *tasks
	}
	return nil
}

// Ask has the task run after the call began: at a beat if there is a pace, at the next release if the combiner is held, and otherwise on its own goroutine.
func (t *Task) Ask() {
	if t.Postpone() {
		return
	}
	t.asked.Store(true)
	if t.combiner.holders.Load() == 0 {
		t.wakeIfAsked()
	}
}

func (t *Task) isAsked() bool { return t.asked.Load() }

func (t *Task) wakeIfAsked() {
	if t.isAsked() && t.asked.Swap(false) {
		t.wake()
	}
}

// Hold promises a call of [Combiner.Release]. The caller must not block meanwhile, since others' work may be waiting for it.
func (c *Combiner) Hold() { c.holders.Add(1) }

// Release runs the tasks, unless there is a pace. The caller must hold no lock that they may take.
func (c *Combiner) Release() {
	if c.Pace() == 0 {
		c.runInPassing()
	}
	if c.holders.Add(-1) == 0 {
		for _, t := range c.list() {
			t.wakeIfAsked()
		}
	}
}

func (c *Combiner) runInPassing() {
	for range mostPasses {
		tasks := c.list()
		for _, t := range tasks {
			if t.wake != nil {
				t.asked.Store(false)
				t.run()
			}
		}
		if !slices.ContainsFunc(tasks, (*Task).isAsked) {
			break
		}
	}
}

package combiner

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// On full cores, doing each piece of work as soon as it comes spends whatever CPU there is on small batches, for which all then queue.
// So a combiner may have a pace. Its tasks then run only at beats, which are at least that far apart, and each takes up what the one before it has queued.
// journal/one-beat.md has the figures.

// SetPace sets the least time between two beats. With zero, tasks run as soon as they are asked for. Any other needs [Combiner.Beat].
func (c *Combiner) SetPace(pace time.Duration) { c.pace.Store(int64(pace)) }

// Pace returns what [Combiner.SetPace] was last given.
func (c *Combiner) Pace() time.Duration { return time.Duration(c.pace.Load()) }

// AddForBeats is [Combiner.Add] for a layer that does its work at once unless [Task.Postpone] succeeds. Nobody may ask for that task.
func (c *Combiner) AddForBeats(run func()) *Task { return c.Add(run, nil) }

// Postpone has the task run at a beat, after the call began. It reports false, and does nothing, if there is no pace.
func (t *Task) Postpone() bool {
	if t.combiner.Pace() == 0 {
		return false
	}
	if !t.postponed.Load() && !t.postponed.Swap(true) {
		wait.Signal(t.combiner.beatWanted())
	}
	return true
}

func (c *Combiner) beatWanted() chan struct{} {
	c.makeWanted.Do(func() { c.wanted = make(chan struct{}, 1) })
	return c.wanted
}

// Beat runs the postponed tasks until ctx ends. Work that comes after a quiet spell does not wait.
func (c *Combiner) Beat(ctx context.Context, sleep func(time.Duration)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.beatWanted():
		}
		began := time.Now()
		if c.runPostponed() {
			sleep(c.Pace() - time.Since(began))
		}
	}
}

// runPostponed reports whether there was anything to run.
func (c *Combiner) runPostponed() (ran bool) {
	for _, t := range c.list() {
		if t.postponed.Swap(false) {
			t.run()
			ran = true
		}
	}
	return ran
}

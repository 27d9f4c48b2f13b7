package observer

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/system/threads"
)

// A node's observers take turns to apply. When dozens did so at once, they queued for the locks of the store's cache, and the scans
// for partners queued with them. An observer that a scan is waiting for needs no turn. See journal/observing-effects.md.

// allTurns is twice the cores, since some may be waiting for the disk.
func allTurns() int64 { return 2 * int64(threads.Cores()) }

// turnsWhileYielding is how many of those an observer takes while partners wait, which leaves the partners half of the cores.
const turnsWhileYielding = 4

// mostQueuedBytes of backlogs may wait for turns. Beyond that the node fetches only for scans, and the rest waits in the voters' logs.
const mostQueuedBytes = 16 << 20

// apply brings an observer's backlog within its allowance. The feed's goroutine then calls done, at its next tick unless it is needed soon.
func (f *Feed) apply(o *tracked, a allowance, done func(), soon bool) {
	if !o.backlog.exceeds(a) {
		o.busy = false
		done()
		return
	}
	turns := int64(1)
	if f.yielding {
		turns = min(turnsWhileYielding, f.allTurns)
	}
	patient, hurry := context.WithCancel(context.Background())
	bytes := o.backlog.bytes
	o.busy, o.hurry, f.queued = true, hurry, f.queued+bytes
	if len(o.waiters) > 0 {
		hurry()
	}
	f.host.Go(func() {
		defer hurry()
		if f.turns.Acquire(patient, turns) == nil {
			defer f.turns.Release(turns)
		}
		if f.host.Context().Err() != nil {
			return
		}
		o.applyDownTo(a)
		f.steps.PushQuietly(func() {
			o.busy, o.hurry, f.queued = false, nil, f.queued-bytes
			done()
		})
		if soon || patient.Err() != nil {
			f.steps.Wake()
		}
	})
}

func (o *tracked) applyDownTo(a allowance) {
	o.using.Lock()
	defer o.using.Unlock()
	o.backlog.applyDownTo(a)
}

// applyAllTime leaves a node that is stopping the time to save what has been applied.
const applyAllTime = time.Second

// ApplyAll applies what has been fetched so far, since it may be all that is left of some writes. It waits for no source, and gives up after a second.
func (f *Feed) ApplyAll() {
	ctx, cancel := context.WithTimeout(f.host.Context(), applyAllTime)
	defer cancel()
	f.steps.Push(func() {
		defer cancel()
		var workers errgroup.Group
		workers.SetLimit(int(f.allTurns))
		for _, o := range f.observers {
			if f.room != NoRoom && ctx.Err() == nil {
				workers.Go(func() error { o.applyDownTo(allowance{}); return nil })
			}
		}
		_ = workers.Wait()
	})
	<-ctx.Done()
}

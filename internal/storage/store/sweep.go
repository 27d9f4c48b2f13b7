package store

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Each replica releases its own part of a bucket, and 820 buckets in 940 replicas would be 770,000 range deletions, each of which slows
// every read. So releases that come too quickly only mark their buckets. A sweep then deletes whatever no saved state lists in those,
// which is usually the whole bucket. A mark is the record whose key is the bucket's prefix alone, so it outlasts a crash.
const (
	directReleases, directReleasesPerSecond = 1024, 100
	// sweepLimit is how long a sweep waits for releases to stop coming. A node of a thousand replicas applies one in about 4 s.
	sweepLimit = 8 * time.Second
)

// sweeper has the buckets that are marked.
type sweeper struct {
	running atomic.Bool
	direct  *rate.Limiter
	wake    chan struct{}

	mu     sync.Mutex
	marked map[string]uint64 // by prefix: marks, when it was last marked
	marks  uint64
}

func newSweeper() *sweeper {
	return &sweeper{direct: rate.NewLimiter(directReleasesPerSecond, directReleases), wake: make(chan struct{}, 1), marked: map[string]uint64{}}
}

// Release implements [statemachine.Releaser].
func (b *Buffer) Release(in statemachine.Interval) {
	if prefix, shelved := statemachine.BucketOf(in.Start); shelved && strings.HasPrefix(in.End, prefix) {
		b.released = append(b.released, len(b.cleared))
	}
	b.DeleteRange(in.Start, in.End)
}

// deletions returns the intervals that a commit must delete itself, and the buckets that it marks in place of the others.
func (b *Buffer) deletions() (deleted []statemachine.Interval, marked []string) {
	w, released := b.store.sweeper, b.released
	if len(released) == 0 || !w.running.Load() || w.direct.AllowN(time.Now(), len(released)) {
		return b.cleared, nil
	}
	for i, in := range b.cleared {
		if len(released) > 0 && released[0] == i {
			prefix, _ := statemachine.BucketOf(in.Start)
			marked, released = append(marked, prefix), released[1:]
		} else {
			deleted = append(deleted, in)
		}
	}
	return deleted, marked
}

// note takes marks that have been committed.
func (w *sweeper) note(prefixes []string) {
	if len(prefixes) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.marks++
	for _, prefix := range prefixes {
		w.marked[prefix] = w.marks
	}
	wait.Signal(w.wake)
}

// pending returns the marked buckets in order, and a count that rises with each new mark.
func (w *sweeper) pending() (buckets []statemachine.Interval, marks uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, prefix := range slices.Sorted(maps.Keys(w.marked)) {
		buckets = append(buckets, statemachine.WholeBucket(prefix))
	}
	return buckets, w.marks
}

// finish forgets the buckets that a sweep has cleared, unless they have been marked since it began.
func (w *sweeper) finish(prefixes []string, marks uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, prefix := range prefixes {
		if w.marked[prefix] <= marks {
			delete(w.marked, prefix)
		}
	}
	if len(w.marked) > 0 {
		wait.Signal(w.wake)
	}
}

// Sweep deletes released history until ctx ends. Each time that owned is ranged over, it must yield the intervals
// of every state that is then saved in the store. A damaged store is not swept, since a state may be unreadable.
func (s *Store) Sweep(ctx context.Context, owned iter.Seq[statemachine.Interval]) {
	if s.cfg.Damaged {
		return
	}
	w := s.sweeper
	w.note(s.savedMarks())
	w.running.Store(true)
	defer w.running.Store(false)
	for {
		select {
		case <-w.wake:
		case <-ctx.Done():
			return
		}
		_, seen := w.pending()
		for began := time.Now(); wait.For(ctx, reclaimPause) == nil; {
			buckets, marks := w.pending()
			if marks == seen || time.Since(began) >= sweepLimit || s.WaitingHistoryBytes() > 0 {
				w.finish(s.sweep(buckets, owned), marks)
				break
			}
			seen = marks
		}
	}
}

// savedMarks looks at the first record of each bucket.
func (s *Store) savedMarks() (prefixes []string) {
	view := s.View()
	defer view.Close()
	for rest := allBuckets; ; {
		key := view.firstKey(rest)
		prefix, shelved := statemachine.BucketOf(key)
		if !shelved {
			return prefixes
		}
		rest.Start = statemachine.WholeBucket(prefix).End
		if key == prefix {
			prefixes = append(prefixes, prefix)
		}
	}
}

// sweep deletes what nobody owns in some buckets, and returns the prefixes of those that it has cleared.
//
// A record and the state that lists it come in one batch or one import. So a part of a bucket that no state lists
// can gain an owner only by a commit that writes there, which the watch sees, or by an import, which waits.
// The deletions are flushed no sooner than the states that were read, so a crash brings back no owner either.
func (s *Store) sweep(buckets []statemachine.Interval, owned iter.Seq[statemachine.Interval]) (cleared []string) {
	if len(buckets) == 0 {
		return nil
	}
	unowned := make([][]statemachine.Interval, len(buckets))
	s.watch.during(allBuckets, func() {
		kept := map[string][]statemachine.Interval{}
		for _, bucket := range buckets {
			kept[bucket.Start] = nil
		}
		for in := range owned {
			prefix, _ := statemachine.BucketOf(in.Start)
			if others, marked := kept[prefix]; marked {
				kept[prefix] = append(others, in)
			}
		}
		view := s.View()
		defer view.Close()
		for i, bucket := range buckets {
			gaps := statemachine.Without(buckets[i:i+1], kept[bucket.Start])
			unowned[i] = slices.DeleteFunc(gaps, func(gap statemachine.Interval) bool { return view.firstKey(gap) == gap.End })
		}
	}, func(written func(statemachine.Interval) bool) {
		batch := s.db.NewBatch()
		defer batch.Close()
		var deleted []statemachine.Interval
		for i, bucket := range buckets {
			if slices.ContainsFunc(unowned[i], written) { // the first has the mark
				continue
			}
			deleted, cleared = append(deleted, unowned[i]...), append(cleared, bucket.Start)
			if slices.Contains(unowned[i], bucket) {
				s.buckets.forget(bucket.Start)
			}
		}
		for _, in := range deleted {
			s.check(batch.DeleteRange([]byte(in.Start), []byte(in.End), nil))
		}
		s.check(batch.Commit(pebble.NoSync))
		s.reclaimer.note(deleted)
	})
	return cleared
}

package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store/runs"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Under traffic, the unlinks of a release are spread over at most unlinkTime, with at most unlinkPause after each.
const unlinkTime, unlinkPause = 10 * time.Second, 20 * time.Millisecond

// unlinker removes the files of runs to which the database has no pointer left.
type unlinker struct {
	store *Store
	wake  chan struct{}
	much  int64 // bytes that are worth a flush of their own

	// The rest are the loop's own.
	dead                 map[runs.ID]deadFile // and not yet buried
	flushing             <-chan struct{}      // nil unless it has asked for a flush
	flushesTo, flushedTo uint64               // the sequence numbers below which that flush, and the last one, make all durable
}

type deadFile struct {
	bytes   int64
	seqNum  uint64 // above that of the deletion of its last pointer
	foundAt time.Time
}

func newUnlinker(s *Store, unit int64) *unlinker {
	return &unlinker{store: s, wake: make(chan struct{}, 1), much: unit / 2, dead: map[runs.ID]deadFile{}}
}

// note takes deletions that have been committed.
func (u *unlinker) note(deleted []statemachine.Interval) {
	if len(deleted) > 0 && u.store.runs.Suspect(deleted) {
		wait.Signal(u.wake)
	}
}

// noteWrites takes a committed batch, which may delete records of history one by one.
func (u *unlinker) noteWrites(writes []keyedWrite) {
	var deleted []statemachine.Interval
	for _, w := range writes {
		if w.value == nil && isHeld(w.key) {
			deleted = append(deleted, statemachine.Only(w.key))
		}
	}
	u.note(deleted)
}

// boundTornFiles finds the keys of the files that a crash has torn, with one scan of their bucket. Otherwise each would cost that at every release.
func (u *unlinker) boundTornFiles(ctx context.Context) {
	s := u.store
	for bucket, ids := range s.runs.Unbounded() {
		bounds := map[runs.ID]statemachine.Interval{}
		err := s.scanPointers(statemachine.WholeBucket(bucket), func(key []byte, p runs.Pointer) bool {
			if slices.Contains(ids, p.File) {
				bounds[p.File] = statemachine.Interval{Start: cmp.Or(bounds[p.File].Start, string(key)), End: string(key) + "\x00"}
			}
			return ctx.Err() == nil
		})
		if err != nil || ctx.Err() != nil {
			continue
		}
		for _, id := range ids {
			s.runs.Bound(id, cmp.Or(bounds[id], statemachine.Only(bucket)))
		}
	}
}

func (u *unlinker) run(ctx context.Context) {
	u.boundTornFiles(ctx)
	for {
		if _, leaving := u.store.runs.Leaving(nil); leaving == 0 {
			select {
			case <-u.wake:
			case <-ctx.Done():
			}
		}
		if u.pause(ctx) != nil {
			return
		}
		u.judge(ctx)
		u.bury()
		u.flushIfDue()
		u.unlink(ctx)
	}
}

// pause lets deletions gather. It ends early with the flush that has been asked for, which takes no rests meanwhile.
func (u *unlinker) pause(ctx context.Context) error {
	if u.flushing == nil {
		return wait.For(ctx, reclaimPause)
	}
	u.store.pacer.hurrying(func() {
		select {
		case <-u.flushing:
			u.flushing, u.flushedTo = nil, u.flushesTo
		case <-time.After(reclaimPause): // on a full disk, the flush may be waiting for an unlink
		case <-ctx.Done():
		}
	})
	return ctx.Err()
}

// judge looks for a pointer to each suspect. A bad block counts as one.
func (u *unlinker) judge(ctx context.Context) {
	s := u.store
	for _, suspect := range s.runs.Suspects() {
		if _, dead := u.dead[suspect.ID]; dead || ctx.Err() != nil {
			continue
		}
		used := false
		err := s.scanPointers(suspect.Keys, func(_ []byte, p runs.Pointer) bool {
			used = p.File == suspect.ID
			return !used
		})
		if used || err != nil {
			s.runs.Acquit(suspect)
		} else {
			u.dead[suspect.ID] = deadFile{suspect.Bytes, s.nextSeqNum(), time.Now()}
		}
	}
}

// scanPointers yields those of an interval as it is now. It fails only for a bad block of a store that is known to be damaged.
func (s *Store) scanPointers(in statemachine.Interval, yield func(key []byte, p runs.Pointer) bool) error {
	iter, err := s.db.NewIter(new(pebble.IterOptions))
	s.check(err)
	err = scanWith(iter, in.Start, in.End, func(key, value []byte) bool {
		p, ok := runs.ParsePointer(key, value)
		return !ok || yield(key, p)
	})
	if closed := iter.Close(); err == nil {
		err = closed
	}
	return s.onlyBadBlock(err)
}

// bury passes on the files whose pointers no crash can bring back.
func (u *unlinker) bury() {
	for id, f := range u.dead {
		if f.seqNum <= max(u.flushedTo, u.store.fresh.flushed.Load()) {
			u.store.runs.Bury(id)
			delete(u.dead, id)
		}
	}
}

// flushIfDue waits for as long as the reclaimer would, so that one flush mostly serves both.
func (u *unlinker) flushIfDue() {
	if len(u.dead) == 0 || u.flushing != nil {
		return
	}
	var bytes int64
	var waited time.Duration
	for _, f := range u.dead {
		bytes, waited = bytes+f.bytes, max(waited, time.Since(f.foundAt))
	}
	s, patience := u.store, gatherLimit
	switch {
	case s.pacer.tight.Load() || s.pacer.shortage.cramped():
		patience = 0
	case bytes >= u.much:
		patience = 2 * reclaimPause
	case s.pacer.restNow(true) == 0:
		patience = quietAfter
	}
	if waited >= patience {
		var err error
		u.flushesTo = s.nextSeqNum()
		u.flushing, err = s.db.AsyncFlush()
		s.check(err)
	}
}

// unlink rests between files, since a file system that frees gigabytes at once holds up the log's syncs.
func (u *unlinker) unlink(ctx context.Context) {
	s := u.store
	ids, unsynced := s.runs.Removable()
	if unsynced {
		wait.Signal(s.runSyncer.wake)
	}
	for _, id := range ids {
		s.check(s.runs.Remove(id))
		if !s.pacer.stepping() || s.pacer.tight.Load() {
			continue
		}
		if wait.For(ctx, min(unlinkPause, unlinkTime/time.Duration(len(ids)))) != nil {
			return
		}
	}
}

// leavingRunBytes returns the size of the runs that have been released, and have yet to be unlinked.
func (s *Store) leavingRunBytes() int64 {
	marked, _ := s.sweeper.pending()
	bytes, _ := s.runs.Leaving(marked)
	return bytes
}

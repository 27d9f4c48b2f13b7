package store

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// reclaimPause lets deletions gather, and lets the database drop the files that they cover whole.
	reclaimPause = 500 * time.Millisecond
	// Giving space back takes a flush, and every few flushes the store rewrites a whole level, however small the flushes
	// were. So deletions that cover little are left to gather for longer. Under traffic they wait even if no more are coming.
	quietAfter, gatherLimit = 3 * time.Second, 30 * time.Second
	// burstTime is how long a node's replicas may take to apply one release. Deletions that are taken together can be coalesced.
	burstTime = 2 * time.Second
	// crampedPatience is how long a round waits for a compaction on a full disk, before it looks for deletions that need none.
	crampedPatience = 2 * time.Second
	// hurryAfter is how long a round's compactions may take rests.
	hurryAfter = 10 * time.Second
	// After overdueAfter they also keep their cores, since history must be gone within a minute even if those are never idle.
	overdueAfter = 15 * time.Second
	// A stretch is compacted if that frees minGainBytes, and a byte for every rewriteRatio that it reads.
	minGainBytes = 256 << 10
	rewriteRatio = 4
	// tightRewriteRatio replaces it while history is short of room, so that at most a sixteenth of its files is deleted records.
	tightRewriteRatio = 16
	// With room for fewer than shortStretches, a compaction may not fit.
	shortStretches = 4
	// maxDeletions is how many a stretch may have, however little they cover: each slows reads.
	maxDeletions = 1024
)

// reclaimer gives the disk back after range deletions, and where rows are [thinned]. Left alone, the database frees only the
// files that lie wholly under one, in a lower level; the rest waits for writes that may never come.
//
// It keeps its work in memory, and finds it again in the store's files after a restart.
type reclaimer struct {
	store *Store
	wake  chan struct{}

	shredded atomic.Bool // see [Store.TakeShredded]

	stretchBytes int64 // bounds one compaction, and so the spare disk that it needs
	edgeBytes    int64 // about how far the files at a stretch's two ends reach beyond it

	mu      sync.Mutex
	fresh   []statemachine.Interval
	thinned []thinned
	shreds  []shred    // those of fresh that must be compacted, however little that frees
	taken   []deletion // by the loop, which is gathering or freeing them
	left    []deletion // not worth freeing when the loop last looked

	sensitive atomic.Pointer[func(statemachine.Interval) bool] // see [Store.ShredDeletionsIf]

	waiting []statemachine.Interval // deleted, and not yet worth compacting; the loop's own
	owed    []shred                 // the shreds among those
	// mostGain has the bytes that each waiting deletion can have covered. Records that are written into its interval later are no gain.
	mostGain map[statemachine.Interval]int64
}

// stretch is a part of the store with some deletions close together.
type stretch struct {
	statemachine.Interval
	deleted []statemachine.Interval
}

func (s stretch) covers(in shred) bool { return s.Start <= in.Start && in.End <= s.End }

func newReclaimer(s *Store, unit int64) *reclaimer {
	return &reclaimer{
		store: s, wake: make(chan struct{}, 1), stretchBytes: 2 * unit, edgeBytes: unit / 2,
		mostGain: map[statemachine.Interval]int64{},
	}
}

func (r *reclaimer) run(ctx context.Context) {
	r.note(r.store.storedDeletions(ctx))
	if !r.store.cfg.Damaged {
		r.shred(r.store.markedShreds())
		r.noteStoredThinned()
	}
	if len(r.store.remnants()) > 0 {
		r.nudge()
	}
	for ctx.Err() == nil {
		select {
		case <-r.wake:
			r.round(ctx)
			r.store.forgetEmptyBuckets()
		case <-ctx.Done():
		}
	}
}

// note takes deletions that have been committed.
func (r *reclaimer) note(deleted []statemachine.Interval) {
	if len(deleted) > 0 {
		r.store.unlinker.note(deleted)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.fresh = append(r.fresh, deleted...)
		r.nudge()
	}
}

// outstanding returns the deletions whose room may not have been given back: those that are being freed, and those that are left for later.
func (r *reclaimer) outstanding() (freeing, left []deletion) {
	marked, _ := r.store.sweeper.pending()
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Concat(unmeasured(marked), unmeasured(r.fresh), r.taken), slices.Clone(r.left)
}

// publish sets what [reclaimer.outstanding] says of the deletions that the loop has.
func (r *reclaimer) publish(freeing, left []statemachine.Interval) {
	bounded := func(intervals []statemachine.Interval) (deleted []deletion) {
		for _, in := range intervals {
			deleted = append(deleted, deletion{in, r.mostGain[in]})
		}
		return deleted
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.taken, r.left = bounded(freeing), bounded(left)
}

func (r *reclaimer) tight() bool { return r.store.pacer.tight.Load() }

func (r *reclaimer) nudge() {
	wait.Signal(r.wake)
}

func (r *reclaimer) round(ctx context.Context) {
	if r.gather(ctx) != nil {
		return
	}
	byStart := func(a, b statemachine.Interval) int { return strings.Compare(a.Start, b.Start) }
	slices.SortFunc(r.waiting, byStart)
	r.waiting = r.store.coalesce(r.waiting, r.edgeBytes)
	r.exciseIfShort()
	r.oweRemnants()
	slices.SortFunc(r.waiting, byStart)
	r.boundGains()
	stretches := r.stretches()
	if first := slices.IndexFunc(stretches, func(s stretch) bool { return isHeld(s.Start) }); first > 0 && r.tight() {
		stretches = slices.Concat(stretches[first:], stretches[:first]) // history before the rows of replicas that have gone
	}
	var due, freeing, left []statemachine.Interval
	for _, s := range stretches {
		if r.worthwhile(s) {
			due, freeing = append(due, s.Interval), append(freeing, s.deleted...)
		} else {
			left = append(left, s.deleted...)
		}
	}
	r.publish(freeing, left)
	if len(due) == 0 {
		return
	}
	r.store.pacer.compactionGate.favor(due) // before the flush, at whose end Pebble asks how many compactions it may begin
	defer r.store.pacer.compactionGate.favor(nil)
	ended := make(chan struct{})
	defer close(ended)
	patience := hurryAfter
	if r.tight() {
		patience = 0
	}
	defer time.AfterFunc(patience, func() { r.store.pacer.hurrying(func() { <-ended }) }).Stop()
	defer time.AfterFunc(overdueAfter, func() {
		r.store.pacer.overdue.Store(true)
		<-ended
		r.store.pacer.overdue.Store(false)
	}).Stop()
	if r.dropCoveredFiles(ctx) != nil {
		return
	}
	r.waiting = nil
	failed := false
	for _, s := range stretches {
		if failed || !r.worthwhile(s) || !isHeld(s.Start) && r.historyIsUrgent() {
			r.waiting = append(r.waiting, s.deleted...)
		} else {
			failed = r.compact(ctx, s.Interval) != nil
			if failed {
				r.note(s.deleted) // the disk is full, or the store is closing; any other error fails the store
			} else {
				r.forgetShreds(s)
			}
		}
	}
	r.publish(nil, r.waiting)
}

// exciseIfShort frees the large deletions without a compaction, if the disk may have no room for one. That is not the
// usual way, because it leaves the deleted parts of the files at the two ends on the disk. See [reclaimer.oweRemnants].
func (r *reclaimer) exciseIfShort() {
	if r.hasRoomFor(shortStretches) {
		return
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(in statemachine.Interval) bool {
		excised := r.store.estimate(in) >= r.stretchBytes && r.store.exciseIfEmpty(in)
		if excised {
			r.forgetShreds(stretch{Interval: in})
			if !isHeld(in.Start) {
				r.store.ShredStates() // no deletion is left that could turn out to be sensitive
			}
		}
		return excised
	})
}

func (r *reclaimer) hasRoomFor(stretches int64) bool {
	disk, err := r.store.cfg.FS.GetDiskUsage(r.store.cfg.Dir)
	return !r.store.pacer.shortage.cramped() && (err != nil || int64(disk.AvailBytes) >= stretches*r.stretchBytes)
}

// historyIsUrgent reports whether new history waits for room, and another round would give some back.
func (r *reclaimer) historyIsUrgent() bool {
	waiting := r.store.WaitingHistoryBytes() > 0
	r.mu.Lock()
	defer r.mu.Unlock()
	return waiting && slices.ContainsFunc(r.fresh, func(in statemachine.Interval) bool { return isHeld(in.Start) })
}

// boundGains measures the deletions that have just begun to wait, and forgets those that no longer do.
func (r *reclaimer) boundGains() {
	memTables, history := int64(r.store.db.Metrics().MemTable.Size), r.store.UnflushedHistoryBytes()
	bounds := make(map[statemachine.Interval]int64, len(r.waiting))
	for _, in := range r.waiting {
		bound, known := r.mostGain[in]
		switch {
		case known:
		case isHeld(in.Start):
			bound = r.store.estimate(in) + history
		default:
			bound = r.store.estimate(in) + memTables
		}
		bounds[in] = bound
	}
	r.mostGain = bounds
}

// compact rewrites an interval part by part. A compaction keeps its inputs until it ends, so one of a wide interval could fill the disk.
// A part with a bad block is left as it is.
func (r *reclaimer) compact(ctx context.Context, in statemachine.Interval) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() { // Pebble's own compactions go first, and one that has no room is begun again for ever
		for wait.For(ctx, crampedPatience) == nil {
			if r.store.pacer.shortage.cramped() {
				giveUp()
			}
		}
	}()
	for _, part := range r.parts(in) {
		if err := r.store.db.Compact(ctx, []byte(part.Start), []byte(part.End), false); err != nil && !r.store.cfg.expects(err) {
			return err
		}
	}
	return nil
}

// parts cuts an interval at the starts of files, so that about stretchBytes of files begin in each part.
func (r *reclaimer) parts(in statemachine.Interval) (parts []statemachine.Interval) {
	levels, err := r.store.db.SSTables(pebble.WithKeyRangeFilter([]byte(in.Start), []byte(in.End)))
	r.store.check(err)
	files := slices.Concat(levels...)
	slices.SortFunc(files, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var size int64
	for _, f := range files {
		if start := string(f.Smallest.UserKey); size >= r.stretchBytes && in.Start < start && start < in.End {
			parts = append(parts, statemachine.Interval{Start: in.Start, End: start})
			in.Start, size = start, 0
		}
		size += int64(f.Size)
	}
	return append(parts, in)
}

// dropCoveredFiles flushes the deletions, and gives the database time to drop the files that they cover whole.
// A compaction that came sooner would read those files.
func (r *reclaimer) dropCoveredFiles(ctx context.Context) error {
	flushed, err := r.store.db.AsyncFlush()
	r.store.check(err)
	select {
	case <-flushed:
	case <-ctx.Done():
	}
	return wait.For(ctx, reclaimPause)
}

// gather moves deletions to waiting until they stop coming, cover much, or have waited long.
func (r *reclaimer) gather(ctx context.Context) error {
	var covered int64
	var last time.Time
	for began := time.Now(); ; {
		if err := wait.For(ctx, reclaimPause); err != nil {
			return err
		}
		r.mu.Lock()
		fresh := r.fresh
		r.fresh, r.taken = nil, append(r.taken, unmeasured(fresh)...)
		r.owed, r.shreds = append(r.owed, r.shreds...), nil
		r.mu.Unlock()
		for _, in := range fresh {
			delete(r.mostGain, in) // the same interval has been deleted again
			r.waiting, covered, last = append(r.waiting, in), covered+r.store.estimate(in), time.Now()
		}
		if gain := r.takeThinned(); gain > 0 {
			covered, last = covered+gain, time.Now()
		}
		quiet := time.Since(last) >= quietAfter && (last.IsZero() || r.store.pacer.restNow(true) == 0)
		much := (covered >= r.edgeBytes || r.tight()) && (len(fresh) == 0 || time.Since(began) >= burstTime)
		needed := r.tight() && r.store.WaitingHistoryBytes() > 0
		if much || quiet || needed || time.Since(began) >= gatherLimit {
			return nil
		}
	}
}

func (r *reclaimer) stretches() (all []stretch) {
	for _, in := range r.waiting {
		if len(all) == 0 || !r.reaches(all[len(all)-1].Start, in.End) {
			all = append(all, stretch{Interval: in})
		}
		last := &all[len(all)-1]
		last.End, last.deleted = max(last.End, in.End), append(last.deleted, in)
	}
	return all
}

// reaches reports whether one stretch may run from start to end. No file has two kinds of record.
func (r *reclaimer) reaches(start, end string) bool {
	return start[0] == end[0] && r.store.estimate(statemachine.Interval{Start: start, End: end}) <= r.stretchBytes
}

func (r *reclaimer) gain(s stretch, sizeOf func(statemachine.Interval) int64) (gain int64) {
	for _, in := range s.deleted {
		gain += min(sizeOf(in), r.mostGain[in])
	}
	return gain
}

func (r *reclaimer) worthwhile(s stretch) bool {
	if len(s.deleted) > maxDeletions || slices.ContainsFunc(r.owed, s.covers) || slices.ContainsFunc(s.deleted, r.isSensitive) {
		return true
	}
	read := min(r.store.estimate(s.Interval)+r.edgeBytes, r.store.estimate(spaceOf(s.Start[0])))
	if r.tight() && isHeld(s.Start) {
		return r.gain(s, r.store.share) > read/tightRewriteRatio
	}
	return r.gain(s, r.store.estimate) >= max(minGainBytes, read/rewriteRatio)
}

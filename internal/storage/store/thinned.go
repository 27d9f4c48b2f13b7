package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A purge deletes rows one by one. The database drops those only when later writes set off a compaction,
// so the [reclaimer] takes a stretch in which many have gone for a range deletion that covers that share of it.

// leastThinned is how many rows one commit must delete for that to be looked into.
const leastThinned = 16

// thinned is an interval from which some rows have been deleted.
type thinned struct {
	statemachine.Interval
	rows uint64
}

// thinnedBy returns what some writes, which are in key order, do to the rows.
func thinnedBy(writes []keyedWrite) (t thinned) {
	var last string
	for _, w := range writes {
		if w.value != nil || w.key[:1] != statemachine.RowSpace {
			continue
		}
		if t.rows == 0 {
			t.Start = w.key
		}
		last, t.rows = w.key, t.rows+1
	}
	if t.rows >= leastThinned {
		t.End = last + "\x00"
	}
	return t
}

func (r *reclaimer) noteThinned(t thinned) {
	if t.rows >= leastThinned {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.thinned = append(r.thinned, t)
		r.nudge()
	}
}

// noteStoredThinned finds what an earlier process had yet to reclaim.
func (r *reclaimer) noteStoredThinned() {
	for _, files := range r.store.filesIn(spaceOf(statemachine.RowSpace[0])) {
		for _, f := range files {
			in := statemachine.Interval{Start: string(f.Smallest.UserKey), End: string(f.Largest.UserKey) + "\x00"}
			r.noteThinned(thinned{in, f.Properties.NumDeletions - f.Properties.NumRangeDeletions})
		}
	}
}

// takeThinned has those intervals wait that may be worth compacting, and returns the bytes that they would give back.
func (r *reclaimer) takeThinned() (gain int64) {
	r.mu.Lock()
	fresh := r.thinned
	r.thinned = nil
	r.mu.Unlock()
	for _, t := range fresh {
		var bytes, rows float64 // a row may have a version in each level
		for _, files := range r.store.filesIn(t.Interval) {
			inLevel := 0.0
			for _, f := range files {
				share := float64(f.ApproximateSpanBytes) / float64(max(f.Size, 1))
				bytes, inLevel = bytes+float64(f.ApproximateSpanBytes), inLevel+share*float64(f.Properties.NumEntries-f.Properties.NumDeletions)
			}
			rows = max(rows, inLevel)
		}
		if rows > 0 && float64(t.rows*rewriteRatio) >= rows {
			r.mostGain[t.Interval] = int64(bytes * min(float64(t.rows)/rows, 1))
			r.waiting, gain = append(r.waiting, t.Interval), gain+r.mostGain[t.Interval]
		}
	}
	return gain
}

// filesIn returns each level's files that overlap an interval. It returns none if one cannot be read, which Pebble reports itself.
func (s *Store) filesIn(in statemachine.Interval) [][]pebble.SSTableInfo {
	levels, _ := s.db.SSTables(pebble.WithKeyRangeFilter([]byte(in.Start), []byte(in.End)), pebble.WithProperties(), pebble.WithApproximateSpanBytes())
	return levels
}

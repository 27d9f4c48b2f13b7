package store

import (
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// coalesce replaces each run of sorted deletions that has no record between them by a single deletion, if it covers least bytes.
//
// Pebble drops a file without reading it only if one deletion covers it whole. But each replica deletes just its
// own records, and between two replicas lie the keys of ranges that other nodes hold.
func (s *Store) coalesce(deleted []statemachine.Interval, least int64) (coalesced []statemachine.Interval) {
	view := s.View()
	defer view.Close()
	for len(deleted) > 0 {
		run, n := deleted[0], 1
		emptyTo := view.firstKey(statemachine.Interval{Start: run.Start, End: spaceOf(run.Start[0]).End})
		for ; n < len(deleted) && deleted[n].End <= emptyTo; n++ {
			run.End = max(run.End, deleted[n].End)
		}
		if n > 1 && s.estimate(run) >= least && s.deleteIfEmpty(run) {
			coalesced = append(coalesced, run)
		} else {
			coalesced = append(coalesced, deleted[:n]...)
		}
		deleted = deleted[n:]
	}
	return coalesced
}

// firstKey returns the first key in an interval, or its end if there is none. A bad block counts as a key at the start.
func (v *View) firstKey(in statemachine.Interval) string {
	first := in.End
	if v.TryScan(in.Start, in.End, func(key, _ []byte) bool { first = string(key); return false }) != nil {
		return in.Start
	}
	return first
}

// deleteIfEmpty deletes an interval that has no records, so no reader can see a difference. That also
// holds after a crash, since the deletion is flushed no sooner than the batches that emptied the interval.
func (s *Store) deleteIfEmpty(in statemachine.Interval) (deleted bool) {
	return s.ifEmpty(in, func() {}, func() { s.check(s.db.DeleteRange([]byte(in.Start), []byte(in.End), pebble.NoSync)) })
}

// exciseIfEmpty takes an interval that has no records out of the store's files, at every level. It writes no table, so it needs
// no room, and it ends the compactions that are in its way. It may be durable at once, so the batches that emptied the interval are flushed first.
// It may also queue behind a memtable, so the store is flushed afterwards too.
func (s *Store) exciseIfEmpty(in statemachine.Interval) (excised bool) {
	excised = s.ifEmpty(in, s.Flush, func() {
		s.check(s.db.Excise(context.Background(), pebble.KeyRange{Start: []byte(in.Start), End: []byte(in.End)}))
	})
	if excised {
		s.Flush()
	}
	return excised
}

// ifEmpty calls prepare if an interval has no records, and then act if it still has had none. No commit runs during act.
func (s *Store) ifEmpty(in statemachine.Interval, prepare, act func()) (acted bool) {
	s.watch.during(in, func() {
		view := s.View()
		acted = view.firstKey(in) == in.End
		view.Close()
		if acted {
			prepare()
		}
	}, func(written func(statemachine.Interval) bool) {
		acted = acted && !written(in)
		if acted {
			act()
		}
	})
	return acted
}

// watch notices commits to an interval while that is being searched, so that they need not wait for the search.
type watch struct {
	// importing is held by an import, and by a search. It is separate from the gate because an import may
	// wait for a flush. A search that was waiting for the gate behind it would hold up every commit.
	importing sync.Mutex

	gate     sync.RWMutex          // shared by commits
	interval statemachine.Interval // changes only while the gate is held alone

	mu      sync.Mutex // for commits
	written []string   // keys in the interval
}

// during calls search, and then act, which can ask what parts of an interval were written to meanwhile.
// No import runs during either, and no commit during act.
func (w *watch) during(in statemachine.Interval, search func(), act func(written func(statemachine.Interval) bool)) {
	w.importing.Lock()
	defer w.importing.Unlock()
	w.gate.Lock()
	w.interval = in
	w.gate.Unlock()
	search()

	w.gate.Lock()
	defer w.gate.Unlock()
	keys := w.written
	w.interval, w.written = statemachine.Interval{}, nil
	slices.Sort(keys)
	act(func(part statemachine.Interval) bool {
		i, _ := slices.BinarySearch(keys, part.Start)
		return i < len(keys) && keys[i] < part.End
	})
}

// commit calls add, which adds some writes to the database.
func (w *watch) commit(writes []keyedWrite, add func()) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	if in := w.interval; in.End != "" {
		w.mu.Lock()
		for _, k := range writes {
			if in.Start <= k.key && k.key < in.End {
				w.written = append(w.written, k.key)
			}
		}
		w.mu.Unlock()
	}
	add()
}

package ranges

import (
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
)

const (
	// mostRecentBytes bounds what one range keeps, where each version counts as versionOverhead more than its key and row.
	mostRecentBytes, versionOverhead = 8 << 20, 64
	// idleAges is how many calls of [Range.AgeRecent] a range goes on keeping versions after its last [PendingQuery].
	idleAges = 10
)

// recent has the versions that readers have lately seen replaced. It is only in the memory of a leader that is being read, so other ranges' writes pay nothing for it.
type recent struct {
	horizon  base.Timestamp // every write above it can be undone
	replaced []replaced     // in the order of their replacement
	bytes    int
	aged     int // how many of them were there at the last [Range.AgeRecent]
	idle     int // calls of that since the last look

	awaited map[base.Key]base.Timestamp // the highest timestamp at which a read has waited long for each key
}

type replaced struct {
	key base.Key
	Version
	until   base.Timestamp
	highest base.Timestamp // the highest until so far
}

// KeepsRecent reports whether the range is keeping versions. [Range.Begin] starts that.
func (r *Range) KeepsRecent() bool { return r.recent != nil }

func (r *Range) keepRecent() {
	if r.recent == nil {
		r.recent = r.newRecent()
	}
	r.recent.idle = 0
}

func (r *Range) newRecent() *recent {
	horizon := r.state.HighestWrite
	for _, l := range r.locks {
		horizon = max(horizon, l.shown().applied)
	}
	return &recent{horizon: horizon, awaited: map[base.Key]base.Timestamp{}}
}

// AgeRecent drops the versions that were there at its last call. Call it at intervals, for as long as [Range.KeepsRecent].
func (r *Range) AgeRecent() {
	k := r.recent
	for k.aged > 0 {
		k.dropOldest()
	}
	k.aged, k.idle = len(k.replaced), k.idle+1
	if k.idle > idleAges {
		r.recent = nil
		r.marks.blur()
	}
}

// note keeps a version that a write at ts replaces.
func (k *recent) note(key base.Key, old Version, ts base.Timestamp) {
	if k == nil {
		return
	}
	highest := ts
	if len(k.replaced) > 0 {
		highest = max(ts, k.replaced[len(k.replaced)-1].highest)
	}
	k.replaced = append(k.replaced, replaced{key, old, ts, highest})
	for k.bytes += versionOverhead + len(key) + len(old.Row); k.bytes > mostRecentBytes; {
		k.dropOldest()
	}
}

func (k *recent) dropOldest() {
	old := &k.replaced[0]
	k.horizon, k.bytes, k.aged = max(k.horizon, old.until), k.bytes-versionOverhead-len(old.key)-len(old.Row), max(k.aged-1, 0)
	*old, k.replaced = replaced{}, k.replaced[1:]
}

// since returns a tail of the versions that has all those which were replaced above ts.
func (k *recent) since(ts base.Timestamp) []replaced {
	return k.replaced[sort.Search(len(k.replaced), func(i int) bool { return k.replaced[i].highest > ts }):]
}

// awaitedByReads returns the undecided holders for which reads have waited long.
func (r *Range) awaitedByReads() (holders []holder) {
	if r.recent == nil {
		return nil
	}
	for key, ts := range r.recent.awaited {
		before := len(holders)
		if l := r.locks[key]; l != nil {
			holders = append(holders, filter(l.shown().undecided, func(h holder) bool { return h.mayCommitBy(ts) })...)
		}
		if len(holders) == before {
			delete(r.recent.awaited, key)
		}
	}
	return holders
}

package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/threads"
)

const (
	// mostBegun is how many compactions Pebble may begin while one is asked for.
	// Each holds several copies of the longest row, so a node with little memory begins fewer, down to a quarter.
	mostBegun = 16
	// Each compaction that has begun needs this many units of free disk. Until it ends, it keeps
	// every file that the store had when it began, even those that other compactions have replaced.
	unitsPerCompaction = 8
)

// compactionGate decides which of the compactions that have begun may write. The others stand still.
//
// Pebble begins a compaction that is asked for only when it has none of its own left to begin, and with rests those take
// minutes. So while the reclaimer waits, Pebble may begin them all, and those that free what the reclaimer wants go first.
type compactionGate struct {
	memory memory.Scale

	mu      sync.Mutex
	jobs    []job // the wanted ones, and then the others; each kind in the order in which they began
	desired []statemachine.Interval
	room    int // for how many the disk has room; zero if that is not known
}

// job is a compaction that has begun.
type job struct {
	id          int
	first, last string // of its input's keys
	file        string // that it is writing
	inputBytes  uint64
	outputs     int // how many files it has begun
	wanted      bool
}

// width is how many compactions may write at once when they take no rests.
func width() int { return max(1, min(threads.Cores()/2, 4)) }

// concurrency implements Pebble's CompactionConcurrencyRange. Pebble goes beyond lower only while it is far behind.
func (l *compactionGate) concurrency() (lower, upper int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lower = 1
	if len(l.desired) > 0 {
		lower = min(cmp.Or(l.room, mostBegun), l.memory.Count(2*mostBegun))
	}
	return lower, max(lower, width())
}

// fit lets only as many compactions begin for the reclaimer as a disk with some free units has room for, but at least one.
func (l *compactionGate) fit(freeUnits uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.room = int(min(max(freeUnits/unitsPerCompaction, 1), mostBegun))
}

// favor puts the compactions of some intervals first, until the next call.
func (l *compactionGate) favor(intervals []statemachine.Interval) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.desired = intervals
	l.rank()
}

func (l *compactionGate) rank() {
	for i := range l.jobs {
		j := &l.jobs[i]
		j.wanted = slices.ContainsFunc(l.desired, func(in statemachine.Interval) bool { return in.Start <= j.last && j.first < in.End })
	}
	slices.SortFunc(l.jobs, func(a, b job) int {
		switch {
		case a.wanted == b.wanted:
			return a.id - b.id
		case a.wanted:
			return -1
		}
		return 1
	})
}

func (l *compactionGate) begin(info pebble.CompactionInfo) {
	j := job{id: info.JobID}
	for _, level := range info.Input {
		for _, table := range level.Tables {
			if first := string(table.Smallest.UserKey); j.last == "" || first < j.first {
				j.first = first
			}
			j.inputBytes += table.Size
			j.last = max(j.last, string(table.Largest.UserKey))
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.jobs = append(l.jobs, j)
	l.rank()
}

func (l *compactionGate) noteFile(info pebble.TableCreateInfo) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.jobs, func(j job) bool { return j.id == info.JobID }); i >= 0 {
		l.jobs[i].file = info.Path
		l.jobs[i].outputs++
	}
}

func (l *compactionGate) end(info pebble.CompactionInfo) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.jobs = slices.DeleteFunc(l.jobs, func(j job) bool { return j.id == info.JobID })
}

// needs returns how much room the compaction that begins with a file may take. It is zero for a later file, and for a wanted compaction.
func (l *compactionGate) needs(file string) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.jobs, func(j job) bool { return j.file == file && j.outputs == 1 && !j.wanted }); i >= 0 {
		return l.jobs[i].inputBytes
	}
	return 0
}

// place returns how many compactions stand before the one that writes a file, and whether anyone may be waiting for it.
// A file of no compaction, such as a flush's, has none before it.
func (l *compactionGate) place(file string) (ahead int, awaited bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.jobs, func(j job) bool { return j.file == file }); i >= 0 {
		// If none is wanted, the one that is asked for has yet to begin, and waits for these.
		return i, l.jobs[i].wanted || len(l.desired) > 0 && !l.jobs[0].wanted
	}
	return 0, true
}

package machinestore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A replica applies one write at a time, so it would read one row at a time from a disk that can read many. Once two lookups in a row have
// waited for the disk, the rows of the next writes are therefore read side by side. Their values are thrown away: the command reads
// each again, from the caches, so nothing that was read too early can reach it. See journal/reading-ahead.md.

const (
	// slowLoad is longer than a lookup takes whose blocks are in memory.
	slowLoad = 150 * time.Microsecond
	// A replica has so many readers, and gives them so many rows at once. The blocks of those stay in the smallest node's cache.
	mostReaders, mostRowsAhead = 8, 256
	// A reader gives up after so many lookups in a row that were not slow.
	mostQuickLoads = 2
	// A row of largeRow bytes ends the reading ahead. Its lookup is slow without the disk, and each reader would hold several copies of it.
	largeRow = 128 << 10
)

type readAhead struct {
	machine statemachine.RowReader
	entry   *raftpb.Entry // that is being applied
	later   []raftpb.Entry
	listed  uint64 // the last entry whose rows have been put in keys
	keys    []string
	given   int          // so many of those are the latest readers'
	taken   atomic.Int32 // and they have begun so many
	readers sync.WaitGroup
	busy    atomic.Int32
	stopped atomic.Bool

	lastWasSlow bool
}

// Expect says which entry a machine is about to apply, and which come next. [Store.EndReadingAhead] must follow the last.
func (s *Store) Expect(machine statemachine.Machine, entry *raftpb.Entry, later []raftpb.Entry) {
	s.ahead.machine, _ = machine.(statemachine.RowReader)
	s.ahead.entry, s.ahead.later = entry, later
}

// EndReadingAhead returns once no reader uses the store.
func (s *Store) EndReadingAhead() {
	a := &s.ahead
	a.stopped.Store(true)
	a.readers.Wait()
	a.stopped.Store(false)
	a.machine, a.entry, a.later, a.keys, a.listed = nil, nil, nil, nil, 0
}

// load reads a record for a command.
func (s *Store) load(key string) ([]byte, error) {
	began := time.Now()
	value, err := s.Load(key)
	slow := err == nil && len(value) < largeRow && time.Since(began) >= slowLoad
	if slow && s.ahead.lastWasSlow { // one alone is often the tail of a quick disk, or a wait for the core
		s.readAheadOf(key)
	}
	s.ahead.lastWasSlow = slow
	return value, err
}

// readAheadOf starts readers for the rows that come after one, unless the last ones are still at work.
func (s *Store) readAheadOf(key string) {
	a := &s.ahead
	if a.machine == nil || a.busy.Load() > 0 {
		return
	}
	keys := a.after(key)
	for range min(len(keys), mostReaders) {
		a.busy.Add(1)
		a.readers.Go(func() {
			defer a.busy.Add(-1)
			s.warm(keys)
		})
	}
}

// warm reads the rows that no other reader takes, for as long as they need the disk.
func (s *Store) warm(keys []string) {
	for quick := 0; quick < mostQuickLoads && !s.ahead.stopped.Load(); {
		i := int(s.ahead.taken.Add(1)) - 1
		if i >= len(keys) {
			return
		}
		if _, known := s.Cached(keys[i]); known {
			continue
		}
		began := time.Now()
		value, _ := s.Load(keys[i]) // the command will meet any bad block itself
		if len(value) >= largeRow {
			return
		}
		quick++
		if time.Since(began) >= slowLoad {
			quick = 0
		}
	}
}

// after returns the next rows that no reader has taken. It decodes no entry twice.
func (a *readAhead) after(key string) []string {
	a.keys = a.keys[min(int(a.taken.Swap(0)), len(a.keys), a.given):]
	if a.listed < a.entry.Index {
		a.keys = nil
		a.list(a.entry)
	}
	a.keys = a.keys[slices.Index(a.keys, key)+1:]
	for i := int(a.listed - a.entry.Index); i < len(a.later) && len(a.keys) < mostRowsAhead; i++ {
		a.list(&a.later[i])
	}
	a.given = min(len(a.keys), mostRowsAhead)
	return a.keys[:a.given]
}

func (a *readAhead) list(e *raftpb.Entry) {
	a.listed = e.Index
	if e.Type == raftpb.EntryNormal && len(e.Data) > wire.ProposalIDLen {
		a.keys = append(a.keys, a.machine.RowsOf(e.Data[wire.ProposalIDLen:])...)
	}
}

package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// scheduler lets Pebble begin as many compactions as its own scheduler would, unless they are put off.
// No option can do that: Pebble fixes the depth at which level 0 is due when it opens, and asks for the concurrency only when its files change.
type scheduler struct {
	db             pebble.DBForCompaction
	wake, stopping chan struct{}
	granter        sync.WaitGroup
	putOff         atomic.Bool
	running        atomic.Int32
}

// postpone says whether compactions are put off. It must be called every so often, which also begins any that a race has left waiting.
func (s *scheduler) postpone(putOff bool) {
	s.putOff.Store(putOff)
	wait.Signal(s.wake)
}

// Register implements [pebble.CompactionScheduler].
func (s *scheduler) Register(_ int, db pebble.DBForCompaction) {
	s.db, s.wake, s.stopping = db, make(chan struct{}, 1), make(chan struct{})
}

// start is called once the database is open. Pebble does not unregister one that fails to open.
func (s *scheduler) start() {
	s.granter.Go(func() {
		for {
			select {
			case <-s.wake:
				s.grant()
			case <-s.stopping:
				return
			}
		}
	})
}

// grant begins one compaction, if one is waiting and may begin.
func (s *scheduler) grant() {
	if may, _ := s.TrySchedule(); !may {
		return
	}
	if waiting, _ := s.db.GetWaitingCompaction(); waiting && s.db.Schedule(s) {
		wait.Signal(s.wake)
	} else {
		s.running.Add(-1)
	}
}

// Unregister implements [pebble.CompactionScheduler].
func (s *scheduler) Unregister() {
	close(s.stopping)
	s.granter.Wait()
}

// TrySchedule implements [pebble.CompactionScheduler].
func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	for !s.putOff.Load() {
		running := s.running.Load()
		if int(running) >= s.db.GetAllowedWithoutPermission() {
			break
		}
		if s.running.CompareAndSwap(running, running+1) {
			return true, s
		}
	}
	return false, nil
}

// UpdateGetAllowedWithoutPermission implements [pebble.CompactionScheduler].
func (s *scheduler) UpdateGetAllowedWithoutPermission() { wait.Signal(s.wake) }

// Done implements [pebble.CompactionGrantHandle].
func (s *scheduler) Done() {
	s.running.Add(-1)
	wait.Signal(s.wake)
}

// Started implements [pebble.CompactionGrantHandle].
func (*scheduler) Started() {}

// MeasureCPU implements [pebble.CompactionGrantHandle].
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats implements [pebble.CompactionGrantHandle].
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

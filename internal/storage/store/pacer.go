package store

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	paceEvery = 250 * time.Millisecond
	// lookEvery is how often a compaction that stands still looks whether it may go on.
	lookEvery = 20 * time.Millisecond
	// Background work rests after each turn. The long rest leaves a flush or a compaction about a fifth of a core.
	longRest = 4 * turnLength
	// Rests are long up to calmSublevels in L0, and shrink evenly to nothing at busySublevels. Up to the last, writes go to the disk in steps.
	calmSublevels, busySublevels, urgentSublevels = dueSublevels + 2, dueSublevels + 6, dueSublevels + 10
	// Commits wait for compactions once level 0 has this many times the work at which one is due.
	stopFill = 12
	// One memtable fills while another is flushed. Once the store has the most that it may, the next one to fill stops all writes.
	calmMemTables, mostMemTables = 2, 4
	// leastFillTime is how long a memtable must last for a flush with rests to keep up.
	leastFillTime = 10 * time.Second
	// This many units of free disk, and this share of it, keep the node well clear of its disk guard.
	roomyUnits, roomyShare = 64, 50
)

// pacer slows flushes and compactions while there are requests to make way for, and nothing is pressing.
// At full speed each takes a whole core for seconds, and on a busy node the requests queue for the rest.
type pacer struct {
	asked          atomic.Bool  // a record has been read since the last check
	waiters        atomic.Int32 // how many callers wait for a flush or a compaction to end
	rest           atomic.Int64 // a time.Duration
	careful        atomic.Bool  // with the disk
	short          atomic.Bool  // the disk is
	tight          atomic.Bool  // see [Store.SetTight]
	overdue        atomic.Bool  // giving back deleted records is
	deep           atomic.Bool  // level 0 is, so commits wait
	compactionGate compactionGate

	shortage      shortage
	reads, writes diskCalls
}

// pressure is what decides the pace.
type pressure struct {
	asked     bool
	filling   bool // the memtables or the runs, and fast
	memTables int  // how many full ones' worth of memory they have
	diskShort bool
	sublevels int
	fill      float64 // the work in level 0 that no compaction has begun, by Pebble's own measure, in which one is due at 1
}

// careful reports whether work hands the disk one step at a time. That leaves it most of the disk, so even work in a hurry can.
func (p pressure) careful() bool {
	// A flush that somebody asks for adds a memtable too, and that is no sign of falling behind.
	backedUp := p.memTables >= mostMemTables || p.filling && p.memTables > calmMemTables
	return p.asked && !backedUp && !p.diskShort && p.sublevels <= urgentSublevels
}

func (p pressure) rest() time.Duration {
	if !p.careful() || p.filling || p.memTables > calmMemTables {
		return 0
	}
	const slope = busySublevels - calmSublevels
	return longRest * time.Duration(min(max(busySublevels-p.sublevels, 0), slope)) / slope
}

func (p *pacer) noteRequest() {
	if !p.asked.Load() {
		p.asked.Store(true)
	}
}

// hurrying calls f, which waits for a flush or for the compactions that the gate favors. Those take no rests meanwhile.
func (p *pacer) hurrying(f func()) {
	p.waiters.Add(1)
	defer p.waiters.Add(-1)
	f()
}

// restNow returns how long to rest after a turn, for work that someone may be waiting for, or for other work.
func (p *pacer) restNow(awaited bool) time.Duration {
	if p == nil || awaited && p.waiters.Load() > 0 {
		return 0
	}
	return time.Duration(p.rest.Load())
}

// pressing reports whether work should keep its core between turns. On a busy machine, work
// that gives way gets so little of a core that the disk would fill before its room came back.
func (p *pacer) pressing(awaited bool) bool {
	return p != nil && (p.short.Load() || awaited && (p.tight.Load() || p.overdue.Load()) && p.waiters.Load() > 0)
}

// awaitPlace returns when a file may be written, and reports whether someone may be waiting for it.
// Compactions that rest go one at a time, so that the pace is the same however many have begun.
func (p *pacer) awaitPlace(file string) (awaited bool) {
	for ; ; time.Sleep(lookEvery) {
		ahead, awaited := p.compactionGate.place(file)
		if ahead == 0 || ahead < width() && p.restNow(false) == 0 {
			return awaited
		}
	}
}

func (p *pacer) stepping() bool { return p != nil && p.careful.Load() }

// intake is how many bytes the store has been given. Flushes and runs are written side by side, each at its own pace.
type intake struct{ memTables, runs int64 }

func (s *Store) intake() intake {
	moved := s.runSyncer.moved.Load()
	return intake{s.Written() - moved, moved}
}

func (i intake) mostSince(earlier intake) int64 {
	return max(i.memTables-earlier.memTables, i.runs-earlier.runs)
}

func (p *pacer) run(ctx context.Context, s *Store, unit int64) {
	defer p.set(pressure{})
	// Replicas save in bursts, a few seconds apart, so the rate of writing is judged over longer than that.
	var written [leastFillTime / paceEvery]intake
	for i := 0; wait.For(ctx, paceEvery) == nil; i = (i + 1) % len(written) {
		now, total := pressure{asked: p.asked.Swap(false)}, s.intake()
		disk, err := s.cfg.FS.GetDiskUsage(s.cfg.Dir)
		if err == nil {
			p.compactionGate.fit(disk.AvailBytes / uint64(unit))
		}
		now.diskShort = err != nil || disk.AvailBytes < max(uint64(roomyUnits*unit), disk.TotalBytes/roomyShare)
		if now.asked || total != written[i] || p.deep.Load() {
			m := s.db.Metrics()
			size := s.options.MemTableSize
			now.filling, now.memTables = total.mostSince(written[i]) > int64(size), int((m.MemTable.Size+size-1)/size)
			now.sublevels, now.fill = int(m.Levels[0].Sublevels), m.Levels[0].FillFactor
			if now.sublevels >= busySublevels && m.Compact.NumInProgress == 0 && !now.diskShort {
				wait.Signal(s.staircase)
			}
		}
		written[i] = total
		p.set(now)
		setReadahead(s.options.Local.ReadaheadConfig, now.careful())
	}
}

func (p *pacer) set(now pressure) {
	p.rest.Store(int64(now.rest()))
	p.careful.Store(now.careful())
	p.short.Store(now.diskShort)
	p.deep.Store(now.fill >= stopFill)
}

// awaitCompactions holds a commit back while level 0 is too deep. Pebble could do that, but it would go on
// waiting when compactions have no room, and so would hold back the deletion that makes room.
//
// Only a measure by which Pebble picks compactions may decide this. The number of sublevels is none: see [Store.flatten].
func (p *pacer) awaitCompactions(logger *slog.Logger) {
	for warned := false; p.deep.Load() && !p.shortage.cramped(); warned = true {
		if !warned {
			logger.Warn("writes wait for the store", "reason", "level 0 is too deep")
		}
		time.Sleep(lookEvery)
	}
}

package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// scatter flushes about a megabyte of rows that lie all over the tables "a" and "b".
func scatter(s *Store, round int) {
	b, random := s.NewBuffer(), rand.NewChaCha8([32]byte{byte(round)})
	for i := range 1000 {
		value := make([]byte, 1000)
		_, _ = random.Read(value)
		b.Set(fmt.Sprintf("r%c%04d/%03d", "aab"[i%3], i, round), value)
	}
	b.Commit()
	s.Flush()
}

// noRoomToCompact has room for everything but a compaction.
type noRoomToCompact struct {
	*disktest.Small
	refuses *atomic.Bool
}

func (fs noRoomToCompact) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWrites && fs.refuses.Load() {
		return nil, syscall.ENOSPC
	}
	return fs.Small.Create(name, category)
}

func TestDeletingATableFreesADiskThatHasNoRoomToCompact(t *testing.T) {
	t.Parallel()
	const rounds = 15
	disk := noRoomToCompact{disktest.NewSmall(vfs.NewMem(), 64<<20, syscall.ENOSPC), new(atomic.Bool)}
	s := open(t, disk)
	disk.refuses.Store(true)
	for round := range rounds {
		scatter(s, round)
	}
	eventually(t, "a compaction to give up", s.pacer.shortage.cramped)
	for round := range 2 * stopSublevels { // as when each replica is removed with a flush of its own
		flushRound(s, round)
	}
	must.Equal(t, "level 0 is deep", s.Metrics().Levels[0].Sublevels >= stopSublevels, true)
	before, b := disk.Used(), s.NewBuffer()
	b.DeleteRange("ra", "rb")
	b.Commit()
	eventually(t, "the room to come back", func() bool { return disk.Used() < before*2/3 })
	must.Equal(t, "records", countRecords(s), rounds*333+2)

	disk.refuses.Store(false)
	eventually(t, "compactions to resume", func() bool { return s.Metrics().Levels[0].Sublevels <= dueSublevels })
	must.Equal(t, "records", countRecords(s), rounds*333+2)
}

// Pebble's measure leaves out the files of a compaction that is about to fail, so no story can keep a store in this state.
func TestNoCommitWaitsForCompactionsThatHaveNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pacer
		var passed atomic.Bool
		p.set(pressure{fill: stopFill})
		go func() {
			p.awaitCompactions(slog.New(slog.DiscardHandler))
			passed.Store(true)
		}()
		time.Sleep(time.Second)
		must.Equal(t, "whether it has passed while compactions have room", passed.Load(), false)
		p.shortage.failed.Store(new(time.Now()))
		time.Sleep(time.Second)
		must.Equal(t, "whether it has once one has failed", passed.Load(), true)
	})
}

func TestTheStoreTellsWhenOnlyItsCompactionsMeetAQuota(t *testing.T) {
	t.Parallel()
	for size, unseen := range map[int64]bool{32 << 20: false, 1 << 30: true} {
		disk := noRoomToCompact{disktest.NewSmall(vfs.NewMem(), size, syscall.ENOSPC), new(atomic.Bool)}
		s := open(t, disk)
		disk.refuses.Store(true)
		for round := range 2 * dueSublevels {
			scatter(s, round)
		}
		eventually(t, "a compaction to give up", s.pacer.shortage.cramped)
		must.Equal(t, "it is full, and at a quota", []bool{s.Full(), s.CompactionsMeetQuota()}, []bool{false, unseen})
		disk.refuses.Store(false)
		eventually(t, "compactions to resume", func() bool { return s.Metrics().Levels[0].Sublevels < dueSublevels })
		must.Equal(t, "it is still at a quota", s.CompactionsMeetQuota(), false)
	}
}

func TestACompactionThatDoesNotFitLeavesItsRoomToAFlush(t *testing.T) {
	t.Parallel()
	disk := disktest.NewSmall(vfs.NewMem(), 64<<20, syscall.ENOSPC)
	s := open(t, disk)
	for round := range dueSublevels - 1 {
		scatter(s, round)
	}
	disk.Size.Store(disk.Used() + 3<<19)
	must.Equal(t, "the compaction failed", s.db.Compact(t.Context(), []byte("a"), []byte("z"), false) != nil, true)
	scatter(s, dueSublevels)
	must.Equal(t, "records", countRecords(s), dueSublevels*1000)
}

func TestAStoreWhoseUnfinishedFilesFillItsDiskOpens(t *testing.T) {
	t.Parallel()
	disk := disktest.NewSmall(vfs.NewMem(), 64<<20, syscall.ENOSPC)
	s := openDoomed(disk)
	for round := range 3 {
		scatter(s.Store, round)
	}
	b := s.NewBuffer()
	b.DeleteRange("ra0100", "ra0500")
	b.Commit()
	must.Equal(t, "a part of each file was excised", s.exciseIfEmpty(statemachine.Interval{Start: "ra0100", End: "ra0500"}), true)
	want := countRecords(s.Store)
	must.Do(s.Close())
	orphan := must.Get(disk.Create("store/000999.sst", compactionWrites))
	must.Get(orphan.Write(make([]byte, 1<<20)))
	must.Do(orphan.Close())
	disk.Size.Store(disk.Used())

	must.Do(MakeRoom(disk, "store", slog.New(slog.DiscardHandler)))
	must.Equal(t, "the room made", disk.Size.Load()-disk.Used(), 1<<20)
	must.Equal(t, "the records", countRecords(open(t, disk)), want)
}

func TestAnExcisionLeavesWhatACrashWouldBringBack(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := open(t, disk)
	scatter(s, 0)
	must.Equal(t, "rows were excised", s.exciseIfEmpty(statemachine.Interval{Start: "ra", End: "rb"}), false)
	b := s.NewBuffer()
	b.DeleteRange("ra", "rb")
	b.Set("cdeleted", []byte("yes"))
	b.Commit()
	must.Equal(t, "their place was excised", s.exciseIfEmpty(statemachine.Interval{Start: "ra", End: "rb"}), true)
	must.Equal(t, "the records after a power cut", scanStore(open(t, disk.CrashClone(vfs.CrashCloneCfg{}))), scanStore(s))
}

// unmeasurable is a disk that does not say how full it is.
type unmeasurable struct{ vfs.FS }

func (unmeasurable) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, syscall.EIO }

func TestAStoreOutlivesAnErrorThatPebbleSurvives(t *testing.T) {
	t.Parallel()
	s := open(t, unmeasurable{vfs.NewMem()})
	flushRound(s, 1)
	flushRound(s, 2)
	compactAll(t, s)
	must.Equal(t, "records", countRecords(s), 2)
}

func countRecords(s *Store) (n int) {
	view := s.View()
	defer view.Close()
	view.Scan("a", "z", func(_, _ []byte) bool { n++; return true })
	return n
}

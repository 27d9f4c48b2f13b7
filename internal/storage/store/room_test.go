package store

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// shortFS is a disk of 256 MiB, of which a tenth is free.
type shortFS struct{ vfs.FS }

func (shortFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: 25 << 20}, nil
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func TestOnAShortDiskNoCompactionBeginsOnlyToStandStill(t *testing.T) {
	t.Parallel()
	s := open(t, shortFS{vfs.NewMem()})
	s.pacer.compactionGate.favor([]statemachine.Interval{spaceOf('h')})
	eventually(t, "the limit to fall", func() bool {
		lower, upper := s.options.CompactionConcurrencyRange()
		return lower == 1 && upper == width()
	})
}

// The store is stopped each time that it is about to finish or unlink a table, which is when it takes most room.
func TestTheRoomThatFreeingTakesIsKnownToBeComingBack(t *testing.T) {
	t.Parallel()
	var watched atomic.Pointer[Store]
	stops, resume := make(chan struct{}), make(chan struct{})
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if watched.Load() != nil && strings.HasSuffix(op.Path, ".sst") && (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpRemove) {
			select {
			case stops <- struct{}{}:
				<-resume
			case <-t.Context().Done():
			}
		}
		return nil
	})))
	storeRecords(t, s)
	size := func() int64 { return fileBytes(s.cfg.FS, s.cfg.Dir) }
	eventually(t, "the store to settle", func() bool { return s.ReturningBytes() == 0 })
	const slack = records * recordBytes / 20
	before, b := size(), s.NewBuffer()
	for i := 0; i < records; i += 1000 {
		b.DeleteRange(recordKey(i), recordKey(i+500))
	}
	watched.Store(s)
	s.SetTight(true)
	b.Commit()

	var peak int64
	eventually(t, "half of the files to go", func() bool {
		select {
		case <-stops:
			// Another file may be written or unlinked meanwhile, so this takes the lesser size.
			first, returning, second := size(), s.ReturningBytes(), size()
			peak = max(peak, first)
			if min(first, second)-returning > before/2+slack {
				t.Errorf("the files have %d bytes, of which %d are said to come back; about %d will stay", first, returning, before/2)
			}
			resume <- struct{}{}
		default:
		}
		return size() < before/2+slack && s.ReturningBytes() == 0
	})
	if peak < before+slack {
		t.Errorf("the files grew only from %d to %d bytes, so this shows nothing", before, peak)
	}
}

func TestDeletedHistoryIsCountedOnceAndNeverIncludesLaterRecords(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem())
	s.stop()
	s.background.Wait()
	r := s.reclaimer
	r.waiting = []statemachine.Interval{spaceOf('h')} // as when a replica is installed
	r.boundGains()
	r.publish(nil, r.waiting)
	storeRecords(t, s)
	must.Equal(t, "deleted before it was written", s.DeletedHistoryBytes(), 0)

	half := statemachine.Interval{Start: recordKey(0), End: recordKey(records / 2)}
	r.note([]statemachine.Interval{half, half, {Start: recordKey(10), End: recordKey(records / 4)}})
	must.Equal(t, "deleted three times over", s.DeletedHistoryBytes(), s.estimate(half))
}

func TestWorkGivesWayUnlessTheDiskNeedsIt(t *testing.T) {
	var p pacer
	p.set(pressure{asked: true, sublevels: urgentSublevels + 1})
	must.Equal(t, "with room", p.pressing(true), false)
	p.tight.Store(true)
	must.Equal(t, "with little room for history, while nobody waits", p.pressing(true), false)
	p.hurrying(func() {
		must.Equal(t, "awaited work, and other work", []bool{p.pressing(true), p.pressing(false)}, []bool{true, false})
	})
	p.set(pressure{diskShort: true})
	must.Equal(t, "on a short disk", p.pressing(false), true)
}

func TestManySmallDeletionsCountForNoMoreThanTheyCover(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem())
	s.stop()
	s.background.Wait()
	storeRecords(t, s)
	b, rng := s.NewBuffer(), rand.New(rand.NewPCG(1, 2))
	for i := 0; i < records; i += 10 { // one record in ten, where a block has eight
		at := i + rng.IntN(10)
		b.DeleteRange(recordKey(at), recordKey(at)+"~")
	}
	b.Commit()
	if deleted, files := s.DeletedHistoryBytes(), s.HistoryFileBytes(); deleted < files/20 || deleted > files/5 {
		t.Errorf("%d of %d bytes count as deleted, and a tenth were", deleted, files)
	}
}

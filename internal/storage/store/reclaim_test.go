package store

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const records, recordBytes = 8000, 1000

func recordKey(i int) string { return fmt.Sprintf("h%05d", i) }

// fileBytes is what du shows for a store.
func fileBytes(fs vfs.FS, dir string) (bytes int64) {
	for _, name := range must.Get(fs.List(dir)) {
		if info, err := fs.Stat(fs.PathJoin(dir, name)); err == nil { // or else it has just been deleted
			bytes += info.Size()
		}
	}
	return bytes
}

// storeRecords leaves records that do not compress in the store's lowest level.
func storeRecords(t *testing.T, s *Store) {
	b, random := s.NewBuffer(), rand.NewChaCha8([32]byte{})
	for i := range records {
		value := make([]byte, recordBytes)
		_, _ = random.Read(value)
		b.Set(recordKey(i), value)
	}
	b.Commit()
	compactAll(t, s)
}

// deleteMost deletes nine records in ten, and covers no file whole.
func deleteMost(s *Store) {
	b := s.NewBuffer()
	for i := 0; i < records; i += 100 {
		b.DeleteRange(recordKey(i), recordKey(i+90))
	}
	b.Commit()
}

func leftByDeleteMost(i int) bool { return i%100 >= 90 }

// awaitTenth waits until the files have little more than a tenth of the records, and checks which those are.
func awaitTenth(t *testing.T, s *Store, left func(i int) bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); fileBytes(s.cfg.FS, s.cfg.Dir) > records*recordBytes/8; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a tenth of the records take %d bytes", fileBytes(s.cfg.FS, s.cfg.Dir))
		}
	}
	for i := range records {
		if kept := s.load(recordKey(i)) != nil; kept != left(i) {
			t.Fatalf("record %d: kept is %v", i, kept)
		}
	}
}

func TestDeletedRecordsLeaveAnIdleDisk(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	s := open(t, vfs.NewMem())
	storeRecords(t, s)
	deleteMost(s)
	awaitTenth(t, s, leftByDeleteMost)
}

func TestDeletedRecordsLeaveTheDiskAfterARestart(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	storeRecords(t, s)
	s.stop() // so that the crash comes before the reclaimer has done anything
	deleteMost(s)
	s.Flush()
	awaitTenth(t, open(t, fs.CrashClone(vfs.CrashCloneCfg{})), leftByDeleteMost)
}

func TestABusyNodeFreesALittleHistoryWhileItKeepsMore(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem())
	storeRecords(t, s)
	s.stop()
	s.background.Wait() // so that the test alone sets the pace
	s.pacer.set(pressure{asked: true})
	deleteMost(s)
	s.reclaimer.waiting, s.reclaimer.fresh = s.reclaimer.fresh, nil // as if they had gathered for long enough
	s.reclaimer.round(t.Context())
	awaitTenth(t, s, leftByDeleteMost)
}

func TestRecordsWrittenAfterADeletionAreNoReasonToCompactIt(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem())
	s.stop()
	s.background.Wait()
	r, whole := s.reclaimer, spaceOf('h')
	r.waiting = []statemachine.Interval{whole}
	r.boundGains()
	storeRecords(t, s)
	r.boundGains()
	must.Equal(t, "worth compacting", r.worthwhile(r.stretches()[0]), false)
}

func TestAWideIntervalIsCompactedInBoundedParts(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem())
	s.stop()
	s.background.Wait()
	b, random := s.NewBuffer(), rand.NewChaCha8([32]byte{})
	for i := range records {
		value := make([]byte, recordBytes)
		_, _ = random.Read(value)
		b.Set(recordKey(i), value)
		if i%400 == 399 {
			b.Commit()
			s.Flush()
			must.Do(s.db.Compact(t.Context(), []byte(recordKey(i-399)), []byte(recordKey(i)), false))
		}
	}
	r, whole := s.reclaimer, spaceOf('h')
	r.stretchBytes = records * recordBytes / 10
	next := whole.Start
	for _, part := range r.parts(whole) {
		must.Equal(t, "the start of a part", part.Start, next)
		next = part.End
		if s.estimate(part) > 2*r.stretchBytes {
			t.Errorf("the part from %s has %d bytes", part.Start, s.estimate(part))
		}
	}
	must.Equal(t, "the end of the last part", next, whole.End)
}

// slowCompactionsFS has plenty of room, and takes a while to begin the next file of a compaction.
type slowCompactionsFS struct {
	vfs.FS
	delay atomic.Int64 // a time.Duration
}

func (fs *slowCompactionsFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWrites {
		time.Sleep(time.Duration(fs.delay.Swap(0)))
	}
	return fs.FS.Create(name, category)
}

func (*slowCompactionsFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

func TestCleanupThatIsOverdueKeepsItsCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &slowCompactionsFS{FS: vfs.NewMem()}
		s := open(t, fs)
		storeRecords(t, s)
		fs.delay.Store(int64(30 * time.Second))
		deleteMost(s)
		time.Sleep(15 * time.Second)
		must.Equal(t, "it keeps its core while there is time", s.pacer.pressing(true), false)
		time.Sleep(10 * time.Second)
		must.Equal(t, "it does later, and other work does", []bool{s.pacer.pressing(true), s.pacer.pressing(false)}, []bool{true, false})
		awaitTenth(t, s, leftByDeleteMost)
		time.Sleep(time.Second)
		s.pacer.hurrying(func() { must.Equal(t, "a flush does afterwards", s.pacer.pressing(true), false) })
	})
}

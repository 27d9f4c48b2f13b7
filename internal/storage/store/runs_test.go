package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const oldRowBytes = 1000

func openLatest(t *testing.T, fs vfs.FS, damaged bool) *Store {
	s := must.Get(Open(latestConfig(fs, damaged)))
	t.Cleanup(func() { must.Do(s.Close()) })
	return s
}

// keep commits some rows to a bucket, from a replica of their own.
func keep(s *Store, bucket, first, end int) (modelRange, model) {
	r, kept, random := modelRange{first, end, s.NewBuffer()}, model{}, rand.NewChaCha8([32]byte{byte(bucket), byte(first)})
	for row := first; row < end; row++ {
		value := make([]byte, oldRowBytes)
		must.Get(random.Read(value[1:]))
		r.buffer.Set(oldKey(bucket, row), value)
		kept[oldKey(bucket, row)] = string(value)
	}
	r.buffer.Commit()
	return r, kept
}

func (r modelRange) release(bucket int) {
	r.buffer.Release(r.within(bucket))
	r.buffer.Commit()
}

func TestAReleasedSectionLeavesTheDiskAndNothingIsRewritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows, section = 100, 100 * oldRowBytes
		fs := roomyFS{vfs.NewMem()}
		s := openLatest(t, fs, false)
		var sections []modelRange
		for i := range 10 {
			r, _ := keep(s, 0, i*rows, (i+1)*rows)
			sections = append(sections, r)
		}
		s.Flush()
		inSections := func(bytes int64) int64 { return (bytes + section/2) / section }
		must.Equal(t, "sections in the database", inSections(s.heldTableBytes()), 0)
		must.Equal(t, "sections in the metric", inSections(s.DiskBytes(statemachine.HistorySpace[0])), 10)
		for gone, i := range rand.New(rand.NewPCG(1, 1)).Perm(10) {
			before := runFileNames(fs)
			sections[i].release(0)
			must.Equal(t, "sections that count as deleted", inSections(s.DeletedHistoryBytes()), 1)
			must.Equal(t, "sections that count as returning", inSections(s.ReturningBytes()), 1)
			time.Sleep(quietAfter + 3*reclaimPause)
			left := runFileNames(fs)
			must.Equal(t, "files, and sections", []int64{int64(len(left)), inSections(s.HistoryFileBytes())}, []int64{int64(9 - gone), int64(9 - gone)})
			must.Equal(t, "some file is new", slices.ContainsFunc(left, func(name string) bool { return !slices.Contains(before, name) }), false)
		}
	})
}

func TestAViewKeepsOnlyTheRunsThatItCanSee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := roomyFS{vfs.NewMem()}
		s := openLatest(t, fs, false)
		seen, want := keep(s, 0, 0, 20)
		view := s.View()
		later, _ := keep(s, 1, 0, 20)
		seen.release(0)
		later.release(1)
		time.Sleep(time.Minute)
		must.Equal(t, "files", len(runFileNames(fs)), 1)
		must.Equal(t, "the view is whole", maps.Equal(contents(view), want), true)
		view.Close()
		time.Sleep(2 * reclaimPause)
		must.Equal(t, "files afterwards", len(runFileNames(fs)), 0)
	})
}

func TestABusyStoreUnlinksALittleHistoryWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyTable(t)
		r, _ := keep(b.Store, 0, 0, 20)
		r.release(0)
		for range 40 * time.Second / busyTick {
			b.buffer.Cached(statemachine.RowSpace)
			time.Sleep(busyTick)
		}
		must.Equal(t, "files", len(runFileNames(b.cfg.FS)), 0)
	})
}

func TestRunsCountAgainstTheLimitOnHistory(t *testing.T) {
	s := openLatest(t, vfs.NewMem(), false)
	s.SetHistoryLimit(150 * oldRowBytes)
	keep(s, 0, 0, 100)
	must.Equal(t, "the limit is not counted twice", s.HistoryFileBytes()+s.UnflushedHistoryBytes() < 120*oldRowBytes, true)
	b, random := s.NewBuffer(), rand.NewChaCha8([32]byte{})
	for row := range 60 {
		value := make([]byte, oldRowBytes)
		must.Get(random.Read(value))
		b.Set(oldKey(1, row), value)
	}
	must.Equal(t, "more is admitted", b.Admit(), false)
}

func TestAFlushWaitsForRoomForItsRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		disk := vfs.NewCrashableMem()
		s := openLatest(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".run") {
				return syscall.ENOSPC
			}
			return nil
		})), false)
		full.Store(true)
		_, want := keep(s, 0, 0, 20)
		go s.Flush()
		time.Sleep(time.Minute)
		stored := func(s *Store) model {
			view := s.View()
			defer view.Close()
			return contents(view)
		}
		afterCrash := func() model { return stored(openLatest(t, disk.CrashClone(vfs.CrashCloneCfg{}), false)) }
		must.Equal(t, "the store says that it is full", s.Full(), true)
		must.Equal(t, "it serves the history", maps.Equal(stored(s), want), true)
		must.Equal(t, "records after a crash", len(afterCrash()), 0)
		full.Store(false)
		time.Sleep(time.Second)
		must.Equal(t, "all is durable once there is room", maps.Equal(afterCrash(), want), true)
	})
}

// storeOneRun returns the path of a closed store's only file of runs.
func storeOneRun(fs vfs.FS) (path string, want model) {
	s := must.Get(Open(latestConfig(fs, false)))
	_, want = keep(s, 0, 0, 10)
	s.Flush()
	must.Do(s.Close())
	return "store/runs/" + runFileNames(fs)[0], want
}

func TestNoFlippedBitInARunGivesAWrongValue(t *testing.T) {
	fs := vfs.NewMem()
	path, want := storeOneRun(fs)
	s, unnoticed := openLatest(t, fs, true), 0
	table := s.TableFiles()[len(s.TableFiles())-1]
	eachFlip(fs, path, func(int) {
		unread := 0
		for key, value := range want {
			found, err := s.tryLoad(key)
			if IsCorrupt(err) {
				unread++
			} else if string(found) != value {
				t.Fatalf("%q has a wrong value, with the error %v", key, err)
			}
		}
		must.Equal(t, "the scrubber agrees", IsCorrupt(s.ScrubTable(table, unpaced)), unread > 0)
		must.Equal(t, "at most one value is lost", unread <= 1, true)
		unnoticed += 1 - unread
	})
	must.Equal(t, "only the trailer holds no value", unnoticed, 2*len(oldKey(0, 0))+1+12)
}

func TestABadRunIsDamageUntilItsValuesAreReplaced(t *testing.T) {
	overwrite := func(fs vfs.FS, path string, data []byte) {
		file := must.Get(fs.Create(path, vfs.WriteCategoryUnspecified))
		must.Get(file.Write(data))
		must.Do(file.Close())
	}
	for name, c := range map[string]struct {
		spoil      func(fs vfs.FS, path string)
		first, end int // of the rows that are lost
	}{
		"missing": {func(fs vfs.FS, path string) { must.Do(fs.Remove(path)) }, 0, 10},
		"short":   {func(fs vfs.FS, path string) { overwrite(fs, path, must.Get(readFile(fs, path))[:7*oldRowBytes+500]) }, 7, 10},
		"changed": {func(fs vfs.FS, path string) {
			data := must.Get(readFile(fs, path))
			data[3*oldRowBytes+500]++
			overwrite(fs, path, data)
		}, 3, 4},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			path, want := storeOneRun(fs)
			c.spoil(fs, path)
			var lost []statemachine.Interval
			for row := c.first; row < c.end; row++ {
				lost = append(lost, statemachine.Only(oldKey(0, row)))
			}

			copied := vfs.NewMem()
			must.Get(vfs.Clone(fs, copied, "store", "store"))
			sound := openDoomed(copied)
			must.Equal(t, "a store that counts as sound fails", IsCorrupt(sound.failsDuring(t, func() { contents(sound.View()) })), true)

			s, scanned := openLatest(t, fs, true), 0
			view := s.View()
			err := view.TryScan(allBuckets.Start, allBuckets.End, func(key, value []byte) bool {
				scanned++
				must.Equal(t, "a scanned value is right", string(value) == want[string(key)], true)
				return true
			})
			view.Close()
			must.Equal(t, "a scan stops at the damage", []any{IsCorrupt(err), scanned}, []any{true, c.first})
			page := s.NewBuffer().Page(allBuckets, 1<<20)
			must.Equal(t, "a page's doubts", statemachine.Union(page.Tainted), lost)
			readable := maps.Clone(want)
			readable.clear(modelRange{first: c.first, end: c.end}.within(0))
			must.Equal(t, "it has the rest", maps.Equal(modelOf(page), readable), true)
			must.Equal(t, "its deletions", len(page.Deleted), 0)

			bad := slices.DeleteFunc(s.TableFiles(), func(table TableFile) bool { return !IsCorrupt(s.ScrubTable(table, unpaced)) })
			must.Equal(t, "bad files", len(bad), 1)
			must.Equal(t, "what is still needed", must.Get(s.Rewrite(bad[0])), lost)
			im := s.NewReplacement(lost)
			for _, in := range lost {
				must.Do(im.Set([]byte(in.Start), []byte(want[in.Start])))
			}
			must.Do(im.Finish())
			im.Commit()
			taints, err := s.Rewrite(bad[0])
			must.Equal(t, "doubts after mending", len(taints), 0)
			must.Do(errors.Join(err, s.ScrubTable(bad[0], unpaced)))
			view = s.View()
			defer view.Close()
			must.Equal(t, "all is back", maps.Equal(contents(view), want), true)
		})
	}
}

func TestAFileThatGrowsDuringAScrubPasses(t *testing.T) {
	s := openLatest(t, vfs.NewMem(), false)
	r, _ := keep(s, 0, 0, 20)
	s.Flush()
	for row := 20; row < 40; row++ {
		r.buffer.Set(oldKey(0, row), make([]byte, oldRowBytes))
	}
	r.buffer.Commit()
	must.Do(s.ScrubTable(s.runTables()[0], func(int) error { return s.syncRuns() }))
}

func TestTheKeysOfAFileWithATornEndAreFoundAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		path, want := storeOneRun(fs)
		file := must.Get(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		must.Get(file.WriteAt([]byte("half of a value"), must.Get(file.Stat()).Size()))
		must.Do(file.Close())
		s := openLatest(t, fs, false)
		time.Sleep(time.Minute)
		must.Equal(t, "its keys", s.runs.Within(allBuckets)[0].Keys, statemachine.Interval{Start: oldKey(0, 0), End: oldKey(0, 9) + "\x00"})
		view := s.View()
		defer view.Close()
		must.Equal(t, "its values are all there", maps.Equal(contents(view), want), true)
	})
}

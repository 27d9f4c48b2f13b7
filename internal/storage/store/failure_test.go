package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/coldread"
)

// doomed is a store that is never closed. As in a node, its Fail does not return.
type doomed struct {
	*Store
	failures chan error
}

func openDoomed(fs vfs.FS) doomed {
	failures := make(chan error)
	return doomed{must.Get(Open(Config{
		FS: fs, Dir: "store", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { failures <- err; select {} },
	})), failures}
}

// failsDuring runs f in the background, and returns what the store then fails with.
func (d doomed) failsDuring(t *testing.T, f func()) error {
	t.Helper()
	go f()
	select {
	case err := <-d.failures:
		return err
	case <-time.After(20 * time.Second):
		t.Fatal("the store did not fail")
		return nil
	}
}

// flushRound writes the same records each time, so that the files overlap.
func flushRound(s *Store, round int) {
	b := s.NewBuffer()
	for _, key := range []string{"ca", "cb"} {
		b.Set(key, fmt.Append(nil, strings.Repeat("x", 100), round))
	}
	b.Commit()
	s.Flush()
}

func compactAll(t *testing.T, s *Store) {
	_ = s.db.Compact(t.Context(), []byte("a"), []byte("z"), false)
}

// breakable returns a file system on which one kind of operation on tables fails, as often as failures says.
func breakable(kind errorfs.OpKind, with error) (_ vfs.FS, failures *atomic.Int64) {
	failures = new(atomic.Int64)
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasSuffix(op.Path, ".sst") && failures.Load() > 0 && failures.Add(-1) >= 0 {
			return with
		}
		return nil
	})), failures
}

func TestAStoreThatCannotUseItsFilesFails(t *testing.T) {
	flush := func(_ *testing.T, s *Store) { flushRound(s, 3) }
	importOne := func(_ *testing.T, s *Store) {
		im := s.NewImport()
		_ = errors.Join(im.Set([]byte("cz"), nil), im.Finish())
	}
	for name, tc := range map[string]struct {
		broken errorfs.OpKind
		work   func(*testing.T, *Store)
	}{
		"a flush cannot create":     {errorfs.OpCreate, flush},
		"a flush cannot write":      {errorfs.OpFileWrite, flush},
		"a flush cannot sync":       {errorfs.OpFileSyncData, flush},
		"a compaction cannot write": {errorfs.OpFileWrite, compactAll},
		"a compaction cannot read":  {errorfs.OpFileReadAt, compactAll},
		"an import cannot create":   {errorfs.OpCreate, importOne},
		"an import cannot write":    {errorfs.OpFileWrite, importOne},
		"a lookup cannot read":      {errorfs.OpFileReadAt, func(_ *testing.T, s *Store) { s.load("ca") }},
		"a scan cannot read":        {errorfs.OpFileReadAt, func(_ *testing.T, s *Store) { scanStore(s) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs, failures := breakable(tc.broken, syscall.EIO)
			s := openDoomed(fs)
			flushRound(s.Store, 1)
			flushRound(s.Store, 2)
			failures.Store(1 << 60)
			err := s.failsDuring(t, func() { tc.work(t, s.Store) })
			if !errors.Is(err, syscall.EIO) || IsCorrupt(err) != (tc.broken == errorfs.OpFileReadAt) {
				t.Fatalf("the store failed with %v, and IsCorrupt says %v", err, IsCorrupt(err))
			}
		})
	}
}

func TestADamagedStoreOpensAndTakesWritesThoughACompactionIsDue(t *testing.T) {
	fs, failures := breakable(errorfs.OpFileReadAt, syscall.EIO)
	cfg := Config{FS: fs, Dir: "store", CacheBytes: 1 << 20, Damaged: true, Logger: slog.New(slog.DiscardHandler), Fail: func(error) { select {} }}
	s := must.Get(Open(cfg))
	for round := range 2 * dueSublevels {
		flushRound(s, round)
	}
	must.Do(s.Close())

	failures.Store(1 << 60)
	compactions := make(chan int64)
	go func() {
		s := must.Get(Open(cfg))
		s.pacer.deep.Store(true)
		for round := range 2 * stopSublevels {
			flushRound(s, round)
		}
		metrics := s.Metrics().Compact
		compactions <- metrics.Count + metrics.NumInProgress
	}()
	select {
	case n := <-compactions:
		must.Equal(t, "compactions", n, 0)
	case <-time.After(time.Minute):
		t.Fatal("the store waits for a compaction that cannot read its files")
	}
}

func TestADamagedStoreOutlastsReclaimingABadBlock(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	fs, failures := breakable(errorfs.OpFileReadAt, syscall.EIO)
	s := doomed{failures: make(chan error)}
	s.Store = must.Get(Open(Config{
		FS: fs, Dir: "store", CacheBytes: 1 << 20, Damaged: true, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { s.failures <- err; select {} },
	}))
	flushRound(s.Store, 1)
	flushRound(s.Store, 2)
	failures.Store(1 << 60)
	ended := make(chan error)
	go func() {
		between := statemachine.Interval{Start: "caa", End: "cab"}
		s.estimate(between)
		s.deleteIfEmpty(between) // which holds the lock that imports need
		ended <- s.reclaimer.compact(t.Context(), spaceOf('c'))
	}()
	select {
	case err := <-s.failures:
		t.Fatalf("the store failed, and holds the database's lock: %v", err)
	case err := <-ended:
		must.Do(err)
	}
	flushRound(s.Store, 3)
}

// The imported record lies between two that are in a bad block, with or without a memtable in its way.
func TestADamagedStoreTakesAnImportBesideABadBlock(t *testing.T) {
	for _, unflushed := range []bool{false, true} {
		fs := vfs.NewMem()
		s := openDoomed(fs).Store
		flushRound(s, 1)
		must.Do(s.Close())
		for _, name := range must.Get(fs.List("store")) {
			if strings.HasSuffix(name, ".sst") {
				file := must.Get(fs.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified))
				must.Get(file.WriteAt([]byte("flip"), 10))
				must.Do(file.Close())
			}
		}
		d := doomed{failures: make(chan error)}
		s.cfg.Damaged, s.cfg.Fail = true, func(err error) { d.failures <- err; select {} }
		d.Store = must.Get(Open(s.cfg))
		if b := d.NewBuffer(); unflushed {
			b.Set("caa", []byte("old"))
			b.Commit()
		}
		im, ended := d.NewImport(), make(chan struct{})
		must.Do(errors.Join(im.Set([]byte("caa"), []byte("new")), im.Finish()))
		go func() { im.Commit(); close(ended) }()
		select {
		case err := <-d.failures:
			t.Fatalf("the import waits for good: %v", err)
		case <-time.After(20 * time.Second):
			t.Fatal("the import waits for a flush that cannot end")
		case <-ended:
		}
		must.Equal(t, "the record", string(d.load("caa")), "new")
		must.Do(d.Close())
	}
}

func TestADiskThatIsOutOfReachIsNotDamage(t *testing.T) {
	var gone atomic.Bool
	s := openDoomed(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if gone.Load() && (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileSync) {
			return syscall.EIO
		}
		return nil
	})))
	flushRound(s.Store, 1)
	gone.Store(true)
	if err := s.failsDuring(t, func() { s.load("ca") }); !errors.Is(err, syscall.EIO) || IsCorrupt(err) {
		t.Fatalf("the store failed with %v", err)
	}
}

func TestAReadOutlastsAPassingError(t *testing.T) {
	t.Parallel()
	fs, failures := breakable(errorfs.OpFileReadAt, syscall.EIO)
	s := open(t, fs)
	flushRound(s, 1)
	failures.Store(coldread.Rereads)
	must.Equal(t, "records", len(scanStore(s)), 2)
	must.Equal(t, "errors to come", failures.Load(), 0)
}

func TestAFlushOutlastsAFullDisk(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"create": errorfs.OpCreate, "write": errorfs.OpFileWrite, "sync": errorfs.OpFileSyncData} {
		for _, full := range []error{syscall.ENOSPC, syscall.EDQUOT} {
			t.Run(fmt.Sprint(name, "/", full), func(t *testing.T) {
				t.Parallel()
				const refusals = 3
				fs, failures := breakable(kind, full)
				s, began := open(t, fs), time.Now()
				failures.Store(refusals)
				flushRound(s, 1)
				must.Equal(t, "refusals to come", failures.Load(), 0)
				must.Equal(t, "it paused after each", time.Since(began) >= refusals*fullDiskPause, true)
				must.Equal(t, "records", len(scanStore(s)), 2)
			})
		}
	}
}

// The next start finds the manifest's last record in the page cache. It deletes the files
// that a compaction has replaced, and the node cuts its log behind what a flush has stored.
func TestWhatIsFoundAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	for name, work := range map[string]func(*testing.T, *Store){
		"flush":      func(_ *testing.T, s *Store) { flushRound(s, 3) },
		"compaction": compactAll,
	} {
		t.Run(name, func(t *testing.T) {
			fs := disktest.New()
			s := openDoomed(fs)
			flushRound(s.Store, 1)
			flushRound(s.Store, 2)
			fs.FailSyncs(func(path string) bool { return strings.Contains(path, "MANIFEST") })
			_ = s.failsDuring(t, func() { work(t, s.Store) })
			fs.FailSyncs(nil)

			before := must.Get(pebble.Peek("store", fs)).ManifestFilename
			restarted := openDoomed(fs)
			must.Equal(t, "Pebble has written a new manifest", must.Get(pebble.Peek("store", fs)).ManifestFilename != before, true)
			found := scanStore(restarted.Store)
			must.Do(restarted.Close()) // which waits until obsolete files are deleted
			must.Equal(t, "the records after a power cut", scanStore(open(t, fs.AfterPowerCut())), found)
		})
	}
}

func TestMissingAndShortFilesAreDamage(t *testing.T) {
	empty := func(fs vfs.FS, path string) error {
		return must.Get(fs.Create(path, vfs.WriteCategoryUnspecified)).Close()
	}
	for name, tc := range map[string]struct {
		files  string
		damage func(fs vfs.FS, path string) error
	}{
		"no table":       {".sst", vfs.FS.Remove},
		"an empty table": {".sst", empty},
		"no manifest":    {"store/MANIFEST", vfs.FS.Remove},
		"nothing":        {"", vfs.FS.RemoveAll},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			s := openDoomed(fs)
			flushRound(s.Store, 1)
			must.Do(s.Close())
			for _, name := range must.Get(fs.List("store")) {
				if path := "store/" + name; strings.Contains(path, tc.files) {
					must.Do(tc.damage(fs, path))
				}
			}
			s.cfg.MustExist = true
			if _, err := Open(s.cfg); !IsCorrupt(err) {
				t.Fatalf("opening it gave %v", err)
			}
		})
	}
}

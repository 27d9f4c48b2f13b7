// Package store keeps the state of all of a node's replicas in one Pebble database.
//
// The database has no write-ahead log: the Raft log is that. A crash loses a suffix of the
// batches, each of which holds a replica's records together with its applied index, and the
// replicas apply those commands again.
//
// A row is looked for in its replica's buffer, then in the row cache, and then in the database,
// through the replica's cursor if the files are known to have its latest version.
package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store/runs"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// Config says where a store lives.
type Config struct {
	FS         vfs.FS
	Dir        string
	MustExist  bool  // an empty folder is damage, and not a new store
	CacheBytes int64 // for memtables, blocks and rows together
	// Memory bounds the compactions that are under way.
	Memory memory.Scale
	// HistoryBytes, unless it is zero, is how much history the files should hold at most. See [Buffer.Admit] and [Store.Overshoots].
	HistoryBytes int64
	// Damaged says that the store has a bad block, and must serve until it is rebuilt. It then starts no compaction by itself,
	// because the one that met the block is still due, and [Open] would wait for it.
	Damaged bool
	// Version, unless it is nil, returns that of the node's folder.
	Version func() base.Version
	// Marks, unless it is nil, returns what the node has heard of its peers' logs. See [ReadMarks].
	Marks  func() []byte
	Logger *slog.Logger
	// Fail is called when the store cannot be read or written, other than for want of room. It must not return.
	Fail func(error)

	suspects *suspectBlocks // nil unless it is damaged
}

// Store is a node's database.
type Store struct {
	cfg       Config
	options   *pebble.Options
	db        *pebble.DB
	witness   *manifestWitness
	rows      *rowCache
	preloader *preloader
	fresh     *freshness
	patches   *patchCounts
	repeats   *repeatFilter
	reclaimer *reclaimer
	sweeper   *sweeper
	runs      *runs.Folder
	runSyncer runSyncer
	unlinker  *unlinker
	buckets   bucketSizes
	pacer     pacer
	watch     watch
	written   atomic.Int64
	live      atomic.Int64 // see [Store.WrittenLive]
	rotation  rotation
	unflushed unflushed
	overshoot overshoot
	quota     quota
	estimates estimates
	spares    spares
	archive   sync.Mutex    // held while that is open
	staircase chan struct{} // has a token when [Store.flatten] is due

	running    context.Context // ends on Close
	stop       context.CancelFunc
	background sync.WaitGroup
}

// IsCorrupt reports whether err means that stored data is damaged.
func IsCorrupt(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, errUnopenable) || errors.Is(err, errScrubbed) || errors.Is(err, errBadBlock) ||
		errors.Is(err, runs.ErrDamaged)
}

var errUnopenable = errors.New("the store is damaged, and its files have been left as they are")

// blameFiles marks the error of a start as damage, unless the system has refused something. Pebble calls only some damage corruption.
func blameFiles(dir string, err error) error {
	if isRefusal(err) {
		return fmt.Errorf("open the store in %s: %w", dir, err)
	}
	return fmt.Errorf("%w: %s: %w", errUnopenable, dir, err)
}

func isRefusal(err error) bool {
	_, fromSystem := errors.AsType[syscall.Errno](err)
	return fromSystem && !errors.Is(err, fs.ErrNotExist) && !IsCorrupt(err)
}

// openDatabase lets Pebble at the files only if it would delete nothing that is needed.
func (s *Store) openDatabase() (err error) {
	s.witness = &manifestWitness{FS: s.options.FS, dir: s.cfg.Dir, logger: s.cfg.Logger, plain: s.cfg.FS, marks: s.cfg.marks}
	if _, err := s.cfg.FS.Stat(s.cfg.Dir); !errors.Is(err, fs.ErrNotExist) {
		if s.witness.noted, err = checkManifest(s.options.FS, s.cfg.Dir); err != nil {
			return err
		}
		s.witness.durable = s.witness.noted // Pebble may begin a new manifest only at its next change
		if err := errors.Join(dropBadOptions(s.cfg, s.options), s.witness.swapRewritten()); err != nil {
			return err
		}
		if err := s.revealDeletions(); err != nil {
			return err
		}
	}
	s.options.FS, s.options.EventListener.ManifestCreated = s.witness, s.witness.makeCurrent
	s.db, err = pebble.Open(s.cfg.Dir, s.options)
	return err
}

// Open opens or creates a store.
func Open(cfg Config) (*Store, error) {
	if cfg.Damaged {
		cfg.suspects = new(suspectBlocks)
	}
	unit := unitBytes(cfg)
	s := &Store{cfg: cfg, patches: newPatchCounts(), repeats: newRepeatFilter(), preloader: newPreloader(), sweeper: newSweeper()}
	s.buckets.least, s.buckets.written = unit/largeBucketPart, map[string]int64{}
	s.pacer.compactionGate.memory = cfg.Memory
	s.staircase = make(chan struct{}, 1)
	s.options = options(cfg, unit, &s.pacer, &s.buckets)
	s.reclaimer = newReclaimer(s, unit)
	s.unlinker = newUnlinker(s, unit)
	if err := s.openRuns(unit); err != nil {
		return nil, blameFiles(cfg.Dir, err)
	}
	s.quota.limit.Store(cfg.HistoryBytes)
	s.fresh = newFreshness(s.options.MemTableSize)
	s.options.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		cfg.checkJob(info.Err)
		cfg.Logger.Debug("flushed", "what", info)
		s.fresh.noteFlush(info)
		s.patches.reset()
		s.unflushed.after(s.fresh.flushed.Load())
		s.reclaimer.nudge()
	}
	s.options.Cache = newBlockCache(s.options)
	defer s.options.Cache.Unref() // the database has its own reference
	err := s.openDatabase()
	if err != nil {
		return nil, blameFiles(cfg.Dir, err)
	}
	if err := s.clearImports(); err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	if s.rows, err = newRowCache(cfg.CacheBytes - s.options.CacheSize); err != nil {
		return nil, errors.Join(fmt.Errorf("open the store: %w", err), s.db.Close())
	}
	if rows := spaceOf(statemachine.RowSpace[0]); s.estimate(rows) > 0 {
		s.preloader.add(rows)
	}
	s.measureBuckets()
	s.running, s.stop = context.WithCancel(context.Background())
	s.background.Go(func() { s.reclaimer.run(s.running) })
	s.background.Go(func() { s.unlinker.run(s.running) })
	s.background.Go(func() { s.syncRunsEarly(s.running) })
	s.background.Go(func() { s.repeats.run(s.running, s) })
	s.background.Go(func() { s.preloader.run(s.running, s) })
	s.background.Go(func() { s.pacer.run(s.running, s, unit) })
	s.background.Go(func() { s.flatten(s.running) })
	s.background.Go(func() { s.fitBlockCache(s.running, s.options.Cache) })
	return s, nil
}

// Written returns how many bytes buffers have committed since the store was opened.
func (s *Store) Written() int64 { return s.written.Load() }

// Footprint returns the folder that has the store, and the size of its tables and runs.
func (s *Store) Footprint() (parent string, bytes int64) {
	return s.cfg.FS.PathDir(s.cfg.Dir), s.db.Metrics().Total().TablesSize + s.runs.Bytes() - s.runs.UnsyncedBytes()
}

// ReturningBytes estimates how much disk the store is about to give back. That is the second copies that compactions hold,
// the files that are replaced and not yet unlinked, and the deleted records that are being freed.
func (s *Store) ReturningBytes() int64 {
	freeing, _ := s.reclaimer.outstanding()
	deleted := s.covered(freeing) + s.leavingRunBytes() // first, so that a file that is dropped in between is counted twice and not missed
	m := s.db.Metrics()
	return deleted + m.Compact.InProgressBytes + int64(m.Table.ZombieSize+m.Table.ObsoleteSize)
}

// MemTableBytes returns about the most that the next flushes can write of what has been committed.
func (s *Store) MemTableBytes() int64 {
	return int64(s.db.Metrics().MemTable.Size) + s.runs.UnsyncedBytes()
}

// Flush makes everything that has been committed durable.
func (s *Store) Flush() { s.pacer.hurrying(func() { s.check(s.db.Flush()) }) }

// Close closes the store. What was not flushed is lost.
func (s *Store) Close() error {
	s.stop()
	s.background.Wait()
	return errors.Join(s.rows.release(), s.db.Close())
}

// Metrics returns the database's own figures.
func (s *Store) Metrics() *pebble.Metrics { return s.db.Metrics() }

func (s *Store) check(err error) {
	if err != nil {
		s.cfg.Fail(err)
	}
}

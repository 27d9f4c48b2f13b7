// Package store keeps the state of all of a node's replicas in one Pebble database.
//
// The database has no write-ahead log: the Raft log is that. A crash loses a suffix of the
// batches, each of which holds a replica's records together with its applied index, and the
// replicas apply those commands again.
package store

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/machine"
)

const minMemTableBytes = 2 << 20

// Config says where a store lives.
type Config struct {
	FS         vfs.FS
	Dir        string
	CacheBytes int64 // for memtables, blocks and rows together
	Logger     *slog.Logger
	// Fail is called when the store cannot be read or written. It must not return.
	Fail func(error)
}

// Store is a node's database.
type Store struct {
	cfg       Config
	options   *pebble.Options
	db        *pebble.DB
	rows      *rowCache
	fresh     *freshness
	repeats   *repeatFilter
	reclaimer *reclaimer
	pacer     pacer
	tail      tail
	written   atomic.Int64

	running    context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// IsCorrupt reports whether err means that stored data is damaged.
func IsCorrupt(err error) bool { return pebble.IsCorruptionError(err) }

// Open opens or creates a store.
func Open(cfg Config) (*Store, error) {
	unit := unitBytes(cfg)
	s := &Store{cfg: cfg, repeats: newRepeatFilter()}
	s.options = options(cfg, unit, &s.pacer)
	s.rows, s.reclaimer = newRowCache(cfg.CacheBytes-s.options.CacheSize), newReclaimer(s, unit)
	s.fresh = newFreshness(s.options.MemTableSize)
	s.options.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		s.fresh.noteFlush(info)
		s.reclaimer.nudge()
	}
	var err error
	if s.db, err = pebble.Open(cfg.Dir, s.options); err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	if err := s.clearImports(); err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	s.running, s.stop = context.WithCancel(context.Background())
	s.background.Go(func() { s.reclaimer.run(s.running) })
	s.background.Go(func() { s.repeats.run(s.running, s) })
	s.background.Go(func() { s.pacer.run(s.running, s, unit) })
	return s, nil
}

// unitBytes is the scale of the store's flushes and compactions. On a small disk it is smaller,
// so that one of them cannot use up the room in which the disk guard acts.
func unitBytes(cfg Config) int64 {
	const most = 64 << 20
	disk, err := cfg.FS.GetDiskUsage(cfg.FS.PathDir(cfg.Dir))
	if err != nil {
		return most // a file system in memory has no size
	}
	return int64(min(max(disk.TotalBytes/128, minMemTableBytes), most))
}

func options(cfg Config, unit int64, pacer *pacer) *pebble.Options {
	memTable := min(max(cfg.CacheBytes/8, 2*minMemTableBytes), unit)
	o := &pebble.Options{
		FS:                          yieldingFS{patientFS{cfg.FS}, pacer},
		Logger:                      logger{cfg},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		DisableWAL:                  true,
		CacheSize:                   cfg.CacheBytes/8 + 2*memTable, // memtables count against it
		MemTableSize:                uint64(memTable),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       6,
		L0StopWritesThreshold:       48,
		LBaseMaxBytes:               4 * unit,
		MaxOpenFiles:                8192,
		FlushDelayDeleteRange:       10 * time.Minute, // the reclaimer flushes sooner, if anything is to be gained
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(1, min(runtime.GOMAXPROCS(0)/2, 4)) },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { cfg.Fail(info.Details) },
		},
	}
	o.TargetFileSizes[0] = unit / 8
	for i := range o.Levels {
		o.Levels[i] = pebble.LevelOptions{
			BlockSize:    8 << 10,
			FilterPolicy: bloom.FilterPolicy(10),
			Compression:  func() *block.CompressionProfile { return block.SnappyCompression },
		}
	}
	o.Experimental.ReadSamplingMultiplier = -1 // scans must not set off compactions
	// No file mixes kinds of record, so that history goes by deleting files, not by rewriting rows.
	o.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		if len(start) == 0 {
			return pebble.SpanPolicy{}, nil, nil
		}
		return pebble.SpanPolicy{}, []byte{start[0] + 1}, nil
	}
	o.EnsureDefaults()
	return o
}

// Written returns how many bytes buffers have committed since the store was opened.
func (s *Store) Written() int64 { return s.written.Load() }

// DiskBytes estimates how much of the store's files one kind of record takes, deleted ones included.
func (s *Store) DiskBytes(space byte) int64 { return s.estimate(spaceOf(space)) }

func (s *Store) estimate(in machine.Interval) int64 {
	bytes, err := s.db.EstimateDiskUsage([]byte(in.Start), []byte(in.End))
	s.check(err)
	return int64(bytes)
}

// Flush makes everything that has been committed durable.
func (s *Store) Flush() { s.pacer.hurrying(func() { s.check(s.db.Flush()) }) }

// Close closes the store. What was not flushed is lost.
func (s *Store) Close() error {
	s.stop()
	s.background.Wait()
	s.rows.release()
	return s.db.Close()
}

// Metrics returns the database's own figures.
func (s *Store) Metrics() *pebble.Metrics { return s.db.Metrics() }

func (s *Store) check(err error) {
	if err != nil {
		s.cfg.Fail(err)
	}
}

// View is the store as it was at one moment. It is not safe for concurrent use.
type View struct {
	store *Store
	iter  *pebble.Iterator
}

// View opens a view. It keeps files from being deleted, so close it soon.
func (s *Store) View() *View {
	iter, err := s.db.NewIter(nil)
	s.check(err)
	return &View{s, iter}
}

// Scan implements [machine.Scanner].
func (v *View) Scan(start, end string, yield func(key, value []byte) bool) {
	v.iter.SetBounds([]byte(start), []byte(end))
	for ok := v.iter.First(); ok; ok = v.iter.Next() {
		value, err := v.iter.ValueAndErr()
		v.store.check(err)
		if !yield(v.iter.Key(), value) {
			break
		}
	}
	v.store.check(v.iter.Error())
}

// Close releases the view.
func (v *View) Close() { v.store.check(v.iter.Close()) }

type logger struct{ cfg Config }

func (l logger) Infof(format string, args ...any)  { l.cfg.Logger.Debug(fmt.Sprintf(format, args...)) }
func (l logger) Errorf(format string, args ...any) { l.cfg.Logger.Error(fmt.Sprintf(format, args...)) }
func (l logger) Fatalf(format string, args ...any) { l.cfg.Fail(fmt.Errorf(format, args...)) }

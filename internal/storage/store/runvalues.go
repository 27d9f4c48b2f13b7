package store

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store/runs"
	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// History never changes, so compacting it is all waste. A commit therefore appends its long values to [runs], and gives
// the database only their keys, with pointers. Readers get the values back. See journal/history-runs.md.

// runsSince is the version from which history's values may be in runs.
const runsSince base.Version = 6

const (
	// A shorter value costs compactions little more than its key does, and a read of its own would cost scans more.
	leastRunValueBytes = 64
	// A shorter run would cost more in syncing its file than it saves.
	leastRunBytes = 8 << 10
	// A file of runs ends at this part of the store's unit.
	runFilePart = 4
)

// runSyncer makes runs durable before the flush that has their pointers, and sooner if they take much memory.
type runSyncer struct {
	owed  atomic.Bool // to the flush that has begun
	wake  chan struct{}
	moved atomic.Int64 // the part of [Store.Written] that has gone to runs
}

func (s *Store) openRuns(unit int64) (err error) {
	cfg := s.cfg
	cfg.FS = countedFS{cfg.FS, &s.pacer.reads, &s.pacer.writes}
	s.runs, err = runs.Open(cfg.rereading(), cfg.FS.PathJoin(cfg.Dir, "runs"), unit/runFilePart)
	s.runSyncer.wake = make(chan struct{}, 1)
	s.options.FS = runsFirstFS{s.options.FS, s}
	s.options.EventListener.FlushBegin = func(pebble.FlushInfo) { s.runSyncer.owed.Store(true) }
	return err
}

func (s *Store) hasRuns() bool { return s.cfg.Version != nil && s.cfg.Version() >= runsSince }

// runsFirstFS syncs the runs before a flush makes its first file. Pebble holds no lock then, and has fixed what it will flush.
type runsFirstFS struct {
	vfs.FS
	store *Store
}

func (fs runsFirstFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if s := fs.store; category == flushWrites && s.runSyncer.owed.Load() {
		if err := (patientFS{pacer: &s.pacer, logger: s.cfg.Logger}).untilRoom(s.syncRuns); err != nil {
			return nil, err
		}
		s.runSyncer.owed.Store(false)
	}
	return fs.FS.Create(name, category)
}

func (fs runsFirstFS) Unwrap() vfs.FS { return fs.FS }

// syncRuns writes at the pace of a flush.
func (s *Store) syncRuns() error {
	return s.runs.Sync(func(file vfs.File, offset int64) io.Writer {
		return &yieldingFile{File: file, pacer: &s.pacer, name: "runs", turn: newTurn(&s.pacer), written: offset, handed: offset}
	})
}

func (s *Store) syncRunsEarly(ctx context.Context) {
	for {
		select {
		case <-s.runSyncer.wake:
		case <-ctx.Done():
			return
		}
		if err := s.syncRuns(); host.DiskIsFull(err) {
			_ = wait.For(ctx, fullDiskPause) // the next flush waits for the room
		} else {
			s.check(err)
		}
	}
}

// moveToRuns replaces the long values of history with pointers, among writes that are in order. It returns by how much that has shortened them.
// While the disk is far behind, values stay in the batch, so that the limit on memtables bounds the memory.
func (b *Buffer) moveToRuns(writes []keyedWrite) (moved int64) {
	s, memTable := b.store, int64(b.store.options.MemTableSize)
	if b.history < leastRunBytes || !s.hasRuns() || s.cfg.Damaged || s.runs.UnsyncedBytes() > 2*memTable {
		return 0
	}
	for len(writes) > 0 {
		bucket, shelved := statemachine.BucketOf(writes[0].key)
		n := 1
		for shelved && n < len(writes) && strings.HasPrefix(writes[n].key, bucket) {
			n++
		}
		if shelved {
			moved += b.appendRun(bucket, writes[:n])
		}
		writes = writes[n:]
	}
	s.runSyncer.moved.Add(moved)
	if s.runs.UnsyncedBytes() > memTable/2 {
		wait.Signal(s.runSyncer.wake)
	}
	return moved
}

func (b *Buffer) appendRun(bucket string, writes []keyedWrite) (moved int64) {
	var long []*keyedWrite
	var records []statemachine.Record
	for i, w := range writes {
		if len(w.value) >= leastRunValueBytes {
			long, records = append(long, &writes[i]), append(records, statemachine.Record{Key: w.key, Value: w.value})
			moved += int64(len(w.value))
		}
	}
	if moved < leastRunBytes {
		return 0
	}
	for i, pointer := range b.runs.Append(bucket, records) {
		long[i].value = pointer
		moved -= int64(len(pointer))
	}
	return moved
}

// follow returns the value that a record of the database stands for. That is good until the reader's next use.
func follow(reader *runs.Reader, key, stored []byte) ([]byte, error) {
	if pointer, ok := runs.ParsePointer(key, stored); ok {
		return reader.Read(key, pointer)
	}
	return stored, nil
}

// tryLoadFrom returns a record or nil.
func (s *Store) tryLoadFrom(db pebble.Reader, key string) ([]byte, error) {
	if !allBuckets.Contains(key) {
		return s.tryLoadStored(db, key)
	}
	reader := s.runs.NewReader()
	defer reader.Close()
	stored, err := s.tryLoadStored(db, key)
	if err != nil {
		return nil, err
	}
	value, err := follow(reader, []byte(key), stored)
	return bytes.Clone(value), s.onlyBadBlock(err)
}

// scan is [scanWith] for the values that the records stand for.
func (v *View) scan(iter *pebble.Iterator, start, end string, yield func(key, value []byte) bool) (unread error) {
	if !allBuckets.Overlaps(statemachine.Interval{Start: start, End: end}) {
		return scanWith(iter, start, end, yield)
	}
	err := scanWith(iter, start, end, func(key, value []byte) bool {
		value, unread = follow(v.runs, key, value)
		return unread == nil && yield(key, value)
	})
	return cmp.Or(unread, err)
}

// lengthOf returns about how long the value is that a record of the database stands for.
func lengthOf(key, stored []byte) int {
	if pointer, ok := runs.ParsePointer(key, stored); ok {
		return max(int(pointer.Length), leastRunValueBytes)
	}
	return len(stored)
}

// followPointers gives a merger the values of the pointers that it has found. A key whose value cannot be read is tainted.
func (s *Store) followPointers(m *merger, reader *runs.Reader) {
	read := func(key string, stored []byte) (value []byte, readable bool) {
		pointer, ok := runs.ParsePointer([]byte(key), stored)
		if !ok {
			return stored, true
		}
		value, err := reader.Read([]byte(key), pointer)
		if isRefusal(err) {
			s.cfg.Fail(err)
		}
		return bytes.Clone(value), err == nil
	}
	for key, all := range m.versions {
		if !allBuckets.Contains(key) {
			continue
		}
		v := slices.MaxFunc(all, func(a, b version) int { return cmp.Compare(a.seq, b.seq) })
		if value, readable := read(key, v.value); readable {
			v.value = value
			m.versions[key] = []version{v}
		} else {
			delete(m.versions, key)
			m.tainted = append(m.tainted, dated{statemachine.Only(key), v.seq})
		}
	}
	kept := m.all[:0]
	for _, candidate := range m.all {
		if value, readable := read(candidate.Key, candidate.Value); readable {
			candidate.Value = value
			kept = append(kept, candidate)
		}
	}
	m.all = kept
}

// Package raftlog is the write-ahead log that all of a node's Raft groups share, so that one sync
// serves them all. Entries stay in segment files; memory holds an index of them, and those that
// have not been applied yet.
//
// Invariants:
//   - An Append is one record. After a crash the log holds a prefix of the records written, which
//     includes all up to the last one synced.
//   - Memory changes only after its record is written, and by the code that replays that record.
//   - A segment is synced, and its successor exists, before it is sealed; the successor gets no
//     record until the seal is synced. So only the last segment in use can have a torn tail, and a
//     missing segment is always noticed.
//   - A segment's file goes on beyond its last record, so a file that was cut short is always noticed.
//   - The loss of a record that was attested is always noticed.
//   - A segment is removed only once a synced checkpoint holds all that is needed from it.
//   - An entry that is not known to have committed is discarded only by a record that holds a copy of it.
//   - Readers never wait for a write or a sync.
package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

var (
	// ErrCorrupt means that something which was synced is damaged or missing.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrFailed means that a sync has failed. The kernel may have dropped the unsynced pages, so
	// a later sync would prove nothing, and the log takes no more writes.
	ErrFailed = errors.New("raft log has failed")
	// ErrClosed means that the log has been closed.
	ErrClosed = errors.New("raft log is closed")
)

// Position names an entry.
type Position struct{ Index, Term uint64 }

// Write is a change to one group. Its parts take effect in the order Drop, Reset, HardState, Entries.
type Write struct {
	Range base.RangeID
	// Replica becomes the group's replica on a Reset, or if it has none.
	Replica base.ReplicaID
	// Reset discards all entries; the log continues after this position. The hard state stays.
	Reset *Position
	// Drop forgets the group.
	Drop bool
	// HardState replaces the group's, unless it is empty.
	HardState raftpb.HardState
	// Entries are consecutive, and replace all from the first one's index on. Their Data must not
	// be changed afterwards.
	Entries []raftpb.Entry
}

// Log is a node's Raft log. Append, Trim, Shed and Close take turns; all else is safe for concurrent use.
type Log struct {
	files *files
	marks marks
	seq   atomic.Uint64
	run   uint64 // as given to BeginRun
	track func(seq uint64) error

	cachedBytes atomic.Int64 // in all groups
	cacheLimit  int64

	mu     sync.RWMutex
	groups map[base.RangeID]*Group

	// Reused from one Append to the next.
	encoder encoder
	record  record
	staged  map[base.RangeID]bounds
	fresh   [][]raftpb.Entry
}

// Open opens the log in dir, or creates one. It drops a torn tail and makes the rest durable. Damage
// anywhere else, or a missing segment, is [ErrCorrupt]. segmentSize applies to segments from now on.
func Open(fs vfs.FS, dir string, segmentSize int64) (*Log, error) {
	if segmentSize <= segmentHeaderSize || segmentSize > maxRecordSize {
		return nil, fmt.Errorf("raft log: segment size %d is out of range", segmentSize)
	}
	l := newLog(fs, dir, segmentSize)
	if err := l.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log in %s: %w", dir, err), l.files.close())
	}
	return l, nil
}

func newLog(fs vfs.FS, dir string, segmentSize int64) *Log {
	return &Log{
		files:      newFiles(fs, dir, segmentSize),
		marks:      marks{byNode: make(map[base.NodeID]*base.Marks), changed: make(map[markKey]uint64)},
		cacheLimit: defaultCacheLimit,
		groups:     make(map[base.RangeID]*Group),
		staged:     make(map[base.RangeID]bounds),
	}
}

// Group returns a range's part of the log, which is empty if the range is unknown. The result
// stays valid when the group is dropped or reset.
func (l *Log) Group(id base.RangeID) *Group {
	l.mu.RLock()
	g := l.groups[id]
	l.mu.RUnlock()
	if g != nil {
		return g
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.groups[id] == nil {
		l.groups[id] = &Group{log: l, id: id}
	}
	return l.groups[id]
}

// Groups lists, in order, the groups that have been written to and not dropped since.
func (l *Log) Groups() []base.RangeID {
	return slices.DeleteFunc(l.storedGroups(), func(id base.RangeID) bool { return id == discardsGroup })
}

func (l *Log) storedGroups() []base.RangeID {
	l.mu.RLock()
	defer l.mu.RUnlock()
	var ids []base.RangeID
	for id, g := range l.groups {
		if g.isStored() {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// Seq counts the synced Appends that had writes. It shows only what is durable, so on an honest
// disk it never goes back: a peer that remembers a higher one proves that data was lost.
func (l *Log) Seq() uint64 { return l.seq.Load() }

// Track gives a function the Seq, and from then on each new one before [Log.Seq] shows it. If the function fails then, so does the log.
// Track takes turns with Append.
func (l *Log) Track(note func(seq uint64) error) error {
	if err := note(l.Seq()); err != nil {
		return err
	}
	l.track = note
	return nil
}

// Migrate moves on to a segment of the present version, after which earlier releases refuse the log. It takes turns with Append.
func (l *Log) Migrate() error {
	if l.files.active.version == formatVersion {
		return nil
	}
	return l.files.moveOn(l.Seq())
}

// Size returns the bytes in the segments that have not been trimmed.
func (l *Log) Size() int64 { return l.files.size.Load() }

// Append stores the writes, and the marks that have changed, atomically. With sync, they and all
// earlier ones are durable when it returns.
//
// After an error nothing has changed for readers. If the error says that the disk is full, the call can
// be repeated later; if it matches [ErrFailed], no call will succeed again.
func (l *Log) Append(writes []Write, sync bool) error {
	marks := l.marks.unsaved()
	if len(writes) == 0 && len(marks) == 0 {
		if sync {
			return l.files.sync()
		}
		return l.files.err
	}
	seq := l.Seq()
	if sync && len(writes) > 0 {
		seq = max(seq+1, l.run)
	}
	l.encoder.begin(seq, l.files.floor, marks)
	clear(l.staged)
	defer func() { clear(l.fresh); l.fresh = l.fresh[:0] }()
	var discarding []base.RangeID
	for _, w := range writes {
		if w.discardsFrom(l.stagedBounds(w.Range)) {
			discarding = append(discarding, w.Range)
		}
		var err error
		if w.Entries, err = l.stage(w); err != nil {
			return err
		}
		l.encoder.write(w)
		l.fresh = append(l.fresh, w.Entries)
	}
	if len(discarding) > 0 {
		copies, err := l.copyDiscards(writes, discarding)
		if err != nil {
			return err
		}
		if len(copies.Entries) > 0 {
			l.encoder.write(copies)
			l.fresh = append(l.fresh, nil) // they are not worth caching
		}
	}
	if err := l.files.makeRoom(l.Seq()); err != nil {
		return err
	}
	return l.commit(sync, l.fresh)
}

// bounds says that a group holds the entries in (compacted, last].
type bounds struct{ compacted, last uint64 }

// stagedBounds returns a group's, as the earlier writes of an Append leave them.
func (l *Log) stagedBounds(id base.RangeID) bounds {
	if b, ok := l.staged[id]; ok {
		return b
	}
	return l.Group(id).bounds()
}

// stage checks that w can follow the earlier writes of its Append, and returns its entries without
// any that are compacted already.
func (l *Log) stage(w Write) ([]raftpb.Entry, error) {
	b := l.stagedBounds(w.Range)
	if w.Drop {
		b = bounds{}
	}
	if w.Reset != nil {
		b = bounds{w.Reset.Index, w.Reset.Index}
	}
	entries := w.Entries
	for len(entries) > 0 && entries[0].Index <= b.compacted {
		entries = entries[1:]
	}
	for i := range entries {
		index := entries[i].Index
		if index != b.last+1 && (i > 0 || index > b.last) {
			return nil, fmt.Errorf("raft log: range %d: entry %d cannot follow entry %d", w.Range, index, b.last)
		}
		b.last = index
	}
	l.staged[w.Range] = b
	return entries, nil
}

// commit writes the encoder's record and applies it. If fresh is not nil, it holds the entries of
// each change, for the cache.
func (l *Log) commit(sync bool, fresh [][]raftpb.Entry) error {
	defer l.encoder.release()
	at, err := l.files.write(l.encoder.buf)
	if err != nil {
		return err
	}
	if sync {
		if err := l.files.sync(); err != nil {
			return err
		}
	}
	if err := l.record.decode(l.encoder.buf[recordHeaderSize:], at); err != nil {
		panic(fmt.Sprintf("raft log cannot decode its own record: %v", err))
	}
	if l.track != nil && l.record.seq != l.Seq() {
		if err := l.track(l.record.seq); err != nil {
			return l.files.fail(err)
		}
	}
	l.apply(&l.record, fresh)
	return nil
}

func (l *Log) apply(r *record, fresh [][]raftpb.Entry) {
	for i := range r.changes {
		var entries []raftpb.Entry
		if fresh != nil {
			entries = fresh[i]
		}
		l.Group(r.changes[i].group).apply(&r.changes[i], entries)
	}
	l.marks.saved(r.marks)
	l.files.floor = r.floor
	l.seq.Store(r.seq)
}

// Close syncs the log and closes its files.
func (l *Log) Close() error {
	if errors.Is(l.files.err, ErrClosed) {
		return nil
	}
	// One more record shows that the last real one was durable. Otherwise damage to that one would
	// look like a torn tail. Nothing depends on the extra record, so a full disk is no reason to fail.
	err := l.files.sync()
	if err == nil {
		l.encoder.begin(l.Seq(), l.files.floor, l.marks.unsaved())
		if closing := l.commit(true, nil); errors.Is(closing, ErrFailed) {
			err = closing
		}
	}
	return errors.Join(err, l.files.close())
}

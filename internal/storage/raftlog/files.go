package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/system/host"
)

const (
	spareName   = "spare"    // a trimmed segment that waits to be recycled
	stagingName = "next.tmp" // a segment whose header is not durable yet

	// reserve is allocated beyond a segment's size, so that a full disk has room for the
	// checkpoint that frees it.
	reserve = 2 << 20
	// Segments of up to smallSegmentBytes give their reserve back when they are sealed, or it would be much of a small disk.
	smallSegmentBytes, shortChain = 4 * reserve, 2

	// fillBytes is how far ahead of small records a file is filled with zeros.
	fillBytes = 256 << 10

	diskCategory = vfs.WriteCategoryUnspecified
)

// files is the chain of segment files. Only the appender changes it.
//
// Records mostly overwrite: either zeros, or what a trimmed segment left in a file that is reused.
// That changes neither the file's size nor its extents, so that fdatasync has only the data to write.
type files struct {
	fs          vfs.FS
	dir         string
	segmentSize int64

	floor  segmentID // the oldest segment that is still needed
	active *segment
	next   *segment // made, but not in use until active is sealed
	synced int64    // how much of active is durable
	err    error    // final: ErrFailed or ErrClosed
	size   atomic.Int64

	reached reached

	mu       sync.RWMutex
	segments map[segmentID]*segment // nil once closed
	clean    segmentID              // no file of an earlier segment is reused

	janitor  sync.WaitGroup
	sweeping sync.Mutex // one janitor at a time
	hasSpare atomic.Bool
}

func newFiles(fs vfs.FS, dir string, segmentSize int64) *files {
	return &files{fs: fs, dir: dir, segmentSize: segmentSize, floor: 1, segments: make(map[segmentID]*segment)}
}

func (f *files) path(name string) string { return f.fs.PathJoin(f.dir, name) }

// readAt reads from a segment. It returns errSegmentGone if the segment has been trimmed meanwhile.
func (f *files) readAt(id segmentID, p []byte, offset int64) error {
	f.mu.RLock()
	s, closed := f.segments[id], f.segments == nil
	f.mu.RUnlock()
	switch {
	case closed:
		return ErrClosed
	case s == nil:
		return errSegmentGone
	}
	return s.readAt(p, offset)
}

// write frames a record and adds it to the active segment. What a failed write leaves behind is
// overwritten by the next one.
func (f *files) write(record []byte) (place, error) {
	if f.err != nil {
		return place{}, f.err
	}
	if len(record) > maxRecordSize {
		return place{}, fmt.Errorf("raft log: a record of %d bytes is over the limit of %d", len(record), maxRecordSize)
	}
	s := f.active
	if err := f.lengthen(s.end + int64(len(record)) + recordHeaderSize); err != nil {
		return place{}, err
	}
	s.salt.frame(record, f.synced)
	if _, err := s.file.WriteAt(record, s.end); err != nil {
		return place{}, fmt.Errorf("write raft log segment %d: %w", s.id, err)
	}
	at := place{s.id, uint32(s.end + recordHeaderSize)}
	s.end += int64(len(record))
	if s.end > s.filled && len(record) < fillBytes/8 {
		s.fillAhead()
	}
	f.size.Add(int64(len(record)))
	return at, nil
}

// lengthen makes the active file at least so long, durably. It doubles the length, so that few records wait for this.
func (f *files) lengthen(least int64) error {
	s := f.active
	if least <= s.length || s.version < formatVersion {
		return nil
	}
	length := max(least+2*recordHeaderSize, min(max(2*least, 4*fillBytes), f.segmentSize)) // with room for the seal
	if _, err := s.file.WriteAt(make([]byte, 1), length-1); err != nil {
		return fmt.Errorf("lengthen raft log segment %d: %w", s.id, err)
	}
	if err := s.file.SyncData(); err != nil {
		return f.fail(err)
	}
	s.length = length
	return nil
}

func (f *files) sync() error {
	if f.err != nil || f.synced == f.active.end {
		return f.err
	}
	if err := f.active.file.SyncData(); err != nil {
		return f.fail(err)
	}
	f.synced = f.active.end
	return nil
}

// fail makes a failed sync final. It keeps only the text of the cause, because
// an ENOSPC from a sync must not look like one that is worth retrying.
func (f *files) fail(cause error) error {
	f.err = fmt.Errorf("%w: sync in %s: %s", ErrFailed, f.dir, cause.Error())
	return f.err
}

// makeRoom moves on to a new segment if the active one is full.
func (f *files) makeRoom(seq uint64) error {
	if f.err != nil || f.active.end < f.segmentSize {
		return f.err
	}
	return f.moveOn(seq)
}

// moveOn seals the active segment, and begins another.
func (f *files) moveOn(seq uint64) error {
	if err := f.sync(); err != nil {
		return err
	}
	if f.next == nil {
		next, err := f.create(f.active.id+1, seq)
		if err != nil {
			return err
		}
		f.next = next
	}
	if _, err := f.write(make([]byte, recordHeaderSize)); err != nil { // the seal
		return err
	}
	if err := f.sync(); err != nil {
		return err
	}
	// A short chain keeps its reserves, so that it can recycle its files on a disk with no free byte.
	if f.segmentSize <= smallSegmentBytes && f.active.id >= f.floor+shortChain {
		f.active.releaseReserve()
	}
	f.add(f.next)
	f.next = nil
	return nil
}

// add makes s the active segment.
func (f *files) add(s *segment) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.segments[s.id] = s
	f.active, f.synced = s, s.end
	f.size.Add(s.end)
}

// create makes an empty segment. It gets its name only once its header is durable.
func (f *files) create(id segmentID, seq uint64) (*segment, error) {
	staging := f.path(stagingName)
	if f.hasSpare.Load() {
		_ = f.fs.Rename(f.path(spareName), staging) // a new file will do as well
		f.hasSpare.Store(false)
	}
	file, err := f.fs.OpenReadWrite(staging, diskCategory)
	if err != nil {
		return nil, fmt.Errorf("create raft log segment %d: %w", id, err)
	}
	s := &segment{segmentHeader: segmentHeader{id: id, floor: f.floor, seq: seq, version: formatVersion}, end: segmentHeaderSize, file: file}
	rand.Read(s.salt[:])
	if err := f.install(s, staging); err != nil {
		file.Close()
		_ = f.fs.Remove(staging) // gives back a partial allocation; otherwise the next try reuses it
		return nil, fmt.Errorf("create raft log segment %d: %w", id, err)
	}
	return s, nil
}

func (f *files) install(s *segment, staging string) error {
	// Other errors mean that the file system cannot preallocate, which only costs speed.
	if err := s.file.Preallocate(0, f.segmentSize+reserve); host.DiskIsFull(err) {
		return err
	}
	if _, err := s.file.WriteAt(append(s.encode(), zeros[:recordHeaderSize]...), 0); err != nil {
		return err
	}
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	s.length, s.filled = info.Size(), info.Size()
	if err := s.file.Sync(); err != nil {
		return f.fail(err)
	}
	if err := f.fs.Rename(staging, f.path(s.id.fileName())); err != nil {
		return err
	}
	if err := syncDir(f.fs, f.dir); err != nil {
		return f.fail(err)
	}
	return nil
}

// retire takes the segments below the floor out of the chain, and disposes of their files in the
// background: freeing their blocks can take tens of milliseconds.
func (f *files) retire() {
	var retired []*segment
	f.mu.Lock()
	clean := f.clean
	for id, s := range f.segments {
		if id < f.floor {
			retired = append(retired, s)
			delete(f.segments, id)
			f.size.Add(-s.end)
		}
	}
	f.mu.Unlock()

	f.janitor.Go(func() {
		f.sweeping.Lock()
		defer f.sweeping.Unlock()
		// A file that stays behind is below the floor, so the next Open removes it.
		for _, s := range retired {
			_ = s.close()
			path := f.path(s.id.fileName())
			if s.id >= clean && !f.hasSpare.Load() && f.fs.Rename(path, f.path(spareName)) == nil {
				f.hasSpare.Store(true)
			} else {
				_ = f.fs.Remove(path)
			}
		}
	})
}

func (f *files) close() error {
	f.janitor.Wait()
	f.mu.Lock()
	segments := f.segments
	f.segments, f.err = nil, ErrClosed
	f.mu.Unlock()
	var err error
	for _, s := range segments {
		err = errors.Join(err, s.close())
	}
	if f.next != nil {
		err = errors.Join(err, f.next.close())
	}
	if f.reached.file != nil {
		err = errors.Join(err, f.reached.file.Close())
	}
	return err
}

func syncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir creates dir and its missing parents, durably.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != dir {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(fs, parent)
}

package raftlog

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Exists reports whether dir has any segment. If it has none, [Open] would begin a new log there.
func Exists(fs vfs.FS, dir string) (bool, error) {
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return slices.ContainsFunc(names, func(name string) bool { _, ok := parseFileName(name); return ok }), err
}

// recover rebuilds the index from the segments. It changes no file until it has found the whole
// log sound, so that a corrupt one stays as it is for inspection.
func (l *Log) recover() error {
	f := l.files
	if err := MakeDir(f.fs, f.dir); err != nil {
		return err
	}
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	ids := segmentsAmong(names)
	hasSpare := slices.Contains(names, spareName)
	if len(ids) == 0 {
		if hasSpare || slices.Contains(names, reachedName) {
			return fmt.Errorf("%w: all segments are missing", ErrCorrupt)
		}
		first, err := f.create(1, 0)
		if err == nil {
			f.add(first)
		}
		return err
	}
	f.hasSpare.Store(hasSpare)

	var tail image
	tails, err := l.replay(ids, &tail)
	if err != nil {
		return err
	}
	for id, g := range l.groups {
		if !g.stored {
			delete(l.groups, id)
		} else if err := g.checkWhole(f.floor); err != nil {
			return err
		}
	}
	if err := f.dropTornTail(tail.data, l.Seq()); err != nil {
		return err
	}
	for _, u := range tails {
		if err := u.persist(); err != nil {
			return err
		}
	}
	if err := syncDir(f.fs, f.dir); err != nil {
		return err
	}
	for _, id := range ids {
		if id < f.floor || id > f.active.id {
			if err := f.fs.Remove(f.path(id.fileName())); err != nil {
				return err
			}
		}
	}
	return syncDir(f.fs, f.dir)
}

func segmentsAmong(names []string) (ids []segmentID) {
	for _, name := range names {
		if id, ok := parseFileName(name); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// unvouched is the end of a segment: the records that no later one says were durable.
type unvouched struct {
	segment *segment
	offset  int64
	data    []byte
}

// persist makes the records durable, since they are about to be relied on and may be in the page cache only.
// A sync alone would not do. After a failed one, Linux keeps the pages that it could not write, but marks them clean.
func (u unvouched) persist() error {
	if _, err := u.segment.file.WriteAt(u.data, u.offset); err != nil {
		return err
	}
	return u.segment.file.Sync()
}

// replay applies the records from the floor on, and leaves the active segment's bytes in img. It returns
// the end of that segment, after the end of the one before if no record shows that its seal was synced.
func (l *Log) replay(ids []segmentID, img *image) (tails []unvouched, _ error) {
	// The newest segment knows the floor. Files below it may be in any state.
	f := l.files
	newest := slices.Max(ids)
	s, err := img.load(f, newest)
	if err != nil {
		return nil, err
	}
	floor := s.floor
	_, err = img.scan(s, &l.record, func() { floor = l.record.floor })
	newestIsEmpty := s.end == segmentHeaderSize
	if err := errors.Join(err, s.close()); err != nil {
		return nil, err
	}

	for id := floor; ; id++ {
		if !slices.Contains(ids, id) {
			return nil, fmt.Errorf("%w: segment %d is missing", ErrCorrupt, id)
		}
		s, err := img.load(f, id)
		if err != nil {
			return nil, err
		}
		f.floor = s.floor
		l.seq.Store(s.seq)
		sealed, err := img.scan(s, &l.record, func() { l.apply(&l.record, nil) })
		f.add(s)
		lastWritten := id == newest || id == newest-1 && newestIsEmpty
		if lastWritten {
			tails = append(tails, unvouched{s, img.synced, slices.Clone(img.data[img.synced:s.end])})
		}
		switch {
		case err != nil:
			return nil, err
		case sealed:
		case lastWritten: // if it is not the newest, a crash came before the seal
			return tails, nil
		default:
			return nil, errDamaged(s)
		}
	}
}

func errDamaged(s *segment) error {
	return fmt.Errorf("%w: segment %d is damaged at offset %d", ErrCorrupt, s.id, s.end)
}

// dropTornTail deals with what follows the active segment's last good record. Unsynced records reach the disk in any
// order, so good ones may follow a torn one. They are erased, or they could be read again after new records have been
// written. But if one of them says that the bad record had been synced, or it was attested, then it was damaged, not torn.
//
// An erased header keeps its salt, so that the next start erases it again in case this start's sync fails.
func (f *files) dropTornTail(data []byte, seq uint64) error {
	s := f.active
	strays, err := f.findTornTail(data, seq)
	if err != nil {
		return err
	}
	for _, offset := range strays {
		if _, err := s.file.WriteAt(make([]byte, recordHeaderSize-len(s.salt)), offset+int64(len(s.salt))); err != nil {
			return err
		}
	}
	return nil
}

// findTornTail returns the offsets of the headers that [files.dropTornTail] must erase.
func (f *files) findTornTail(data []byte, seq uint64) (strays []int64, _ error) {
	s := f.active
	if needed := s.end + s.salt.leastLength(data[s.end:]); s.version == formatVersion && int64(len(data)) < needed {
		return nil, &CutShortError{Seq: seq, segment: s.id, path: f.path(s.id.fileName()), length: int64(len(data)), needed: needed}
	}
	for offset, synced := range s.salt.headersFrom(data, s.end) {
		if synced > s.end {
			return nil, errDamaged(s)
		}
		strays = append(strays, offset)
	}
	return strays, f.checkReached(seq)
}

// image holds the bytes of one segment file at a time.
type image struct {
	data   []byte
	synced int64 // how much of it was durable, according to the last record scanned
}

func (img *image) load(f *files, id segmentID) (_ *segment, err error) {
	file, err := f.fs.OpenReadWrite(f.path(id.fileName()), diskCategory)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	s := &segment{segmentHeader: segmentHeader{id: id}, end: segmentHeaderSize, length: info.Size(), file: file}
	img.data = slices.Grow(img.data[:0], int(info.Size()))[:info.Size()]
	img.synced = segmentHeaderSize
	if err := s.readAt(img.data, 0); err != nil {
		return nil, err
	}
	if s.segmentHeader, err = decodeSegmentHeader(img.data, id); err != nil {
		return nil, err
	}
	return s, nil
}

// scan decodes each record into r and calls visit, up to the seal or the first record that is not
// intact. It moves s.end past what it has read.
func (img *image) scan(s *segment, r *record, visit func()) (sealed bool, err error) {
	for {
		payload, ok := s.salt.payload(img.data[s.end:])
		if !ok {
			return false, nil
		}
		img.synced = min(syncedIn(img.data[s.end:]), s.end)
		at := place{s.id, uint32(s.end + recordHeaderSize)}
		s.end += int64(recordHeaderSize + len(payload))
		if len(payload) == 0 {
			return true, nil
		}
		if err := r.decode(payload, at); err != nil {
			return false, err
		}
		visit()
	}
}

package raftlog

import (
	"errors"
	"fmt"
	"slices"
)

// recover rebuilds the index from the segments. It changes no file until it has found the whole
// log sound, so that a corrupt one stays as it is for inspection.
func (l *Log) recover() error {
	f := l.files
	if err := makeDir(f.fs, f.dir); err != nil {
		return err
	}
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	var ids []segmentID
	for _, name := range names {
		if id, ok := parseFileName(name); ok {
			ids = append(ids, id)
		}
	}
	hasSpare := slices.Contains(names, spareName)
	if len(ids) == 0 {
		if hasSpare {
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
	if err := l.replay(ids, &tail); err != nil {
		return err
	}
	for id, g := range l.groups {
		if !g.stored {
			delete(l.groups, id)
		} else if err := g.checkWhole(f.floor); err != nil {
			return err
		}
	}
	if err := f.dropTornTail(tail.data); err != nil {
		return err
	}
	// What a killed process wrote may be in the page cache only. It is about to be relied on.
	if err := errors.Join(f.active.file.Sync(), syncDir(f.fs, f.dir)); err != nil {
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

// replay applies the records from the floor on, and leaves the active segment's bytes in img.
func (l *Log) replay(ids []segmentID, img *image) error {
	// The newest segment knows the floor. Files below it may be in any state.
	f := l.files
	newest := slices.Max(ids)
	s, err := img.load(f, newest)
	if err != nil {
		return err
	}
	floor := s.floor
	_, err = img.scan(s, &l.record, func() { floor = l.record.floor })
	newestIsEmpty := s.end == segmentHeaderSize
	if err := errors.Join(err, s.close()); err != nil {
		return err
	}

	for id := floor; ; id++ {
		if !slices.Contains(ids, id) {
			return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, id)
		}
		s, err := img.load(f, id)
		if err != nil {
			return err
		}
		f.floor = s.floor
		l.seq.Store(s.seq)
		sealed, err := img.scan(s, &l.record, func() { l.apply(&l.record, nil) })
		f.add(s)
		switch {
		case err != nil:
			return err
		case sealed:
		case id == newest, id == newest-1 && newestIsEmpty: // the latter: a crash before the seal
			return nil
		default:
			return errDamaged(s)
		}
	}
}

func errDamaged(s *segment) error {
	return fmt.Errorf("%w: segment %d is damaged at offset %d", ErrCorrupt, s.id, s.end)
}

// dropTornTail deals with what follows the active segment's last good record. Unsynced records
// reach the disk in any order, so good ones may follow a torn one; they are erased, lest they come
// back to life behind new records. But if one says that the bad record had been synced, that was
// not torn but damaged.
func (f *files) dropTornTail(data []byte) error {
	s := f.active
	var strays []int64
	for offset, synced := range s.salt.headersFrom(data, s.end) {
		if synced > s.end {
			return errDamaged(s)
		}
		strays = append(strays, offset)
	}
	for _, offset := range strays {
		if _, err := s.file.WriteAt(make([]byte, recordHeaderSize), offset); err != nil {
			return err
		}
	}
	return nil
}

// image holds the bytes of one segment file at a time.
type image struct{ data []byte }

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
	s := &segment{segmentHeader: segmentHeader{id: id}, end: segmentHeaderSize, file: file}
	img.data = slices.Grow(img.data[:0], int(info.Size()))[:info.Size()]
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

package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/quarrytide/tidemark/internal/system/coldread"
)

// Extent is what had been written of a segment at some moment. That never changes while the segment is in the log.
type Extent struct {
	header segmentHeader
	end    int64
}

// Extents returns all of the log, the oldest part first. It takes turns with Append.
func (l *Log) Extents() (all []Extent) {
	l.files.mu.RLock()
	defer l.files.mu.RUnlock()
	for _, s := range l.files.segments {
		all = append(all, Extent{s.segmentHeader, s.end})
	}
	slices.SortFunc(all, func(a, b Extent) int { return cmp.Compare(a.header.id, b.header.id) })
	return all
}

// Scrub checks every record of an extent as it is on the disk. It calls pace before each read. An extent that has left the log passes.
func (l *Log) Scrub(e Extent, pace func(bytes int) error) error {
	f := l.files
	var stopped error
	file, err := coldread.Open(coldread.Rereading(f.fs, f.dir), f.path(e.header.id.fileName()), func(bytes int) error {
		if !f.has(e.header.id) {
			return errSegmentGone
		}
		stopped = pace(bytes)
		return stopped
	})
	switch {
	case err == nil:
	case !f.has(e.header.id):
		return nil
	case errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("%w: segment %d is missing: %w", ErrCorrupt, e.header.id, err)
	default:
		return fmt.Errorf("open raft log segment %d: %w", e.header.id, err)
	}
	defer file.Close()
	if at, err := e.soundUpTo(file); at < e.end && stopped == nil && f.has(e.header.id) {
		if _, fromSystem := errors.AsType[syscall.Errno](err); fromSystem && !errors.Is(err, coldread.ErrBadBlock) {
			return fmt.Errorf("read raft log segment %d: %w", e.header.id, err)
		}
		return fmt.Errorf("%w: segment %d is damaged at offset %d: %w", ErrCorrupt, e.header.id, at, cmp.Or(err, errChecksum))
	}
	return stopped
}

var errChecksum = errors.New("it is not as it was written")

// soundUpTo returns the offset of the first header or record that is not intact, and why if it could not be read.
func (e Extent) soundUpTo(file io.ReaderAt) (at int64, _ error) {
	in, header := io.NewSectionReader(file, 0, e.end), make([]byte, segmentHeaderSize)
	if _, err := io.ReadFull(in, header); err != nil || !bytes.Equal(header, e.header.encode()) {
		return 0, err
	}
	header, buffer := header[:recordHeaderSize], make([]byte, coldread.Step)
	for at = segmentHeaderSize; at < e.end; {
		if _, err := io.ReadFull(in, header); err != nil || !e.header.salt.startsRecord(header) {
			return at, err
		}
		sum := crc32.New(castagnoli)
		length, err := io.CopyBuffer(sum, io.LimitReader(in, int64(le.Uint32(header[8:]))), buffer)
		if err != nil || sum.Sum32() != le.Uint32(header[16:]) {
			return at, err
		}
		at += recordHeaderSize + length
	}
	return at, nil
}

func (f *files) has(id segmentID) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.segments[id] != nil
}

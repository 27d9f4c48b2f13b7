package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentMagic      = "TMRAFTLG"
	segmentHeaderSize = 40
	saltOffset        = 28 // in that header
	recordHeaderSize  = 24

	// From version 2 on, a file is durably longer than a record needs before the record is written.
	// So a file that ends in a record, or right after one, was cut short, and not torn by a crash.
	oldestVersion, formatVersion = 1, 2

	maxRecordSize = 1 << 30 // keeps offsets within 32 bits
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errSegmentGone = errors.New("segment was trimmed")
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// segmentID numbers the segments consecutively, from one.
type segmentID uint32

func (id segmentID) fileName() string { return fmt.Sprintf("%010d.log", id) }

func parseFileName(name string) (segmentID, bool) {
	n, err := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 32)
	return segmentID(n), err == nil && segmentID(n).fileName() == name
}

// salt is a random value that starts each record of one segment. It sets the records apart from
// what a recycled file held before, and from users' data that imitates one.
type salt [8]byte

type segmentHeader struct {
	id    segmentID
	floor segmentID // the log's, when the segment was made
	seq   uint64    // likewise
	salt  salt

	version uint32
}

func (h segmentHeader) encode() []byte {
	b := le.AppendUint32([]byte(segmentMagic), h.version)
	b = le.AppendUint32(b, uint32(h.id))
	b = le.AppendUint32(b, uint32(h.floor))
	b = le.AppendUint64(b, h.seq)
	b = append(b, h.salt[:]...)
	return le.AppendUint32(b, checksum(b))
}

func decodeSegmentHeader(data []byte, id segmentID) (segmentHeader, error) {
	if len(data) < segmentHeaderSize || string(data[:8]) != segmentMagic || le.Uint32(data[36:]) != checksum(data[:36]) {
		return segmentHeader{}, fmt.Errorf("%w: segment %d has a damaged header", ErrCorrupt, id)
	}
	v := le.Uint32(data[8:])
	if v < oldestVersion || v > formatVersion {
		return segmentHeader{}, fmt.Errorf("segment %d has format version %d, and this build reads %d to %d", id, v, oldestVersion, formatVersion)
	}
	h := segmentHeader{segmentID(le.Uint32(data[12:])), segmentID(le.Uint32(data[16:])), le.Uint64(data[20:]), salt(data[saltOffset:]), v}
	if h.id != id {
		return segmentHeader{}, fmt.Errorf("%w: the file of segment %d holds segment %d", ErrCorrupt, id, h.id)
	}
	return h, nil
}

// frame fills in the header of a record. synced is how much of the segment is durable by now.
func (s salt) frame(record []byte, synced int64) {
	payload := record[recordHeaderSize:]
	copy(record, s[:])
	le.PutUint32(record[8:], uint32(len(payload)))
	le.PutUint32(record[12:], uint32(synced))
	le.PutUint32(record[16:], checksum(payload))
	le.PutUint32(record[20:], checksum(record[:20]))
}

// startsRecord reports whether b starts with an intact record header.
func (s salt) startsRecord(b []byte) bool {
	return len(b) >= recordHeaderSize && salt(b[:8]) == s && le.Uint32(b[20:]) == checksum(b[:20])
}

// payload returns the payload of the record that starts b, if that is intact. An empty one is a seal.
func (s salt) payload(b []byte) ([]byte, bool) {
	if !s.startsRecord(b) || int64(le.Uint32(b[8:])) > int64(len(b)-recordHeaderSize) {
		return nil, false
	}
	payload := b[recordHeaderSize:][:le.Uint32(b[8:])]
	return payload, checksum(payload) == le.Uint32(b[16:])
}

// leastLength returns how long b, which follows a file's last intact record, is unless the file has lost its end.
func (s salt) leastLength(b []byte) int64 {
	if len(b) >= recordHeaderSize && s.startsRecord(b) {
		return int64(le.Uint32(b[8:])) + 2*recordHeaderSize
	}
	return recordHeaderSize
}

// syncedIn returns how much of the segment was durable when the record that starts b was written.
func syncedIn(b []byte) int64 { return int64(le.Uint32(b[12:])) }

// headersFrom finds the record headers at or after an offset, wherever they lie. It yields the offset of
// each, and how much of the segment was durable when it was written, or zero if only its salt is intact.
func (s salt) headersFrom(data []byte, from int64) iter.Seq2[int64, int64] {
	return func(yield func(offset, synced int64) bool) {
		for at := from; ; at++ {
			skip := bytes.Index(data[at:], s[:])
			if skip < 0 {
				return
			}
			at += int64(skip)
			var synced int64
			if s.startsRecord(data[at:]) {
				synced = syncedIn(data[at:])
			}
			if !yield(at, synced) {
				return
			}
		}
	}
}

// segment is an open segment file.
type segment struct {
	segmentHeader
	end    int64 // of the last record; only the appender uses it
	filled int64 // the file has been written at least up to here; only the appender uses it
	length int64 // of the file; only the appender uses it

	mu   sync.RWMutex // keeps the file from being closed, and recycled, under a reader
	file vfs.File     // nil once closed
}

var zeros [fillBytes]byte

// fillAhead writes zeros after the last record. A failure only costs speed.
func (s *segment) fillAhead() {
	s.filled = max(s.end, min(s.end+fillBytes, s.length))
	_, _ = s.file.WriteAt(zeros[:s.filled-s.end], s.end)
}

// releaseReserve frees the room that is allocated beyond the file's end. It changes no byte, and a failure only costs that room.
func (s *segment) releaseReserve() {
	info, err := s.file.Stat()
	if file, ok := s.file.(interface{ Truncate(int64) error }); ok && err == nil {
		_ = file.Truncate(info.Size())
	}
}

func (s *segment) readAt(p []byte, offset int64) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.file == nil {
		return errSegmentGone
	}
	switch n, err := s.file.ReadAt(p, offset); {
	case n == len(p):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return fmt.Errorf("%w: segment %d ends before offset %d", ErrCorrupt, s.id, offset+int64(len(p)))
	default:
		return fmt.Errorf("read raft log segment %d: %w", s.id, err)
	}
}

func (s *segment) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	file := s.file
	s.file = nil
	return file.Close()
}

package store

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quarrytide/tidemark/internal/ration"
)

// A checkpoint's folder has hard links to the database's files, and perhaps a tail: the batches
// committed since, each after its length as a big-endian 32-bit word. Nothing in it is synced.
const (
	linksName, tailName = "links", "tail"

	tailHeaderLen = 4
	// maxTailBytes bounds the memory of whoever reads it.
	maxTailBytes = 64 << 20
)

// tail lets a checkpoint follow the store. Without one, each new instant would need a flush,
// and the small files of those would multiply the store's compactions.
type tail struct {
	// gate is shared by those who change the database, so that
	// each change is either there before the tail begins, or in the tail.
	gate sync.RWMutex
	disk *ration.Disk

	mu    sync.Mutex
	file  *os.File // nil if no checkpoint follows
	bytes int64
}

// Link makes a checkpoint, in a new folder, of what the store has flushed.
// That is what a crash would leave, so each replica's records there match its state.
func (s *Store) Link(dir string) error { return s.db.Checkpoint(filepath.Join(dir, linksName)) }

// Follow makes a checkpoint of all that has been committed. Later batches are added to it until stop
// is called, they come to many megabytes, files are imported, or another checkpoint follows.
func (s *Store) Follow(dir string) (stop func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, tailName))
	if err != nil {
		return nil, err
	}
	t := &s.tail
	t.gate.Lock()
	t.begin(file)
	t.gate.Unlock()
	stop = func() { t.stop(file) }

	s.Flush()
	// The links may hold some of the tail's batches. Applying them again is harmless only if all later ones follow.
	if err = s.Link(dir); err == nil && !t.writes(file) {
		err = errors.New("the checkpoint's tail ended before its files were linked")
	}
	if err != nil {
		stop()
		return nil, err
	}
	return stop, nil
}

func (t *tail) writes(file *os.File) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.file == file
}

// begin ends the tail, and begins another unless file is nil.
func (t *tail) begin(file *os.File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end()
	t.file = file
}

func (t *tail) stop(file *os.File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.file == file {
		t.end()
	}
}

// end closes the file. Its reader copes with whatever was lost. The caller holds mu.
func (t *tail) end() {
	if t.file != nil {
		_ = t.file.Close()
	}
	t.file, t.bytes = nil, 0
}

func (t *tail) add(batch []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.file == nil {
		return
	}
	t.disk.Appended(t.file.Name(), t.bytes)
	_, err := t.file.Write(binary.BigEndian.AppendUint32(nil, uint32(len(batch))))
	if t.bytes += int64(tailHeaderLen + len(batch)); err == nil {
		_, err = t.file.Write(batch)
	}
	if err != nil || t.bytes > maxTailBytes {
		t.end()
	}
}

func (s *Store) commit(batch *pebble.Batch) {
	s.tail.gate.RLock()
	defer s.tail.gate.RUnlock()
	s.tail.add(batch.Repr())
	s.check(batch.Commit(pebble.NoSync))
}

// ingest ends the tail, whose later batches would build on records that it lacks.
// Files that overlap a memtable only queue behind it, and are not durable until the next flush.
func (s *Store) ingest(paths []string) (durable bool) {
	s.tail.gate.RLock()
	defer s.tail.gate.RUnlock()
	s.tail.begin(nil)
	s.pacer.hurrying(func() { // it may wait for a flush
		stats, err := s.db.IngestWithStats(context.Background(), paths)
		s.check(err)
		durable = stats.MemtableOverlappingFiles == 0
	})
	return durable
}

package standing

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// Folder is the name of the files' folder, within the cache's.
const Folder = "standing"

// keptDirectories bounds those that are in memory. Most have a few kilobytes.
const keptDirectories = 2048

// ErrNoRoom means that a file would take the copies past their limit.
var ErrNoRoom = errors.New("there is no room for the standing copy")

// Files is a node's standing copies. It is safe for concurrent use.
type Files struct {
	dir         string
	log         *slog.Logger
	directories *lru.Cache[directoryID, sorted.Directory]

	mu           sync.RWMutex
	kinds        map[Kind][]*File // in key order, and none overlaps another
	bytes, limit int64
}

type directoryID struct {
	file *File
	part part
}

// Open returns the files that an earlier run has left in a folder, which need not exist. They have no limit until one is set.
func Open(dir string, scale memory.Scale, log *slog.Logger) (*Files, error) {
	directories, err := lru.New[directoryID, sorted.Directory](scale.Count(keptDirectories))
	if err != nil {
		return nil, err
	}
	s := &Files{dir: dir, log: log, directories: directories, kinds: map[Kind][]*File{}, limit: math.MaxInt64}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, os.RemoveAll(dir)
	}
	for _, entry := range entries {
		f := s.named(entry.Name())
		if f.load() == nil {
			s.insert(f)
		} else if err := os.RemoveAll(f.path); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Files) named(name string) *File { return &File{Name: name, path: filepath.Join(s.dir, name)} }

func (f *File) load() error {
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	f.bytes = info.Size()
	f.Header, err = readHeader(file, f.bytes)
	return err
}

// Bytes returns the size of the files.
func (s *Files) Bytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.bytes
}

// HasRoom reports whether the files may grow by so many bytes.
func (s *Files) HasRoom(bytes int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return bytes <= s.limit-s.bytes
}

// SetLimit bounds their size, and removes files until the rest fit.
func (s *Files) SetLimit(bytes int64) {
	s.mu.Lock()
	s.limit = bytes
	excess := s.bytes - bytes
	s.mu.Unlock()
	if excess > 0 {
		s.Retain(func(f *File) bool {
			excess -= f.bytes
			return excess+f.bytes <= 0
		})
	}
}

// Add makes a file of what a [Builder] has returned, in place of those that it overlaps. write puts the bytes into it.
func (s *Files) Add(h Header, bytes int64, write func(*os.File) error) error {
	f := s.named(rand.Text())
	f.Header, f.bytes = h, bytes
	if !s.HasRoom(bytes) {
		return ErrNoRoom
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Close()); err != nil {
		return errors.Join(err, os.Remove(f.path))
	}
	s.insert(f)
	return nil
}

func (s *Files) insert(f *File) {
	s.mu.Lock()
	files := s.kinds[f.Kind]
	first, end := overlapping(files, f.Span)
	replaced := slices.Clone(files[first:end])
	s.kinds[f.Kind] = slices.Replace(files, first, end, f)
	s.bytes += f.bytes
	s.mu.Unlock()
	s.unlink(replaced)
}

func overlapping(files []*File, span base.Span) (first, end int) {
	first = sort.Search(len(files), func(i int) bool { return files[i].Span.End > span.Start })
	end = sort.Search(len(files), func(i int) bool { return files[i].Span.Start >= span.End })
	return first, max(first, end)
}

// Overlapping returns, in order, the files of a kind that have keys of a span.
func (s *Files) Overlapping(kind Kind, span base.Span) []*File {
	s.mu.RLock()
	defer s.mu.RUnlock()
	first, end := overlapping(s.kinds[kind], span)
	return slices.Clone(s.kinds[kind][first:end])
}

// Retain removes the files that keep refuses. That must not call a method of s.
func (s *Files) Retain(keep func(*File) bool) {
	var removed []*File
	s.mu.Lock()
	for kind, files := range s.kinds {
		s.kinds[kind] = slices.DeleteFunc(files, func(f *File) bool {
			if keep(f) {
				return false
			}
			removed = append(removed, f)
			return true
		})
		if len(s.kinds[kind]) == 0 {
			delete(s.kinds, kind)
		}
	}
	s.mu.Unlock()
	s.unlink(removed)
}

// Remove removes a file, unless that has been done.
func (s *Files) Remove(f *File) { s.Retain(func(other *File) bool { return other != f }) }

// unlink deletes files that are no longer listed.
func (s *Files) unlink(files []*File) {
	for _, f := range files {
		if err := os.Remove(f.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.log.Warn("could not remove a file of the standing copy", "error", err)
		}
		s.mu.Lock()
		s.bytes -= f.bytes
		s.mu.Unlock()
	}
}

// Discard removes a file that has failed a reader, and returns [ErrGone].
func (s *Files) Discard(f *File, cause error) error {
	if !errors.Is(cause, fs.ErrNotExist) {
		s.log.Warn("a file of the standing copy is of no use, and will be made again", "file", f.path, "error", cause)
	}
	s.Remove(f)
	return fmt.Errorf("%w: %w", ErrGone, cause)
}

// Ledger returns a file's.
func (s *Files) Ledger(f *File) (Ledger, error) {
	encoded, err := f.readWhole(ledgerPart)
	if err != nil {
		return Ledger{}, s.Discard(f, err)
	}
	return Ledger{rest: encoded}, nil
}

// Query asks for the bins that [sorted.Directory.Find] finds.
type Query struct {
	SortKeys []base.Span
	From, To int64
	Entries  bool // each row's [Entry] is wanted in its place
}

// Bins returns some frames of a file, in memory from [piece.SpareBins].
func (s *Files) Bins(f *File, q Query) (piece.Frames, error) {
	bins, id := rowsPart, directoryID{f, rowsDirectory}
	if q.Entries {
		bins, id.part = indexPart, indexDirectory
	}
	directory, known := s.directories.Get(id)
	if !known {
		encoded, err := f.readWhole(id.part)
		if err != nil {
			return nil, s.Discard(f, err)
		}
		directory = sorted.ReadDirectory(encoded)
		s.directories.Add(id, directory)
	}
	chosen := directory.Find(q.SortKeys, q.From, q.To)
	if len(chosen) == 0 {
		return nil, nil
	}
	frames, err := f.read(piece.SpareBins.Grow(nil, chosen.Len()), bins, chosen)
	if err != nil {
		return nil, s.Discard(f, err)
	}
	return frames, nil
}

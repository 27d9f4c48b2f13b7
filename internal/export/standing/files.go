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
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/sorted"
	"github.com/quarrytide/tidemark/internal/system/memory"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Folder is the name of the files' folder, within the cache's.
const Folder = "standing"

// keptDirectories bounds those that are in memory. Most have a few kilobytes.
const keptDirectories = 2048

// The logs of a node with ample memory may have mostHeld bytes there before any is written, and those of any node leastHeld.
const mostHeld, leastHeld = 64 << 20, 4 << 20

// ErrNoRoom means that a file would take the copies past their limit.
var ErrNoRoom = errors.New("there is no room for the standing copy")

// Files is a node's standing copies. It is safe for concurrent use.
type Files struct {
	dir         string
	log         *slog.Logger
	directories *lru.Cache[directoryID, sorted.Directory]
	opened      *lru.Cache[*File, *os.File]

	mu           sync.RWMutex
	kinds        map[Kind][]*File // in key order, and none overlaps another
	logs         map[*Log]bool
	bytes, limit int64

	held     atomic.Int64 // bytes that the logs have in memory
	mostHeld int64
	crowded  chan struct{}
	spilling wait.Mutex
}

type directoryID struct {
	file   *File
	region region
}

// Open returns the files that an earlier run has left in a folder, which need not exist. They have no limit until one is set.
func Open(dir string, scale memory.Scale, log *slog.Logger) (*Files, error) {
	directories, err := lru.New[directoryID, sorted.Directory](scale.Count(keptDirectories))
	if err != nil {
		return nil, err
	}
	opened, err := newOpened()
	if err != nil {
		return nil, err
	}
	s := &Files{
		dir: dir, log: log, directories: directories, opened: opened, kinds: map[Kind][]*File{}, logs: map[*Log]bool{}, limit: math.MaxInt64,
		mostHeld: max(scale.Bytes(mostHeld), leastHeld), crowded: make(chan struct{}, 1),
	}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, os.RemoveAll(dir)
	}
	for _, entry := range entries {
		f := &File{Name: entry.Name(), path: filepath.Join(dir, entry.Name())}
		if filepath.Ext(f.Name) != logExtension && f.load() == nil { // a log ends with a row, which could pass for a header
			s.insert(f)
		} else if err := os.RemoveAll(f.path); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Files) newPath() string { return filepath.Join(s.dir, rand.Text()) }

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

// IsTightFor reports whether copies of so much NDJSON might not fit, with their logs, unless they are packed as columns.
// That halves their size, but takes three times as long to build, and adds about a third to the cost of each slice. See journal/standing-copy.md.
func (s *Files) IsTightFor(textBytes int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return textBytes > s.limit
}

// Bytes returns the size of the files and their logs.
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

// Add makes a file of what a [Builder] has returned, in place of those that it overlaps. The log began with the rows that it was built of.
func (s *Files) Add(h Header, data []byte, log *Log, write Writer) error {
	f := &File{Header: h, path: s.newPath(), bytes: int64(len(data))}
	f.Name = filepath.Base(f.path)
	if err := s.write(f.path, data, 0, write); err != nil {
		_ = os.Remove(f.path) // there may be none
		return err
	}
	s.SetLog(f, log)
	s.insert(f)
	return nil
}

func (s *Files) write(path string, data []byte, at int64, write Writer) error {
	if !s.HasRoom(int64(len(data))) {
		return ErrNoRoom
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(write(file, data, at), file.Close())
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
		f.removed.Store(true)
		s.opened.Remove(f)
		f.Log().End()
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

// Query asks for the bins that [sorted.Directory.Find] finds.
type Query struct {
	SortKeys []base.Span
	From, To int64
	Entries  bool // each row's [Entry] is wanted in its place
}

// Bins returns some frames of a file, in memory from [piece.SpareBins].
func (s *Files) Bins(f *File, q Query) (piece.Frames, error) {
	bins, id := rowsRegion, directoryID{f, rowsDirectory}
	if q.Entries {
		bins, id.region = indexRegion, indexDirectory
	}
	directory, known := s.directories.Get(id)
	if !known {
		encoded, err := s.readWhole(f, new(piece.Frames), id.region)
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
	frames, err := s.read(f, piece.SpareBins.Grow(nil, chosen.Len()), bins, chosen)
	if err != nil {
		return nil, s.Discard(f, err)
	}
	return frames, nil
}

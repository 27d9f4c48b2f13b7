package scrub

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/coldread"
)

var errBad = errors.New("a bad block")

// shelf is some files of one size. One more is written whenever one is read.
type shelf struct {
	fs        vfs.FS
	fileBytes int
	bad       store.TableFile

	mu          sync.Mutex
	files, read []store.TableFile
	told        int
}

func (s *shelf) TableFiles() []store.TableFile { return slices.Clone(s.files) }

func (s *shelf) ScrubTable(table store.TableFile, pace func(int) error) error {
	for range s.fileBytes / coldread.Step {
		if err := pace(coldread.Step); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read, s.files = append(s.read, table), append(s.files, slices.Max(s.files)+1)
	if table == s.bad {
		return errBad
	}
	return nil
}

// runFor runs a node for some time. Its store is said to have so many bytes.
func (s *shelf) runFor(d time.Duration, bytes int64) *Scrubber {
	ctx, stop := context.WithCancel(context.Background())
	time.AfterFunc(d, stop)
	scrubber := New(Config{
		Tables: s, Bytes: func() int64 { return bytes }, ScrubRest: func(func(int) error) error { return nil },
		Permit: func(context.Context, int) error { return nil }, IsDamage: func(err error) bool { return errors.Is(err, errBad) },
		BadTable: func(error) { s.told++ }, FS: s.fs, Path: "scrubbed", Logger: slog.New(slog.DiscardHandler),
	})
	scrubber.Run(ctx)
	return scrubber
}

func TestAPassGoesOnAfterARestartAndEndsThoughFilesKeepComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shelf{fs: vfs.NewMem(), fileBytes: 10 * leastRate, files: []store.TableFile{3, 5, 8}, bad: 8}
		first := s.runFor(rest+25*time.Second, 0)
		must.Equal(t, "read in the first run", s.read, []store.TableFile{3, 5})
		must.Equal(t, "left, and sound", []any{first.Left.Load(), first.Sound()}, []any{int64(1), true})
		second := s.runFor(2*rest+25*time.Second, 0)
		must.Equal(t, "read in both", s.read, []store.TableFile{3, 5, 8, 3})
		must.Equal(t, "passes, finds, and sound", []any{second.Passes.Load(), second.Found.Load(), s.told, second.Sound()}, []any{uint64(1), uint64(1), 1, false})
	})
}

func TestTheRateGrowsWithTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytes, sample = 234 << 30, 10 * time.Second
		s := &shelf{fs: vfs.NewMem(), fileBytes: bytes, files: []store.TableFile{1}}
		pass := time.Duration(bytes/s.runFor(rest+sample, bytes).Read.Load()) * sample
		if pass < Period/4 || pass > Period/2 {
			t.Fatalf("a pass would take %v", pass)
		}
	})
}

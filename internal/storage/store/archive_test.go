package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// withoutWALs ends a start after Pebble's first flush, as a compaction that meets a bad block can. The next start then has nothing to flush.
type withoutWALs struct{ vfs.FS }

func (fs withoutWALs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".log") {
		return nil, errors.New("the process has ended")
	}
	return fs.FS.Create(name, category)
}

// archiveAtStart returns a store of one row that has made an archive before any change since it was opened.
func archiveAtStart(t *testing.T) *Store {
	cfg := quietConfig(vfs.NewMem())
	s := must.Get(Open(cfg))
	b := s.NewBuffer()
	b.Set(statemachine.RowSpace+"k", []byte("the only copy"))
	b.Commit()
	s.Flush()
	must.Do(s.Close())
	cfg.Damaged = true
	cut := cfg
	cut.FS = withoutWALs{cfg.FS}
	if _, err := Open(cut); err == nil {
		t.Fatal("the start was not cut short")
	}
	s = must.Get(Open(cfg))
	t.Cleanup(func() { must.Do(s.Close()) })
	must.Do(s.MakeArchive())
	return s
}

func archivedRows(t *testing.T, s *Store) int {
	page, err := s.ArchivePage(spaceOf(statemachine.RowSpace[0]), 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	return len(page.Keys)
}

func manifestIn(fs vfs.FS, dir string) string { return must.Get(pebble.Peek(dir, fs)).ManifestFilename }

func TestAnArchiveThatIsMadeBeforeTheStoresFirstChangeHasItsRows(t *testing.T) {
	s := archiveAtStart(t)
	must.Do(s.cfg.FS.Remove(manifestIn(s.cfg.FS, s.cfg.Dir))) // as later starts will
	must.Equal(t, "rows", archivedRows(t, s), 1)
}

func TestAnArchiveWithAnEmptyManifestStopsNoRecovery(t *testing.T) {
	for want, originalIsGone := range []bool{true, false} {
		s := archiveAtStart(t)
		fs := s.cfg.FS
		must.Do(must.Get(fs.Create(manifestIn(fs, s.cfg.archive(0).dir), vfs.WriteCategoryUnspecified)).Close())
		if originalIsGone {
			must.Do(fs.Remove(manifestIn(fs, s.cfg.Dir)))
		}
		must.Equal(t, "rows", archivedRows(t, s), want)
	}
}

package store

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func evenRow(i int) string { return fmt.Sprintf("c%05d", 2*i) }

const evenRows = 10_000

// storeWithHole returns a damaged store whose only file is on the last level, and the keys that its bad block spans.
func storeWithHole(t *testing.T) (*Store, statemachine.Interval) {
	cfg := Config{FS: vfs.NewMem(), Dir: "store", CacheBytes: 16 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}
	s := must.Get(Open(cfg))
	files := s.NewImport()
	for i := range evenRows {
		must.Do(files.Set([]byte(evenRow(i)), fmt.Append(nil, "old", i*i*i)))
	}
	must.Do(files.Finish())
	files.Commit()
	file := must.Get(cfg.FS.OpenReadWrite(s.pathOf(s.TableFiles()[0]), vfs.WriteCategoryUnspecified))
	must.Do(s.Close())
	must.Get(file.WriteAt([]byte("bad"), must.Get(file.Stat()).Size()/3))
	must.Do(file.Close())
	cfg.Damaged = true
	s = must.Get(Open(cfg))
	t.Cleanup(func() { must.Do(s.Close()) })
	return s, statemachine.Union(s.NewBuffer().Page(spaceOf('c'), math.MaxInt).Tainted)[0]
}

func TestFrozenFilesShowNoLaterChange(t *testing.T) {
	s, hole := storeWithHole(t)
	b := s.NewBuffer()
	b.DeleteRange(evenRow(1), hole.Start)
	b.Set(hole.Start, []byte("over"))
	b.Commit()
	frozen := s.FreezeFiles()
	defer frozen.Close()
	b.DeleteRange("c", "d")
	b.Set(evenRow(0), []byte("later"))
	b.Commit()
	page, uncertain := frozen.Page(statemachine.Interval{Start: "c", End: hole.End}, math.MaxInt)
	must.Equal(t, "the records", fmt.Sprintf("%s %s", page.Values, uncertain), "[old0 over] map[]")
	must.Equal(t, "the holes", statemachine.Union(page.Tainted), []statemachine.Interval{hole})
}

func TestAScanPassesABadBlockOnlyOnceThatHidesNothing(t *testing.T) {
	s, hole := storeWithHole(t)
	b, rows := s.NewBuffer(), 0
	scan := func() error { rows = 0; return b.TryScan("c", "d", func(_, _ []byte) bool { rows++; return true }) }
	must.Equal(t, "whether it fails", IsCorrupt(scan()), true)
	b.DeleteRange(hole.Start, hole.End)
	for i := range evenRows {
		if hole.Contains(evenRow(i)) {
			b.Set(evenRow(i), []byte("new"))
		}
	}
	b.Commit()
	s.Flush()
	must.Do(scan())
	must.Equal(t, "the rows", rows, evenRows)
}

func TestALookupInABadBlockFailsOnlyIfTheKeyMayBeThere(t *testing.T) {
	s, hole := storeWithHole(t)
	hidden, failed := 0, 0
	for i := range evenRows {
		if !hole.Contains(evenRow(i)) {
			continue
		}
		hidden++
		_, err := s.NewBuffer().TryGet(evenRow(i))
		must.Equal(t, "whether a hidden row fails before Pebble searches its block", errors.Is(err, errBadBlock), true)
		if _, err := s.NewBuffer().TryGet(evenRow(i) + "+"); err != nil {
			failed++
		}
	}
	if hidden == 0 || failed > hidden/10 {
		t.Errorf("of %d keys that have no record, %d could not be looked up", hidden, failed)
	}
}

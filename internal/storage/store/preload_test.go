package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOneMissAfterARestartBringsInEveryRow(t *testing.T) {
	const rows = 5000 // several steps
	key, row := func(i int) string { return fmt.Sprint("c", i) }, func(i int) string { return fmt.Sprintf("%0200d", i) }
	fs := vfs.NewCrashableMem()
	s := open(t, fs)
	b := s.NewBuffer()
	for i := range rows {
		b.Set(key(i), []byte(row(i)))
	}
	b.Commit()
	s.Flush()

	s = open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	s.NewBuffer().Get(key(0))
	mustComeToCache(t, s, rows, key, row)
}

func TestImportedRowsAreCachedBeforeAnyLookup(t *testing.T) {
	t.Parallel()
	const rows = 100
	key, row := func(i int) string { return fmt.Sprintf("c%03d", i) }, func(i int) string { return fmt.Sprint(i) }
	s := open(t, vfs.NewMem())
	im := s.NewImport()
	for i := range rows {
		must.Do(im.Set([]byte(key(i)), []byte(row(i))))
	}
	must.Do(im.Finish())
	im.Commit()
	mustComeToCache(t, s, rows, key, row)
}

func mustComeToCache(t *testing.T, s *Store, rows int, key, row func(int) string) {
	t.Helper()
	began := time.Now()
	for i := range rows {
		for ; s.rows.get(key(i)) == nil; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%s is not cached", key(i))
			}
		}
		must.Equal(t, key(i), string(s.rows.get(key(i))), row(i))
	}
}

func TestPreloadingPushesNoRowOut(t *testing.T) {
	c := smallRowCache(t)
	c.set("c-hot", []byte("row"))
	keep, row, kept := c.filler(), make([]byte, 8<<10), 0
	for i := range 2 * len(c.memory) / len(row) {
		if keep(fmt.Sprint("c", i), row) {
			kept++
		}
	}
	must.Equal(t, "the row in use", string(c.get("c-hot")), "row")
	if share := float64(kept*len(row)) / float64(len(c.memory)); share < 0.8 || share > 1 {
		t.Errorf("preloaded rows take %.2f of the cache", share)
	}
}

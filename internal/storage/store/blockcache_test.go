package store

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheBlockCacheLeavesSpareMemoryAlone(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const rows, rowBytes = 24_000, 1000
		cfg := Config{FS: vfs.NewMem(), Dir: "store", CacheBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}
		s := must.Get(Open(cfg))
		b := s.NewBuffer()
		for i := range rows {
			b.Set(fmt.Sprint("c", i), make([]byte, rowBytes))
		}
		b.Commit()
		s.Flush()
		must.Do(s.Close())

		s = must.Get(Open(cfg)) // with small memtables
		defer s.Close()
		synctest.Wait()
		view := s.View()
		defer view.Close()
		must.Equal(t, "rows", len(scan(view, "c", "d", rows)), rows)
		if size := s.Metrics().BlockCache.Size; size < leastBytesPerProcessor/2 || size > leastBytesPerProcessor+1<<20 {
			t.Errorf("the cache has %d bytes of blocks", size)
		}
	})
}

package store

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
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

func TestThreeMemTablesLeaveRoomForBlocks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		b := newBusyTable(t)
		b.serve(10*time.Second, statemachine.RowSpace) // the first memtables are small
		for range 2 {
			view := b.View() // it keeps its memtable
			t.Cleanup(view.Close)
			b.serve(4*time.Second, statemachine.RowSpace)
		}
		must.Equal(t, "memtables", b.Metrics().MemTable.Count+b.Metrics().MemTable.ZombieCount, 3)
		view := b.View()
		defer view.Close()
		must.Equal(t, "rows", len(scan(view, "a", "z", busyRows)), busyRows)
		if size, least := b.Metrics().BlockCache.Size, b.cfg.CacheBytes/32; size < least {
			t.Errorf("the cache has %d bytes of blocks, want at least %d", size, least)
		}
	})
}

// A node has a view open for each Raft snapshot that it sends.
func TestViewsThatStayOpenTakeNoRoomFromBlocks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		b := newBusyTable(t)
		b.serve(10*time.Second, statemachine.RowSpace)
		for range 6 {
			t.Cleanup(b.View().Close)
			b.serve(6*time.Second, statemachine.RowSpace)
		}
		must.Equal(t, "they keep five memtables or more", b.Metrics().MemTable.ZombieCount >= 5, true)
		time.Sleep(fitEvery)
		view := b.View()
		defer view.Close()
		must.Equal(t, "rows", len(scan(view, "a", "z", busyRows)), busyRows)
		if size := b.Metrics().BlockCache.Size; size < b.cfg.CacheBytes/16 || size > b.options.CacheSize {
			t.Errorf("the cache has %d bytes of blocks, of the store's %d", size, b.cfg.CacheBytes)
		}
	})
}

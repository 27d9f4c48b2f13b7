package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// roomyFS has a size, without which a store takes its disk to be short.
type roomyFS struct{ vfs.FS }

func (roomyFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

// busyTable is a real store on a made-up clock. Its rows are read and replaced at random, which fills a memtable every 4 s.
type busyTable struct {
	*Store
	buffer *Buffer
	random *rand.ChaCha8
}

const busyRows, busyRowBytes, busyWritesPerTick, busyTick = 6000, 4000, 25, 100 * time.Millisecond

func newBusyTable(t *testing.T) *busyTable {
	cfg := latestConfig(roomyFS{vfs.NewMem()}, false)
	cfg.CacheBytes = 32 << 20
	s := must.Get(Open(cfg))
	t.Cleanup(func() { must.Do(s.Close()) })
	b := &busyTable{s, s.NewBuffer(), rand.NewChaCha8([32]byte{})}
	for row := range uint64(busyRows) {
		b.write(statemachine.RowSpace, row)
	}
	b.buffer.Commit()
	b.compactRows(t)
	return b
}

func (b *busyTable) compactRows(t *testing.T) {
	must.Do(b.db.Compact(t.Context(), []byte(allRows.Start), []byte(allRows.End), false))
}

func (b *busyTable) write(space string, row uint64) {
	value := make([]byte, busyRowBytes)
	must.Get(b.random.Read(value[1:])) // a record begins with a timestamp
	b.buffer.Set(fmt.Sprintf("%s%040d", space, row), value)
}

// serve takes traffic for a while. Each write sets a record in all of some spaces.
func (b *busyTable) serve(d time.Duration, spaces ...string) {
	for range d / busyTick {
		b.buffer.Cached(statemachine.RowSpace)
		for range busyWritesPerTick {
			row := b.random.Uint64() % busyRows
			for _, space := range spaces {
				b.write(space, row)
			}
		}
		b.buffer.Commit()
		time.Sleep(busyTick)
	}
}

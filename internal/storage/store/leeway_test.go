package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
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
	s := must.Get(Open(Config{FS: roomyFS{vfs.NewMem()}, Dir: "store", CacheBytes: 32 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}))
	t.Cleanup(func() { must.Do(s.Close()) })
	b := &busyTable{s, s.NewBuffer(), rand.NewChaCha8([32]byte{})}
	for row := range uint64(busyRows) {
		b.write(statemachine.RowSpace, row)
	}
	b.buffer.Commit()
	must.Do(s.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
	return b
}

func (b *busyTable) write(space string, row uint64) {
	value := make([]byte, busyRowBytes)
	must.Get(b.random.Read(value))
	b.buffer.Set(fmt.Sprintf("%s%040d", space, row), value)
}

// serve takes traffic for a while. Each write sets a record in all of some spaces. It returns the bytes that compactions wrote.
func (b *busyTable) serve(d time.Duration, spaces ...string) uint64 {
	before := b.Metrics().Total().TableBytesCompacted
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
	return b.Metrics().Total().TableBytesCompacted - before
}

func TestHistoryAddsLittleToTheWorkOfCompactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyTable(t)
		usual := b.serve(time.Minute, statemachine.RowSpace)
		pinned := b.serve(time.Minute, statemachine.RowSpace, statemachine.HistorySpace)
		t.Logf("compactions wrote %d MiB without history, and %d MiB with it", usual>>20, pinned>>20)
		must.Equal(t, "they went on", pinned > 0, true)
		must.Equal(t, "they wrote at most half as much again", 2*pinned <= 3*usual, true)
	})
}

func TestCompactionsThatWerePutOffAreMadeUp(t *testing.T) {
	for name, then := range map[string]func(*busyTable){
		"traffic stops": func(*busyTable) { time.Sleep(time.Second) },
		"history stops": func(b *busyTable) {
			for range (leastFillTime + mostLeeway*leewayFade) / busyTick {
				b.serve(busyTick)
			}
		},
		"history is released": func(b *busyTable) {
			history := spaceOf(statemachine.HistorySpace[0])
			b.buffer.DeleteRange(history.Start, history.End)
			b.serve(hurryAfter)
			must.Equal(t, "bytes of history", b.HistoryFileBytes(), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBusyTable(t)
				b.serve(15*time.Second, statemachine.RowSpace, statemachine.HistorySpace)
				must.Equal(t, "they were put off", b.Metrics().Levels[0].Sublevels > dueSublevels+1, true)
				then(b)
				must.Equal(t, "they were made up", b.Metrics().Levels[0].Sublevels < dueSublevels, true)
			})
		})
	}
}

func TestLeewayGivesWayToWhateverIsPressing(t *testing.T) {
	for p, want := range map[pressure]struct{ singly, putOff bool }{
		{asked: true, sublevels: 1}:                            {},
		{asked: true, leeway: 3, sublevels: dueSublevels + 2}:  {true, true},
		{asked: true, leeway: 3, sublevels: dueSublevels + 3}:  {singly: true},
		{asked: true, leeway: 3, wanted: true}:                 {singly: true},
		{asked: true, leeway: 3, sublevels: busySublevels + 3}: {},
		{asked: true, leeway: 3, diskShort: true}:              {},
		{asked: true, leeway: 3, memTables: mostMemTables}:     {},
		{leeway: 3}: {},
	} {
		must.Equal(t, fmt.Sprintf("singly under %+v", p), p.singly(), want.singly)
		must.Equal(t, fmt.Sprintf("put off under %+v", p), p.putOff(), want.putOff)
	}
}

package machinestore

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

const diskTime = time.Millisecond

// coldDisk takes diskTime for the first read of each block, and serves any number at once.
type coldDisk struct {
	vfs.FS
	arrivals *sync.Map // when each block is in the cache
}

type coldFile struct {
	vfs.File
	name     string
	arrivals *sync.Map
}

func (d coldDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return coldFile{file, name, d.arrivals}, nil
}

func (f coldFile) ReadAt(p []byte, offset int64) (int, error) {
	at, _ := f.arrivals.LoadOrStore(fmt.Sprint(f.name, offset), time.Now().Add(diskTime))
	time.Sleep(time.Until(at.(time.Time)))
	return f.File.ReadAt(p, offset)
}

// keyLists is a machine whose commands are lists of keys.
type keyLists struct{ statemachine.Machine }

func (keyLists) RowsOf(command []byte) []string { return strings.Fields(string(command)) }

func coldKey(row int) string { return fmt.Sprintf("%s%04d", statemachine.RowSpace, row) }

// coldStore has rows that each take a block, and are too long for the row cache. Each value begins with its key.
func coldStore(t *testing.T, rows int) *Store { return coldStoreOf(t, rows, 36_400) }

func coldStoreOf(t *testing.T, rows, width int) *Store {
	db := must.Get(store.Open(store.Config{
		FS: coldDisk{vfs.NewMem(), new(sync.Map)}, Dir: "/store", CacheBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	}))
	t.Cleanup(func() { must.Do(db.Close()) })
	b := db.NewBuffer()
	for row := range rows {
		b.Set(coldKey(row), []byte(coldKey(row)+strings.Repeat(rand.Text(), width/len(rand.Text()))))
	}
	b.Commit()
	db.Flush()
	return &Store{Buffer: b}
}

// applyKeys calls visit for each key, in commands of so many.
func applyKeys(s *Store, machine statemachine.Machine, keys []string, each int, visit func(key string)) {
	var entries []raftpb.Entry
	for i := 0; i < len(keys); i += each {
		entries = append(entries, raftpb.Entry{Index: uint64(7 + len(entries)), Data: append(make([]byte, wire.ProposalIDLen), strings.Join(keys[i:i+each], " ")...)})
	}
	defer s.EndReadingAhead()
	for i := range entries {
		s.Expect(machine, &entries[i], entries[i+1:])
		s.Begin(entries[i].Index, 0)
		for _, key := range keys[i*each:][:each] {
			visit(key)
		}
		s.End()
		s.ReleaseTurn()
	}
}

func TestColdRowsAreReadSideBySide(t *testing.T) {
	const rows = 600
	var keys []string
	for i := range rows {
		keys = append(keys, coldKey(i*7%rows))
	}
	timeOf := func(machine statemachine.Machine, each int) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			s, began := coldStore(t, rows), time.Now()
			applyKeys(s, machine, keys, each, func(key string) { must.Equal(t, "the row", string(s.Get(key)[:len(key)]), key) })
			took = time.Since(began)
		})
		return took
	}
	inTurn := timeOf(nil, 1)
	for _, each := range []int{1, 4, rows} {
		took := timeOf(keyLists{}, each)
		t.Logf("commands of %d rows took %v, and %v one by one", each, took, inTurn)
		if took > inTurn/4 {
			t.Errorf("that is over a quarter")
		}
	}
}

func TestARowThatWasReadAheadIsNotServedOnceItHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows = 20
		s, model := coldStore(t, rows), map[string]string{}
		var keys []string
		for i := range 3 * rows {
			keys = append(keys, coldKey(i%rows))
		}
		applyKeys(s, keyLists{}, keys, 2, func(key string) {
			if got := string(s.Get(key)); model[key] != "" && got != model[key] {
				t.Fatalf("%s is %.30q, and not %.30q", key, got, model[key])
			}
			model[key] = strings.Repeat(rand.Text(), 1400)
			s.Set(key, []byte(model[key]))
			s.Commit()
		})
	})
}

func TestLargeRowsAreNotReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows = 12
		s := coldStoreOf(t, rows, 2*largeRow)
		var keys []string
		for i := range rows {
			keys = append(keys, coldKey(i))
		}
		applyKeys(s, keyLists{}, keys, rows, func(key string) {
			must.Equal(t, "the row", string(s.Get(key)[:len(key)]), key)
			must.Equal(t, "the rows that were listed for readers", len(s.ahead.keys), 0)
		})
	})
}

package peerview_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/peerview"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/replicatest"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

func TestAViewLastsOnlyWhileItIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var views peerview.Views
		db := replicatest.Store(t)
		host := replicatest.NewHost(t, func(_ base.NodeID, kind wire.Kind, q *raftpb.Message) (none raftpb.Message, _ error) {
			if kind == wire.RenewView { // the request to drop it is lost
				views.Renew(q)
			}
			return none, nil
		})
		views.Keep(host, 0, replicatest.Contents(db, replicatest.Pair(), 5))
		must.Equal(t, "whether it is taken for one of another entry", views.Renew(&raftpb.Message{Index: 4}) != nil, false)
		release := peerview.NewReader(host, 7, 5, nil).Hold(2)
		time.Sleep(3 * peerview.Lifetime)
		must.Equal(t, "whether it is kept while held", views.Of(0) != nil, true)
		release()
		time.Sleep(peerview.Lifetime + time.Second)
		must.Equal(t, "whether it is kept afterwards", views.Of(0) != nil, false)
	})
}

func TestAReaderTakesEachPageFromTheFirstSourceThatCanGoOn(t *testing.T) {
	const down, damaged, sound base.NodeID = 1, 2, 3
	wide := strings.Repeat("x", wire.PageBytes/2)
	want := map[string]string{"a": wide, "b": wide, "c": wide, "d": "narrow"}
	var view *peerview.View
	db := replicatest.StoreWith(t, statemachine.RowSpace, want)
	host := replicatest.NewHost(t, func(to base.NodeID, _ wire.Kind, q *raftpb.Message) (raftpb.Message, error) {
		switch to {
		case down:
			return raftpb.Message{}, io.ErrClosedPipe
		case damaged:
			return raftpb.Message{Context: q.Entries[0].Data}, nil
		}
		return view.Page(q)
	})
	view = new(peerview.Views).Keep(host, 0, replicatest.Contents(db, replicatest.Pair(), 5))
	got, rows := map[string]string{}, record.WholeSpace(statemachine.RowSpace)
	scan := func(sources ...base.NodeID) error {
		return peerview.NewReader(host, 7, 5, sources).Scan(rows.Start, rows.End, func(key, value []byte) bool { got[string(key[1:])] += string(value); return true })
	}
	must.Equal(t, "with only a damaged source", scan(damaged), peerview.ErrUnreadable)
	must.Equal(t, "whether one that is down is blamed instead", errors.Is(scan(down, damaged), io.ErrClosedPipe), true)
	must.Do(scan(down, damaged, sound))
	must.Equal(t, "whether each row came once", maps.Equal(got, want), true)
}

// A lookup may step past a deletion into the bad block, so only the page can tell that the key has no record.
func TestAPageNamesADeletionOverABadBlock(t *testing.T) {
	const records = 10_000
	keyOf := func(i int) string { return fmt.Sprintf("%s%05d", statemachine.RowSpace, i) }
	cfg := store.Config{FS: vfs.NewMem(), Dir: "/store", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}
	db := must.Get(store.Open(cfg))
	files := db.NewImport()
	for i := range records {
		must.Do(files.Set([]byte(keyOf(i)), fmt.Append(nil, "old", i*i*i)))
	}
	must.Do(files.Finish())
	files.Commit()
	must.Do(db.Close())
	names := slices.DeleteFunc(must.Get(cfg.FS.List(cfg.Dir)), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	file := must.Get(cfg.FS.OpenReadWrite(cfg.FS.PathJoin(cfg.Dir, names[0]), vfs.WriteCategoryUnspecified))
	must.Get(file.WriteAt([]byte("bad"), must.Get(file.Stat()).Size()/3))
	must.Do(file.Close())
	cfg.Damaged = true
	db = must.Get(store.Open(cfg))
	t.Cleanup(func() { must.Do(db.Close()) })
	hole := statemachine.Union(db.NewBuffer().Page(record.WholeSpace(statemachine.RowSpace), math.MaxInt).Tainted)[0]
	var deleted string
	for i := 0; !hole.Contains(deleted); i++ {
		deleted = keyOf(i)
	}
	buffer := db.NewBuffer()
	buffer.Delete(deleted)
	buffer.Commit()

	var view *peerview.View
	host := replicatest.NewHost(t, func(_ base.NodeID, _ wire.Kind, q *raftpb.Message) (raftpb.Message, error) { return view.Page(q) })
	contents := replicatest.Contents(db, replicatest.Pair(), 5)
	contents.Frozen = db.FreezeFiles()
	view = new(peerview.Views).Keep(host, 0, contents)
	excerpt, _, err := peerview.NewReader(host, 7, 5, nil).PageAround(2, hole)
	must.Do(err)
	value, known := excerpt.Known[deleted]
	must.Equal(t, "whether the key is known, and has no record", []bool{known, value == nil}, []bool{true, true})
}

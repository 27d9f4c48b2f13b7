package replay

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

func TestAGuessDoesNotReadABadBlockForEachOfItsRecords(t *testing.T) {
	const records = 10_000
	key := func(i int) string { return fmt.Sprintf("%s%05d", statemachine.MetaSpace, i) }
	disk := vfs.NewMem()
	cfg := store.Config{FS: disk, Dir: "/store", CacheBytes: 16 << 20, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }}
	db := must.Get(store.Open(cfg))
	b := db.NewBuffer()
	for i := range records {
		b.Set(key(i), []byte("v"))
	}
	b.Commit()
	db.Flush()
	must.Do(db.Close())
	for _, name := range must.Get(disk.List("/store")) {
		if strings.HasSuffix(name, ".sst") {
			file := must.Get(disk.OpenReadWrite("/store/"+name, vfs.WriteCategoryUnspecified))
			must.Get(file.WriteAt(make([]byte, must.Get(file.Stat()).Size()/2), 0))
			must.Do(file.Close())
		}
	}

	var reads atomic.Int64
	cfg.Damaged, cfg.FS = true, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))
	db = must.Get(store.Open(cfg))
	defer db.Close()
	s := &guessingStore{Buffer: db.NewBuffer()}
	const hidden = records / 5
	for i := range hidden {
		must.Equal(t, "a hidden record", s.Get(key(i)), nil)
	}
	if reads.Load() > hidden/2 {
		t.Errorf("%d hidden records took %d reads", hidden, reads.Load())
	}
	s.Set(key(7), []byte("new"))
	must.Equal(t, "one that was written since", string(s.Get(key(7))), "new")
	must.Equal(t, "one in a sound block", string(s.Get(key(records-1))), "v")
}

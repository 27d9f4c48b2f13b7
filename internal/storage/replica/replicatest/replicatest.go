// Package replicatest has what the tests of the parts of a replica share.
package replicatest

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Store returns an empty store in memory, which lasts as long as the test.
func Store(t *testing.T, damaged bool) *store.Store {
	db := must.Get(store.Open(store.Config{
		FS: vfs.NewMem(), Dir: "/store", CacheBytes: 1 << 20, Damaged: damaged, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	}))
	t.Cleanup(func() { must.Do(db.Close()) })
	return db
}

// Log returns an empty log in memory, which lasts as long as the test.
func Log(t *testing.T) *raftlog.Log {
	log := must.Get(raftlog.Open(vfs.NewMem(), "/log", 16<<10))
	t.Cleanup(func() { must.Do(log.Close()) })
	return log
}

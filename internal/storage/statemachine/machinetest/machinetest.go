// Package machinetest has what the tests of state machines share.
package machinetest

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// NewStore returns a real store in memory, which lasts until the test ends.
func NewStore(t testing.TB) *store.Store {
	db := must.Get(store.Open(store.Config{
		FS: vfs.NewMem(), Dir: "store", CacheBytes: 8 << 20, Version: func() base.Version { return base.LatestVersion },
		Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) },
	}))
	t.Cleanup(func() { must.Do(db.Close()) })
	return db
}

// Golden returns the lines of some files in testdata, each a quoted name and a value in hexadecimal.
//
// Golden files are never rewritten: they stand for the logs and stores of earlier releases.
// A format may gain fields, and then gains a file.
func Golden(files ...string) map[string][]byte {
	all := map[string][]byte{}
	for _, file := range files {
		for line := range bytes.Lines(must.Get(os.ReadFile("testdata/" + file))) {
			var name string
			var value []byte
			must.Get(fmt.Sscanf(string(line), "%q %x", &name, &value))
			all[name] = value
		}
	}
	return all
}

// nobody is the network of a lone node, which sends nothing.
type nobody struct{ replica.Network }

func (nobody) Alive(base.NodeID) bool { return true }

// LoneHost runs node 1 by itself, in memory, until the test ends.
func LoneHost(t testing.TB, open func(base.RangeID, []byte, statemachine.Store) (statemachine.Machine, error)) *replica.Host {
	log := must.Get(raftlog.Open(vfs.NewMem(), "log", 1<<20))
	host := must.Get(replica.Start(replica.Config{
		Version: func() base.Version { return base.LatestVersion },
		Node:    1, Log: log, Store: NewStore(t), Network: nobody{}, Logger: slog.New(slog.DiscardHandler), LogBytes: 1 << 20,
		Clock: boottime.Now, Open: open, Changed: func() {}, Fail: func(err error) { panic(err) },
	}))
	t.Cleanup(func() {
		host.Close()
		must.Do(log.Close())
	})
	return host
}

package witness

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/directory"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

func TestAnOldDiskIsDoubtedUntilAnOperatorAcceptsTheLoss(t *testing.T) {
	f := must.Get(folder.Open(vfs.NewMem(), "node"))
	t.Cleanup(func() { f.Close() })
	must.Do(f.Load())
	must.Do(f.Update(func(id *folder.Identity) { id.Node, id.Forgot = 1, 7 })) // as an earlier process found
	log := must.Get(raftlog.Open(vfs.NewMem(), "log", 1<<20))
	defer log.Close()
	links := must.Get(transport.New(transport.Config{Addr: "127.0.0.1:1", Secret: make([]byte, 32)}))
	defer links.Close()
	cfg := Config{Folder: f, Logger: slog.New(slog.DiscardHandler), Log: func() *raftlog.Log { return log }}
	cfg.Peers = peers.New(t.Context(), peers.Config{
		Folder: f, Transport: links, Log: cfg.Log, Directory: directory.New(directory.Config{Member: func() base.NodeID { return 0 }}),
		Host: func() *replica.Host { return nil }, Orders: func() (bool, []base.NodeID) { return false, nil },
	})
	start := func() *Inquiry {
		q := New(t.Context(), cfg)
		must.Equal(t, "doubted before any node has answered", q.MaybeRolledBack(2), true)
		q.Hear(nil)
		q.tables.Store(true)
		return q
	}

	q := start()
	must.Equal(t, "gone back, and doubted after all have answered", []bool{q.WentBack(), q.MaybeRolledBack(2)}, []bool{true, true})
	must.Equal(t, "whether there is a loss to accept, twice", []bool{q.acceptLoss(), q.acceptLoss()}, []bool{true, false})
	must.Equal(t, "doubted until its waiver is made", q.MaybeRolledBack(2), true)
	(&presumption{Inquiry: q}).waive(true)
	must.Equal(t, "doubted after that, and after the next start", []bool{q.MaybeRolledBack(2), start().MaybeRolledBack(2)}, []bool{false, false})
}

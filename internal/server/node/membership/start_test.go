package membership

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/folder"
)

func TestOnlyANewAddressCountsAsAMove(t *testing.T) {
	f := must.Get(folder.Open(vfs.NewMem(), "node"))
	t.Cleanup(func() { f.Close() })
	must.Do(f.Load())
	must.Do(f.Update(func(id *folder.Identity) { id.Node, id.Addr, id.Moves = 1, "first", 2 }))
	startAt := func(addr string, movesKnownToPeers uint32) []any {
		must.Do(New(t.Context(), Config{Addr: addr, Folder: f}).settleIn(movesKnownToPeers))
		return []any{f.Identity().Home(), f.Identity().Moves}
	}
	must.Equal(t, "at the same address", startAt("first", 5), []any{"first", uint32(2)})
	must.Equal(t, "at another", startAt("second", 5), []any{"second", uint32(6)})
	must.Equal(t, "there again", startAt("second", 6), []any{"second", uint32(6)})
}

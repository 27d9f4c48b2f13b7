package membership

import (
	"testing"
	"time"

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

func TestARunThatContinuesAnotherOutranksNoClone(t *testing.T) {
	began := time.Unix(1e9, 0)
	reached := runNumber(0, began, false) + 1000
	clone, later := runNumber(reached-500, began.Add(time.Minute), false), began.Add(time.Hour)
	must.Equal(t, "whether a run that continues, and one that does not, outrank it", []bool{runNumber(reached, later, true) > clone, runNumber(reached, later, false) > clone}, []bool{false, true})
}

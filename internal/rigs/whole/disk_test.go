package whole

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyAPowerCutLosesWhatWasNotSynced(t *testing.T) {
	d := newDisk(Image{vfs.NewCrashableMem()})
	f := must.Get(d.Create("/file", vfs.WriteCategoryUnspecified))
	must.Get(f.Write([]byte("synced")))
	must.Do(f.Sync(), must.Get(d.OpenDir("/")).Sync())
	must.Get(f.Write([]byte(" and not")))
	contents := func(image Image) string { return string(must.Get(io.ReadAll(must.Get(newDisk(image).Open("/file"))))) }

	must.Equal(t, "after a kill", contents(d.afterKill()), "synced and not")
	seen, rng := map[string]bool{}, rand.New(rand.NewPCG(1, 1))
	for range 20 {
		seen[contents(d.afterPowerCut(rng))] = true
	}
	must.Equal(t, "after power cuts", seen, map[string]bool{"synced": true, "synced and not": true})
}

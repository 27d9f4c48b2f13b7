package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestEveryOutdatedRowOfADamagedStoreOrItsArchiveIsShadowed(t *testing.T) {
	t.Parallel()
	outdated := 0
	for seed := range uint64(12) {
		fs, rng, want := vfs.NewMem(), rand.New(rand.NewPCG(seed, 2)), model{}
		s := openStill(fs)
		churn(s, rng, want).Commit()
		s.Flush()
		file := must.Get(fs.OpenReadWrite(s.pathOf(s.TableFiles()[rng.IntN(len(s.TableFiles()))]), vfs.WriteCategoryUnspecified))
		must.Get(file.WriteAt([]byte("\xaa\x55"), rng.Int64N(must.Get(file.Stat()).Size()-1)))
		must.Do(file.Close(), s.MakeArchive())
		b := s.NewBuffer()
		present := b.Page(spaceOf('c'), 8<<20)
		present.Shadowed = b.Shadowed(present)
		for _, page := range []Page{present, must.Get(s.ArchivePage(spaceOf('c'), 8<<20))} {
			for i, key := range page.Keys {
				if string(page.Values[i]) == want[key] {
					continue
				}
				if outdated++; !slices.Contains(page.Shadowed, key) {
					t.Fatalf("seed %d: %s is %q, and not %q", seed, key, page.Values[i], want[key])
				}
			}
		}
		must.Do(s.Close())
	}
	must.Equal(t, "some older version showed", outdated > 0, true)
}

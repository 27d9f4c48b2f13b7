package store

import (
	"fmt"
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
				outdated++
				if !slices.Contains(page.Shadowed, key) {
					t.Fatalf("seed %d: %s is %q, and not %q", seed, key, page.Values[i], want[key])
				}
			}
		}
		must.Do(s.Close())
	}
	must.Equal(t, "some older version showed", outdated > 0, true)
}

// A file of some megabytes has an index of several blocks. A page gives up at the first that is bad, but a lookup uses the others.
func TestARowIsShadowedByALaterOneBeyondABadBlockOfAnIndex(t *testing.T) {
	const rows = 1500
	cfg := quietConfig(vfs.NewMem())
	cfg.CacheBytes, cfg.Damaged = 256<<20, true
	s, rng := must.Get(Open(cfg)), rand.NewChaCha8([32]byte{})
	key := func(n int) string { return fmt.Sprintf("c%0100d", n) }
	last := key(rows - 1)
	b := s.NewBuffer()
	b.Set(last, []byte("old"))
	b.Commit()
	s.Flush()
	for n := range rows {
		value := make([]byte, blockBytes/2)
		must.Get(rng.Read(value))
		b.Set(key(n), value)
	}
	b.Commit()
	s.Flush()
	path := s.pathOf(s.TableFiles()[1])
	reader := must.Get(s.openTable(t.Context(), cfg.FS, cfg.FS.PathBase(path)))
	index := must.Get(reader.Layout()).Index
	must.Equal(t, "whether the index has several blocks", len(index) > 1, true)
	must.Do(reader.Close(), s.Close())
	file := must.Get(cfg.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	must.Get(file.WriteAt([]byte("\xaa\x55"), int64(index[0].Offset)+20))
	must.Do(file.Close())

	s = must.Get(Open(cfg))
	defer s.Close()
	b = s.NewBuffer()
	page := b.Page(allRows, 1<<30)
	must.Equal(t, "the page", modelOf(page), model{last: "old"})
	must.Equal(t, "what is shadowed", b.Shadowed(page), []string{last})
}

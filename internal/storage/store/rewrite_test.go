package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// Small files are mostly index, filter, properties and footer, and large ones mostly data.
func TestAStoreIsSoundOnceItsBadFileIsRewritten(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(60) {
		fs, rng, want := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 2)), model{}
		s := openStill(fs)
		churn(s, rng, want).Commit()
		b := s.NewBuffer()
		b.Set("cz", []byte("alone"))
		s.Flush()
		b.Commit()
		s.Flush()
		want["cz"] = "alone"
		table := s.TableFiles()[rng.IntN(len(s.TableFiles()))]
		file := must.Get(fs.OpenReadWrite(s.pathOf(table), vfs.WriteCategoryUnspecified))
		must.Get(file.WriteAt([]byte("\xaa\x55"), rng.Int64N(must.Get(file.Stat()).Size()-1)))
		must.Do(file.Sync(), file.Close())

		for _, in := range must.Get(s.Rewrite(table)) {
			b.DeleteRange(in.Start, in.End)
			maps.DeleteFunc(want, func(key, _ string) bool { return in.Start <= key && key < in.End })
		}
		b.Commit()
		must.Equal(t, "doubts", len(must.Get(s.Rewrite(table))), 0)
		after := must.Get(Open(quietConfig(fs.CrashClone(vfs.CrashCloneCfg{}))))
		for _, table := range after.TableFiles() {
			must.Do(after.ScrubTable(table, unpaced))
		}
		for range 2 {
			got, _ := readPages(after.NewBuffer(), 1<<20)
			must.Equal(t, fmt.Sprint("seed ", seed, " has the same records"), maps.Equal(got, want), true)
			for key, value := range want {
				must.Equal(t, key, string(after.load(key)), value)
			}
			must.Do(after.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
		}
		must.Do(s.Close(), after.Close())
	}
}

package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestPurgedRowsLeaveAnIdleDisk(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name              string
		deletedOfTen      int
		restarts, isFreed bool
	}{{"most", 9, false, true}, {"half", 5, false, true}, {"most, before a restart", 9, true, true}, {"a few", 1, false, false}} {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			s, key := open(t, fs), func(i int) string { return fmt.Sprintf("c%05d", i) }
			b, random := s.NewBuffer(), rand.NewChaCha8([32]byte{})
			for i := range records {
				value := make([]byte, recordBytes)
				_, _ = random.Read(value)
				b.Set(key(i), value)
			}
			b.Commit()
			compactAll(t, s)
			for i := range records {
				if i%10 < c.deletedOfTen {
					b.Delete(key(i))
				}
				if i%1000 == 999 {
					b.Commit()
				}
			}
			if c.restarts {
				s.Flush()
				s = open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
			}
			time.Sleep(10 * time.Second)
			left := int64(records * recordBytes * (10 - c.deletedOfTen) / 10)
			must.Equal(t, c.name+": whether the disk is back", fileBytes(s.cfg.FS, s.cfg.Dir) < left*21/20+100_000, c.isFreed)
			for i := range records {
				must.Equal(t, "whether a row is kept", s.load(key(i)) != nil, i%10 >= c.deletedOfTen)
			}
		})
	}
}

package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// Few wide rows fit in one save of a replica.
func TestRowsThatArePurgedAFewAtATimeLeaveAnIdleDisk(t *testing.T) {
	t.Parallel()
	const rows, rowBytes, rowsPerSave = 200, 40_000, 20
	synctest.Test(t, func(t *testing.T) {
		s, key := open(t, vfs.NewCrashableMem()), func(i int) string { return fmt.Sprintf("c%05d", i) }
		b, random := s.NewBuffer(), rand.NewChaCha8([32]byte{})
		for i := range rows {
			value := make([]byte, rowBytes)
			_, _ = random.Read(value)
			b.Set(key(i), value)
		}
		b.Commit()
		compactAll(t, s)
		for i := range rows {
			if i%2 == 0 {
				b.Delete(key(i))
			}
			if (i+1)%rowsPerSave == 0 {
				b.Commit()
			}
		}
		time.Sleep(time.Minute)
		known.Bug(t, "slow-cleanup", func() error {
			if left := fileBytes(s.cfg.FS, s.cfg.Dir); left > rows*rowBytes*3/4 {
				return known.Broken("a minute after half of %d bytes were deleted, the store has %d", rows*rowBytes, left)
			}
			return nil
		})
	})
}

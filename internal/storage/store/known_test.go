package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// Only large commands wait while the store is pinched, so small ones go on adding records as this test does.
func TestSmallWritesKeepHistoryWithinItsLimit(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	s := open(t, vfs.NewMem())
	s.SetHistoryLimit(limit)
	b := s.NewBuffer()
	known.Bug(t, "history-passes-disk-limit", func() error {
		for i := range 2 * int(s.mostWaitingBytes()) / recordBytes {
			b.Set(recordKey(i), make([]byte, recordBytes))
			if b.Bytes() > 2*limit && b.Admit() {
				return known.Broken("%d bytes of history are admitted to a disk that has room for %d", b.Bytes(), limit)
			}
		}
		return nil
	})
}

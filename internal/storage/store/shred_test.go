package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestShreddedValuesLeaveAnIdleDisk(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem())
	storeRecords(t, s)
	b := s.NewBuffer()
	for i := range records {
		b.Set(recordKey(i), []byte("short"))
	}
	b.Shred(spaceOf('h'))
	b.Commit()
	awaitTenth(t, s, func(int) bool { return true })
}

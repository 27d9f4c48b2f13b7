package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestShreddedValuesLeaveAnIdleDisk(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem())
	storeRecords(t, s)
	b := s.NewBuffer()
	const few = records / 50
	for i := range few {
		b.Set(recordKey(i), []byte("short"))
	}
	want := s.DiskBytes('h') - few*recordBytes*9/10
	b.Shred(statemachine.Interval{Start: recordKey(0), End: recordKey(few)})
	b.Commit()
	for deadline := time.Now().Add(40 * time.Second); s.DiskBytes('h') > want; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the store has %d bytes, want at most %d", s.DiskBytes('h'), want)
		}
	}
	must.Equal(t, "a record", string(s.load(recordKey(0))), "short")
}

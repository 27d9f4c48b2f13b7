package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

func TestHistoryIsUnflushedUntilItIsInAFile(t *testing.T) {
	s := open(t, vfs.NewMem())
	b := s.NewBuffer()
	b.Set("c row", make([]byte, 500))
	b.Set("h old", make([]byte, 95))
	must.Equal(t, "in a buffer", s.UnflushedHistoryBytes(), 100)
	b.Commit()
	must.Equal(t, "in a memtable, and in files", []int64{s.UnflushedHistoryBytes(), s.HistoryFileBytes()}, []int64{100, 0})
	b.Set("p new", make([]byte, 5))
	s.Flush()
	must.Equal(t, "after a flush", s.UnflushedHistoryBytes(), 10)
	must.Equal(t, "the files have some", s.HistoryFileBytes() > 0, true)
}

func TestATightStoreGivesBackWhatARoomyOneWouldKeep(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	const tenth = records * recordBytes / 10
	s := open(t, vfs.NewMem())
	storeRecords(t, s)
	whole, b := s.HistoryFileBytes(), s.NewBuffer()
	for i := 0; i < records; i += 1000 {
		b.DeleteRange(recordKey(i), recordKey(i+100))
	}
	b.Commit()
	time.Sleep(quietAfter + 3*reclaimPause)
	if deleted := s.DeletedHistoryBytes(); deleted < tenth || deleted > tenth*5/4 || s.HistoryFileBytes() < whole {
		t.Fatalf("%d of %d bytes count as deleted, and a tenth of %d were", deleted, s.HistoryFileBytes(), whole)
	}
	s.SetTight(true)
	for deadline := time.Now().Add(20 * time.Second); s.HistoryFileBytes() > whole-tenth*9/10 || s.DeletedHistoryBytes() > 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the files still have %d of %d bytes, and %d count as deleted", s.HistoryFileBytes(), whole, s.DeletedHistoryBytes())
		}
	}
}

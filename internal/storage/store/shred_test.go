package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestShreddedValuesLeaveAnIdleDisk(t *testing.T) {
	quick.SkipUnlessLong(t)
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

func TestShreddedValuesLeaveTheDiskAfterARestart(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	cfg := quietConfig(vfs.NewMem())
	cfg.Version = func() base.Version { return 5 }
	s := must.Get(Open(cfg))
	storeRecords(t, s)
	const few = records / 50
	b, want := s.NewBuffer(), s.DiskBytes('h')-few*recordBytes*9/10
	for i := range few {
		b.Set(recordKey(i), []byte("short"))
	}
	b.Shred(statemachine.Interval{Start: recordKey(0), End: recordKey(few)})
	b.Commit()
	s.Flush()
	must.Do(s.Close())

	s = must.Get(Open(cfg))
	defer s.Close()
	for deadline := time.Now().Add(40 * time.Second); s.DiskBytes('h') > want || len(s.markedShreds()) > 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the store has %d bytes and the marks %q, want at most %d and none", s.DiskBytes('h'), s.markedShreds(), want)
		}
	}
}

func TestASmallDeletionLeavesTheDiskWhereDeletionsAreShredded(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for _, when := range []string{"before the deletion", "after a restart"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			cfg := quietConfig(vfs.NewMem())
			s := must.Get(Open(cfg))
			defer func() { must.Do(s.Close()) }()
			storeRecords(t, s)
			const few = records / 200
			all, want := func(in statemachine.Interval) bool { return isHeld(in.Start) }, s.DiskBytes('h')-few*recordBytes/2
			if when == "before the deletion" {
				s.ShredDeletionsIf(all)
			}
			b := s.NewBuffer()
			b.DeleteRange(recordKey(1), recordKey(1+few))
			b.Commit()
			if when == "after a restart" {
				s.Flush()
				must.Do(s.Close())
				s = must.Get(Open(cfg))
				s.ShredDeletionsIf(all)
			}
			for deadline := time.Now().Add(40 * time.Second); s.DiskBytes('h') > want; time.Sleep(20 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the store has %d bytes, want at most %d", s.DiskBytes('h'), want)
				}
			}
		})
	}
}

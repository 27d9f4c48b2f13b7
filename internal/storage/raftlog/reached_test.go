package raftlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// attested returns a disk that lost power after some attested records, and where the last of them begins and ends.
func attested(records int) (fs vfs.FS, start, end int) {
	disk := disktest.New()
	l := openSmall(disk)
	for i := range records {
		if i == 2 {
			l = openSmall(disk)
		}
		start = int(l.files.active.end)
		must.Do(appendNext(l), l.Attest())
	}
	return disk.AfterPowerCut(), start, int(l.files.active.end)
}

func TestAnAttestedRecordThatBecameZerosIsNoTornTail(t *testing.T) {
	for records := 1; records <= 4; records++ {
		fs, start, end := attested(records)
		overwrite(fs, segmentPath(1), start, make([]byte, end-start)...)
		if _, err := Open(fs, "log", 1000); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("with record %d gone, opening gave %v", records, err)
		}
		must.Do(fs.Remove("log/" + reachedName)) // the operator accepts the loss
		must.Equal(t, "the last index", must.Get(openSmall(fs).Group(1).LastIndex()), uint64(records-1))
	}
}

func TestACrashMaySpoilOneSlotButNotBoth(t *testing.T) {
	for slot := range 2 {
		fs, _, _ := attested(3)
		overwrite(fs, "log/"+reachedName, slot*slotDistance, make([]byte, slotSize)...)
		l := openSmall(fs)
		must.Do(appendNext(l), l.Attest(), l.Close())
		overwrite(fs, "log/"+reachedName, (1-slot)*slotDistance, 0xff)
		must.Do(openSmall(fs).Close()) // so the spoiled slot was the one that it wrote
		overwrite(fs, "log/"+reachedName, slot*slotDistance, 0xff)
		if _, err := Open(fs, "log", 1000); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("with both slots spoiled, opening gave %v", err)
		}
	}
}

func TestNoFailedSyncOfAnAttestationSpoilsTheLog(t *testing.T) {
	for nth := 1; nth <= 12; nth++ {
		fs := disktest.New()
		l, acknowledged := openSmall(fs), uint64(0)
		failSync(fs, nth)
		for appendNext(l) == nil && l.Attest() == nil {
			acknowledged++
		}
		must.Equal(t, "whether the log has failed", errors.Is(l.Attest(), ErrFailed), true)
		if last := must.Get(openSmall(fs.AfterPowerCut()).Group(1).LastIndex()); last < acknowledged {
			t.Fatalf("%d entries of %d are left", last, acknowledged)
		}
	}
}

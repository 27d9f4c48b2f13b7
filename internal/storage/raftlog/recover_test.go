package raftlog

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/rigs/disktest"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// failSync makes the nth sync from now fail, and reports whether it has come to that.
func failSync(fs *disktest.FS, nth int) (failed func() bool) {
	fs.FailSyncs(func(string) bool { nth--; return nth == 0 })
	return func() bool { return nth <= 0 }
}

// A node exits when a sync fails, and is started again on the same page cache. From then on it
// acknowledges what it finds there, so that must be on the disk, whichever sync it was that failed.
func TestWhatIsFoundAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	const syncs = 40 // enough for seals, checkpoints and a recycled segment
	for nth := 1; nth <= syncs; nth++ {
		t.Run(fmt.Sprint("sync=", nth), func(t *testing.T) {
			fs := disktest.New()
			l := openSmall(fs)
			failed := failSync(fs, nth)
			for appendNext(l) == nil && l.Trim(1500, allDurable) == nil {
				l.files.janitor.Wait()
			}
			must.Equal(t, "a sync failed", failed(), true)

			l = openSmall(fs)
			must.Equal(t, "the log after a power cut", content(t, openSmall(fs.AfterPowerCut())), content(t, l))
			fill(l, 2)
			must.Equal(t, "with two more entries", content(t, openSmall(fs.AfterPowerCut())), content(t, l))
		})
	}
}

func TestARecordBehindATornOneStaysDeadIfErasingItFailsOnce(t *testing.T) {
	for pad := range 64 { // so that the second record starts a page once
		fs := disktest.New()
		vote := func(l *Log, term uint64) *Log {
			must.Do(l.Append([]Write{{Range: 1, Replica: 1, HardState: raftpb.HardState{Term: term}, Entries: []raftpb.Entry{entry(1, 1, pad)}}}, false))
			return l
		}
		l := vote(openSmall(fs), 1)
		vote(l, 2)
		overwrite(fs, segmentPath(1), segmentHeaderSize+recordHeaderSize, 0xff)
		must.Do(l.files.sync())

		failSync(fs, 1)
		if _, err := Open(fs, "log", 1000); err == nil {
			t.Fatal("Open ignored a failed sync")
		}
		l = vote(openSmall(fs), 3) // as long as the torn record, so that it ends where the second starts
		must.Do(l.files.sync())
		must.Equal(t, "the term", openSmall(fs.AfterPowerCut()).Group(1).HardState().Term, 3)
	}
}

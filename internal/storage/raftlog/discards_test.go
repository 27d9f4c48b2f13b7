package raftlog

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// withTail returns a log whose range 1 has five entries of term 1, of which two have committed.
func withTail(fs vfs.FS) *Log {
	l := openSmall(fs)
	fill(l, 5)
	must.Do(l.Append([]Write{{Range: 1, HardState: raftpb.HardState{Term: 1, Commit: 2}}}, true))
	return l
}

func logged(entries ...raftpb.Entry) Write { return Write{Range: 1, Replica: 7, Entries: entries} }

// positions lists some discards of range 1 as index@term.
func positions(t *testing.T, discards []Discard) (text string) {
	for _, d := range discards {
		must.Equal(t, "the copy", d, Discard{1, entry(d.Entry.Index, d.Entry.Term, 100)})
		text += fmt.Sprintf("%d@%d ", d.Entry.Index, d.Entry.Term)
	}
	return text
}

func copiesIn(t *testing.T, l *Log) string {
	discards, _, err := l.Discards(0, math.MaxInt)
	must.Do(err)
	return positions(t, discards)
}

func TestAnEntryThatIsNotKnownToHaveCommittedLeavesACopy(t *testing.T) {
	for name, c := range map[string]struct {
		applied uint64
		writes  []Write
		want    string
	}{
		"an append":                {0, []Write{logged(entry(6, 2, 100))}, ""},
		"a replacement":            {0, []Write{logged(entry(4, 2, 100))}, "4@1 5@1 "},
		"the same entry again":     {0, []Write{logged(entry(4, 1, 100), entry(5, 2, 100))}, "5@1 "},
		"applied ahead of the log": {4, []Write{logged(entry(4, 2, 100))}, "4@1 5@1 "},
		"within one append":        {0, []Write{logged(entry(6, 1, 100), entry(7, 1, 0)), logged(entry(5, 2, 100)), logged(entry(5, 3, 100))}, "5@1 6@1 5@2 "},
		"a snapshot":               {0, []Write{{Range: 1, Reset: &Position{9, 2}, HardState: raftpb.HardState{Term: 2, Commit: 9}}}, "3@1 4@1 5@1 "},
		"a removal":                {4, []Write{{Range: 1, Drop: true}}, "5@1 "},
		"a removal of all applied": {5, []Write{{Range: 1, Drop: true}}, ""},
	} {
		fs := vfs.NewCrashableMem()
		l := withTail(fs)
		l.Group(1).Applied(c.applied)
		must.Do(l.Append(c.writes, true))
		after := openSmall(fs.CrashClone(vfs.CrashCloneCfg{}))
		must.Equal(t, "the copies after "+name, copiesIn(t, after), c.want)
		must.Do(l.Close(), after.Close())
	}
}

func TestCopiesOutlastTrimsUntilTheyAreReleased(t *testing.T) {
	fs := vfs.NewMem()
	l := withTail(fs)
	must.Do(l.Append([]Write{logged(entry(4, 2, 100))}, true))
	fill(l, 50)
	must.Do(l.BeginWipe(), l.Wipe(allDurable), l.Close())
	l = openSmall(fs)
	defer l.Close()
	must.Equal(t, "the groups", l.Groups(), []base.RangeID{1})
	must.Equal(t, "the replica, by which release 0.5 drops the copies", l.Group(discardsGroup).Replica(), 0)
	must.Equal(t, "whether a part releases them", must.Get(l.ReleaseDiscards(1)), false)
	must.Equal(t, "the copies", copiesIn(t, l), "4@1 5@1 ")
	must.Equal(t, "whether all do", must.Get(l.ReleaseDiscards(2)), true)
	must.Equal(t, "what is left", copiesIn(t, l), "")
}

func TestTheDiscardsOfAClosedLogAreReadPastAnyDamage(t *testing.T) {
	for _, offset := range []int64{-1, 0, saltOffset, segmentHeaderSize + recordHeaderSize} {
		fs := vfs.NewMem()
		l := withTail(fs)
		must.Do(l.Append([]Write{logged(entry(5, 2, 100))}, true), l.Close())
		if offset >= 0 {
			file := must.Get(fs.OpenReadWrite(segmentPath(1), diskCategory))
			must.Get(file.WriteAt([]byte("spoilt"), offset))
			must.Do(file.Close())
		}
		must.Equal(t, "the tail and the copies", positions(t, ReadDiscards(fs, "log")), "3@1 4@1 5@2 5@1 ")
	}
}

func FuzzDecodeDiscard(f *testing.F) {
	f.Add(Discard{7, entry(3, 2, 10)}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := decodeDiscard(data); err == nil {
			must.Equal(t, "the copy, encoded again", must.Get(decodeDiscard(d.encode())), d)
		}
	})
}

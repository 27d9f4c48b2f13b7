package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestACopyOfTheMarksStandsInForALogThatIsLost(t *testing.T) {
	l := openSmall(vfs.NewMem())
	defer l.Close()
	l.NoteName(2, 44, 0)
	l.Witness(2, 7)
	must.Equal(t, "what is left", ReadRemains(vfs.NewMem(), "log", l.CopyOfMarks()), Remains{SeqsByRun: map[base.NodeID][]uint64{2: {7}}, Names: map[base.NodeID]uint64{2: 44}})
}

func TestTheMarksOfALogAreReadPastAnyDamage(t *testing.T) {
	for _, offset := range []int64{-1, 0, saltOffset, segmentHeaderSize, segmentHeaderSize + recordHeaderSize} {
		fs := vfs.NewMem()
		l := openSmall(fs)
		fill(l, 1)
		l.NoteName(2, 99, 0)
		l.NoteName(2, 44, 1)
		l.Witness(2, 7)
		fill(l, 1)
		must.Do(l.Close())
		if offset >= 0 {
			file := must.Get(fs.OpenReadWrite(l.files.path(segmentID(1).fileName()), diskCategory))
			must.Get(file.WriteAt([]byte("spoilt"), offset))
			must.Do(file.Close())
		}
		r := ReadRemains(fs, l.files.dir, nil)
		must.Equal(t, "whether it is whole", r.Whole, offset < 0)
		must.Equal(t, "the marks", r.SeqsByRun, map[base.NodeID][]uint64{2: {7}})
		must.Equal(t, "the names", r.Names, map[base.NodeID]uint64{2: 44})
	}
}

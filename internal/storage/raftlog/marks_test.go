package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyALogWithAForeignMarkOfItsOwnNodeJumpsAhead(t *testing.T) {
	fs := vfs.NewMem()
	l := openSmall(fs)
	fill(l, 3)
	honest := l.Seq()
	l.Witness(1, honest)
	l.Witness(2, 5698)
	must.Do(l.OutrunForeignMarks(1))
	must.Equal(t, "the Seq of an honest log", l.Seq(), honest)

	l.Witness(1, 5698)
	must.Do(l.OutrunForeignMarks(1))
	fill(l, 1)
	jumped := l.Seq()
	must.Do(l.Close())
	l = openSmall(fs)
	defer l.Close()
	must.Equal(t, "it is far ahead of the mark", jumped > 1000*5698, true)
	must.Equal(t, "the Seq after a restart", l.Seq(), jumped)
	must.Equal(t, "the entries", must.Get(l.Group(1).LastIndex()), 4)
}

func TestAMarkOfEachRunAndEveryGapOutlastAPowerCutUntilTheyAreReleased(t *testing.T) {
	const starts = 2 * base.KeptGaps
	fs := vfs.NewCrashableMem()
	first := openSmall(fs)
	defer first.Close()
	var marks base.Marks
	var gaps base.Gaps
	for run := uint64(100); run <= 100*starts; run += 100 {
		first.NoteRun(2, run)
		first.Witness(2, run+7)
		first.Witness(2, run+5)
		must.Do(first.BeginRun(run))
		marks, gaps = append(marks, base.Mark{Run: run, Seq: run + 7}), append(gaps, [2]uint64{run - 100, run})
	}
	l := openSmall(fs.CrashClone(vfs.CrashCloneCfg{}))
	defer l.Close()
	last := marks.Highest()
	l.Learn(2, last, last.Run-1)
	l.ReleaseGaps(250)
	must.Equal(t, "the marks", l.Marks(2), marks)
	must.Equal(t, "the gaps", l.Gaps(), gaps[2:])

	l.Learn(2, last, last.Seq)
	l.ReleaseGaps(l.Seq())
	must.Equal(t, "the marks of a peer that has made up", l.Marks(2), base.Marks{last})
	must.Equal(t, "the gaps of a node that has", l.Gaps(), gaps.Latest())
}

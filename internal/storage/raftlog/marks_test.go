package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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

package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAPledgeCoversOnlyALogThatHasItsLineUpToTheNote(t *testing.T) {
	p := Pledge{Note: base.Note{Seq: 150}, Given: true, Line: 100}
	for name, c := range map[string]struct {
		gaps base.Gaps
		seq  uint64
		want bool
	}{
		"a successor":                       {base.Gaps{{5, 100}}, 150, true},
		"a new line":                        {base.Gaps{{5, 100}, {160, 200}}, 200, true},
		"two":                               {base.Gaps{{5, 100}, {150, 200}, {210, 300}}, 300, true},
		"an image from before the note":     {base.Gaps{{5, 100}, {149, 200}}, 200, false},
		"that image, at its second start":   {base.Gaps{{5, 100}, {149, 200}, {210, 300}}, 300, false},
		"an image from before the line":     {base.Gaps{{5, 200}}, 200, false},
		"a clone that has come much longer": {base.Gaps{{5, 90}, {170, 200}}, 200, false},
	} {
		must.Equal(t, name, p.Covers(c.gaps, c.seq), c.want)
	}
	p.Given = false
	must.Equal(t, "one that was taken back", p.Covers(base.Gaps{{5, 100}}, 150), false)
}

func TestARunThatIsOverGetsNoNoteAndGivesNoPledge(t *testing.T) {
	m := &Machine{State: State{Catalog: Catalog{Nodes: []Node{{ID: 1}, {ID: 2}}}}}
	m.takeNotes([]base.Note{{Node: 3, Run: 1}})
	m.pledge(&Pledge{Note: base.Note{Node: 2, Run: 100, Seq: 110}, Given: true, Line: 100})
	m.takeNotes([]base.Note{{Node: 2, Run: 100, Seq: 120}, {Node: 2, Run: 100, Seq: 115}, {Node: 2, Run: 200}})
	want := []Pledge{{Note: base.Note{Node: 2, Run: 200, Seq: 120}, Given: true, Line: 100}}
	must.Equal(t, "after a late note", m.takeNotes([]base.Note{{Node: 2, Run: 100, Seq: 130}}).Pledges, want)
	must.Equal(t, "after a late pledge", m.pledge(&Pledge{Note: base.Note{Node: 2, Run: 100, Seq: 140}}).Pledges, want)
	must.Equal(t, "the records, without that of a former member", m.Pledges, want)
}

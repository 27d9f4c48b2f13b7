package follow

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

func sampleNote() *note {
	shape := upstream.Shape{Published: "1", Key: []string{"id"}, Columns: []upstream.ColumnShape{{Name: "id", Number: 1}}, LastColumn: 1, Storage: map[uint32]string{7: "0 7"}}
	left := []*spanNote{{upstream.Span{From: []byte(`{"id":5}`)}, true}}
	return &note{Format: noteFormat, Strict: true, Slot: "tidemark_a_b", Start: 8, Tables: map[string]*tableNote{
		"a": {Shape: shape, History: changes.History{Copied: 1 << 60}, Copy: &copyNote{Left: left}},
	}}
}

func TestANoteIsReadBack(t *testing.T) {
	must.Equal(t, "the note", must.Get(decodeNote(sampleNote().encode())), sampleNote())
	later := sampleNote()
	later.Format++
	for _, foreign := range []string{later.encode(), "another program's"} {
		if _, err := decodeNote(foreign); !needsPerson(err) {
			t.Errorf("%q gives %v", foreign, err)
		}
	}
}

func TestTheTablesOfAnEarlierReleaseAreCopiedAfresh(t *testing.T) {
	earlier := sampleNote()
	earlier.Strict = false
	read := must.Get(decodeNote(earlier.encode()))
	must.Equal(t, "the cause", read.Tables["a"].Stale, "was copied by an earlier release")
	must.Equal(t, "the shape, on which grants rest", read.Tables["a"].Shape, earlier.Tables["a"].Shape)
	must.Equal(t, "whether it is copied only once", read.Strict, true)
}

func FuzzNote(f *testing.F) {
	f.Add(sampleNote().encode())
	f.Fuzz(func(_ *testing.T, encoded string) {
		if n, err := decodeNote(encoded); err == nil {
			n.start(0)
		}
	})
}

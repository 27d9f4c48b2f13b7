package follow

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

func sampleNote() *note {
	shape := upstream.Shape{Published: "1", Key: []string{"id"}, Columns: []upstream.ColumnShape{{Name: "id", Number: 1, Type: "bigint"}}, LastColumn: 1, Storage: map[uint32]string{7: "0 7"}}
	left := []*spanNote{{upstream.Span{From: []byte(`{"id":5}`)}, true}}
	return &note{Format: noteFormat, Slot: "tidemark_a_b", Start: 8, Tables: map[string]*tableNote{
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

func FuzzNote(f *testing.F) {
	f.Add(sampleNote().encode())
	f.Fuzz(func(_ *testing.T, encoded string) {
		if n, err := decodeNote(encoded); err == nil {
			n.start(0)
		}
	})
}

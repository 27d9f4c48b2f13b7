package node

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAWillHoldsOnlyForTheSameLogAndNoLaterRun(t *testing.T) {
	w, heard := will{Token: "a", Seq: 10}, will{Token: "a", Seq: 10, Heard: true}
	must.Equal(t, "the same log", w.holdsFor("a", 11, 11, true), true)
	must.Equal(t, "another store", w.holdsFor("b", 11, 11, true), false)
	must.Equal(t, "a shorter log", w.holdsFor("a", 9, 9, true), false)
	must.Equal(t, "a later run", heard.holdsFor("a", 11, 12, true), false)
	must.Equal(t, "no peer answers, after it was cut off or not", []bool{w.holdsFor("a", 11, 0, false), heard.holdsFor("a", 11, 0, false)}, []bool{false, true})
	must.Equal(t, "only a peer that was cut off with it answers", w.holdsFor("a", 11, 11, false), false)
}

package node

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAWillHoldsOnlyForTheSameLogAndNoLaterRun(t *testing.T) {
	w, heard := will{Token: "a", Seq: 10}, will{Token: "a", Seq: 10, Heard: true}
	must.Equal(t, "the same log", w.holdsFor("a", 11, 11), true)
	must.Equal(t, "another store", w.holdsFor("b", 11, 11), false)
	must.Equal(t, "a shorter log", w.holdsFor("a", 9, 9), false)
	must.Equal(t, "a later run", heard.holdsFor("a", 11, 12), false)
	must.Equal(t, "no peer answers, after it was cut off or not", []bool{w.holdsFor("a", 11, 0), heard.holdsFor("a", 11, 0)}, []bool{false, true})
}

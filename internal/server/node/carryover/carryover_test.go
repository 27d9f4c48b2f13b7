package carryover

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestACarryoverHoldsOnlyForTheSameLogAndNoLaterRun(t *testing.T) {
	r, heard := record{Token: "a", Seq: 10}, record{Token: "a", Seq: 10, Heard: true}
	must.Equal(t, "the same log", r.holdsFor("a", 11, 11, true), true)
	must.Equal(t, "another store", r.holdsFor("b", 11, 11, true), false)
	must.Equal(t, "a shorter log", r.holdsFor("a", 9, 9, true), false)
	must.Equal(t, "a later run", heard.holdsFor("a", 11, 12, true), false)
	must.Equal(t, "no peer answers, after it was cut off or not", []bool{r.holdsFor("a", 11, 0, false), heard.holdsFor("a", 11, 0, false)}, []bool{false, true})
	must.Equal(t, "only a peer that was cut off with it answers", r.holdsFor("a", 11, 11, false), false)
}

package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var (
	addingX   = Command{AlterTable: &AlterTable{"t", schema.Change{Add: []schema.Column{{Name: "x", Type: schema.Bool, Nullable: true}}}}}
	droppingX = Command{AlterTable: &AlterTable{"t", schema.Change{Drop: []string{"x"}}}}
)

func TestAnInstantHasTheColumnsOfItsCut(t *testing.T) {
	r := newRig(t)
	ts := r.beginPin()
	r.expect("", r.from("1", addingX))
	r.expect("", Command{Cut: ts})
	r.expect("", r.from("2", droppingX))
	waiting := export("b", "")
	waiting.Export.Async = true
	claims := r.expect("", Command{FinishPin: &FinishPin{TS: ts, Sections: []Sections{sections()}, Claims: []Claim{export("a", ""), waiting}}}).Claims
	must.Equal(t, "the revision", NewView(r.Catalog).SchemaAt(ts, 1).Revision(), 1)
	must.Equal(t, "the answer to a client that cannot wait", claims[0].Err.Code, base.Busy)
	must.Equal(t, "the other's export is preparing", claims[1].Export.Preparing(), true)
}

func TestAnUnconvertedSnapshotIsMeasuredForAClientThatCannotWait(t *testing.T) {
	r := newRig(t)
	r.expect("", r.from("1", addingX))
	ts := r.pin(snapshot("s"))
	r.expect(base.Busy, Command{Claim: new(export("e", "s"))})
	r.expect(base.Busy, Command{Claim: new(export("e", "s"))})
	r.restart()
	must.Equal(t, "exports, and the catalog's own", []int{len(r.Catalog.Exports), len(r.Catalog.Sizing)}, []int{0, 1})
	recipe := r.Catalog.Sizing[0].Recipe.ID
	r.expect("", Command{Measurement: &Measurement{TS: ts, Recipe: recipe, Sections: sections()}})
	for _, id := range []ExportID{"e", "f"} {
		must.Equal(t, "the export has its size", r.expect("", Command{Claim: new(export(id, "s"))}).Export.Sized(), true)
		r.expect("", end(id))
	}
	r.expect("", Command{DeleteSnapshot: "s"})
	must.Equal(t, "what is left", len(r.Catalog.Sizing)+len(r.Catalog.Pins)+len(r.MeasuredSections(ts, recipe)), 0)
}

func TestALateDuplicateOfADropSparesTheNextColumnOfThatName(t *testing.T) {
	r := newRig(t)
	r.expect("", r.from("1", addingX))
	drop, late := r.from("2", droppingX), r.from("3", droppingX)
	r.expect("", drop)
	r.expect("", r.from("4", droppingX))
	r.pass(time.Second)
	r.expect("", r.from("5", addingX))
	r.expect("", drop)
	r.expect(base.Conflict, late)
	must.Equal(t, "the revision", r.table("t").Revision(), 3)
}

func TestALoadTakesTheChangesThatItMissed(t *testing.T) {
	r := newRig(t)
	r.expect("", beginning("t~1", "t", false, true))
	r.expect("", r.from("1", addingX))
	want := r.table("t").Definition
	r.fill("t~1")
	r.expect("", Command{FinishLoad: "t~1"})
	must.Equal(t, "the table", r.table("t").ID, 2)
	must.Equal(t, "its definition", r.table("t").Schema().Definition(), want)
	must.Equal(t, "that of its rows", r.table("t").First(), definition)
}

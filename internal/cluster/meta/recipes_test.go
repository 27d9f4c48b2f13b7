package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func whereID(op schema.Operator, value string) schema.Slice {
	return schema.Slice{Where: []schema.Condition{{Column: "id", Op: op, Value: []byte(value)}}}
}

func sliceClaim(id ExportID, snapshot string, slice schema.Slice) Claim {
	c := export(id, snapshot)
	c.Export.Slice, c.MaxExports = slice, 10
	return c
}

// measurement has two sections of 50 bytes of NDJSON. The second begins within the table's third.
func measurement(e Export) Command {
	totals, middle := base.Totals{Rows: 5, In: [2]base.Size{{Bytes: 50, Checksum: 1}, {Bytes: 15}}}, base.RowKey(1, []byte("cc"))
	return Command{Measurement: &Measurement{TS: e.TS, Recipe: e.Recipe.ID, Sections: Sections{
		{Span: base.Span{Start: base.RowKey(1, nil), End: middle}, Totals: totals}, {Span: base.Span{Start: middle, End: base.RowKey(2, nil)}, Totals: totals},
	}}}
}

func (r *rig) exportNamed(id ExportID) *Export {
	e, _ := r.Export(id)
	return &e
}

func TestExportsOfOneSliceShareAMeasurementWhileAnyIsActive(t *testing.T) {
	r := newRig(t)
	same, other := whereID("!=", "1"), whereID("!=", "2")
	ts := r.pin(snapshot("s"), sliceClaim("a", "", same), sliceClaim("b", "", same), sliceClaim("other", "", other))
	a := *r.exportNamed("a")
	must.Equal(t, "preparing", a.Preparing(), true)
	r.expect(base.Unavailable, Command{Confirm: &Confirm{ID: "a"}})

	r.expect("", measurement(a))
	late := measurement(a)
	late.Measurement.Sections = nil
	r.expect("", late)
	r.restart()
	r.expect("", Command{Claim: new(sliceClaim("c", "s", same))})
	for _, id := range []ExportID{"a", "b", "c"} {
		must.Equal(t, "size", r.exportNamed(id).Size, base.Size{Bytes: 100, Checksum: 2})
		must.Equal(t, "sections", len(r.MeasuredSections(ts, a.Recipe.ID)), 2)
		r.expect("", end(id))
	}
	must.Equal(t, "another slice is preparing", r.exportNamed("other").Preparing(), true)
	must.Equal(t, "the conditions of an ended export", len(r.exportNamed("a").Recipe.Asked.Where), 0)
	r.expect("", measurement(a))
	must.Equal(t, "sections at the end", len(r.MeasuredSections(ts, a.Recipe.ID)), 0)
}

func TestASlicesProgressReleasesTheTablesSections(t *testing.T) {
	r := newRig(t)
	ts := r.pin(sliceClaim("a", "", whereID("!=", "1")))
	r.expect("", measurement(*r.exportNamed("a")))
	for _, step := range []struct {
		offset int64
		held   string
	}{{50, "####"}, {51, "..##"}, {100, "...."}} {
		r.expect("", Command{Confirm: &Confirm{ID: "a", Offset: step.offset}})
		r.wantHeld(ts, step.held)
	}
}

func TestASliceHoldsNothingBeforeItsFirstKey(t *testing.T) {
	r := newRig(t)
	r.wantHeld(r.pin(sliceClaim("a", "", whereID(">", "0"))), "...#") // such keys begin with the byte 80
}

func TestASliceOfEverythingIsAWholeExport(t *testing.T) {
	r := newRig(t)
	r.pin(sliceClaim("a", "", schema.Slice{Columns: []string{"id"}}))
	must.Equal(t, "recipe", r.exportNamed("a").Recipe == nil, true)
	must.Equal(t, "bytes", r.exportNamed("a").Size.Bytes, int64(300))
	_, refusal := r.Vet(sliceClaim("b", "", schema.Slice{Columns: []string{"id", "nope"}}))
	must.Equal(t, "refusal", refusal.Err.Message, `unknown column "nope" in table "t"`)
}

func TestNoSharedMeasurementShowsAGrantsCondition(t *testing.T) {
	for _, format := range []base.Version{4, CurrentFormat} { // an older log replays as it did
		r, hidden := newRig(t), whereID("<", "100")
		r.expect("", Command{Format: format})
		r.pin(snapshot("s"))
		for _, name := range []string{"acme", "twin"} {
			r.expect("", Command{CreateKey: &Key{Name: name, Role: Partner, Grants: []Grant{{Table: "t", Slice: hidden}}}})
		}
		r.createKeyFor("rival", Partner, "t")
		ask := func(id ExportID, key string, slice schema.Slice) *Export {
			claim := sliceClaim(id, "s", slice)
			claim.Export.Owner = r.keyNamed(key).ID
			return r.expect("", Command{Claim: &claim}).Export
		}
		r.expect("", measurement(*ask("a", "acme", schema.Slice{})))
		must.Equal(t, "a guess that the grant implies is active", ask("b", "acme", whereID("<", "200")).Sized(), format == 4)
		must.Equal(t, "another partner's guess is active", ask("c", "rival", hidden).Sized(), format == 4)
		must.Equal(t, "the same request under the same grant is active", ask("d", "twin", schema.Slice{}).Sized(), true)
	}
}

package meta

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func changes(id ExportID, earlier, later string) Command {
	c := sliceClaim(id, later, schema.Slice{})
	c.Export.Since = earlier
	return Command{Claim: &c}
}

// holdChanges leaves two instants that only the export "e" holds. The earlier snapshot had 50 s left, and the later a minute.
func (r *rig) holdChanges() (earlier, later base.Timestamp) {
	earlier = r.pin(snapshot("mon"))
	r.elapse(10 * time.Second)
	later = r.pin(snapshot("tue"))
	r.expect("", measurement(*r.expect("", changes("e", "mon", "tue")).Export))
	r.expect("", Command{DeleteSnapshot: "mon"})
	r.expect("", Command{DeleteSnapshot: "tue"})
	r.restart()
	return earlier, later
}

func TestNoChangesLeadFromACopyThatManyExportsHaveFollowed(t *testing.T) {
	for _, format := range []base.Version{4, CurrentFormat} { // of the cluster when the copy was taken
		r := newRig(t)
		r.expect("", Command{Format: format})
		r.pin(snapshot("mon"))
		r.pin(snapshot("tue"))
		r.expect("", Command{CreateKey: &Key{Name: "acme", Role: Partner, Grants: []Grant{{Table: "t", Slice: whereID("<", "100")}}}})
		ask := func(want base.Code, id ExportID, earlier, later string) *Result {
			c := changes(id, earlier, later)
			c.Claim.Export.Owner = r.keyNamed("acme").ID
			result := r.expect(want, c)
			if want == "" {
				r.expect("", Command{EndExport: &EndExport{ID: id, Reason: base.EndReleased}})
			}
			return result
		}
		ask("", "copy", "", "mon")
		r.expect("", Command{Format: CurrentFormat})
		for i := range 600 {
			r.elapse(time.Millisecond)
			ask("", ExportID(fmt.Sprint("later", i)), "", "tue")
		}
		ask("", "same", "mon", "tue")
		r.expect("", r.from("wider", Command{ChangeKey: &KeyChange{Name: "acme", Grants: &[]Grant{{Table: "t", Slice: whereID("<", "200")}}, Widen: true}}))
		r.restart()
		if said := ask(base.BadRequest, "wider", "mon", "tue").Err.Message; !strings.Contains(said, `has changed since it exported snapshot "mon"`) {
			t.Errorf("from version %d, the refusal is %q", format, said)
		}
	}
}

func TestChangesHoldBothInstantsFromTheirProgressOn(t *testing.T) {
	r := newRig(t)
	earlier, later := r.holdChanges()
	var copied Catalog
	must.Get(copied.UnmarshalMsg(statemachine.Encode(nil, &r.Catalog)))
	for _, step := range []struct {
		offset int64
		held   string
	}{{50, "####"}, {51, "..##"}, {100, "...."}} {
		r.expect("", Command{Confirm: &Confirm{ID: "e", Offset: step.offset}})
		r.wantHeld(earlier, step.held)
		r.wantHeld(later, step.held)
		must.Equal(t, "a node's pins", NewView(copied).With(r.ProgressSince(copied.Version)).Pins, r.Catalog.Pins)
	}
}

func TestChangesHoldAWholeSectionThatHasSinceBeenSplit(t *testing.T) {
	r := newRig(t)
	earlier := r.beginPin()
	r.expect("", Command{Cut: earlier})
	r.expect("", Command{FinishPin: &FinishPin{TS: earlier, Sections: []Sections{{{Span: base.TableSpan(1)}}}, Claims: []Claim{snapshot("mon")}}})
	r.pin(snapshot("tue"))
	r.expect("", measurement(*r.expect("", changes("e", "mon", "tue")).Export))
	r.expect("", Command{DeleteSnapshot: "mon"})
	r.expect("", Command{Confirm: &Confirm{ID: "e", Offset: 51}})
	r.wantHeld(earlier, "####")
}

func TestChangesEndWithEitherInstant(t *testing.T) {
	for reason, end := range map[base.EndReason]func(*rig, base.Timestamp){
		base.EndLease:  func(r *rig, _ base.Timestamp) { r.elapse(50 * time.Second) },
		base.EndBudget: func(r *rig, earlier base.Timestamp) { r.expect("", Command{EvictPin: earlier}) },
	} {
		r := newRig(t)
		earlier, _ := r.holdChanges()
		end(r, earlier)
		must.Equal(t, "reason", r.exportNamed("e").Ended, reason)
		must.Equal(t, "pins", len(r.Catalog.Pins), 0)
	}
}

func TestChangesShareAMeasurementOnlyWithTheSameEarlierInstant(t *testing.T) {
	r := newRig(t)
	r.expect("", nightly("nightly"))
	for n := range 3 {
		r.pin(r.firing(2 + n))
	}
	r.expect("", measurement(*r.expect("", changes("a", "nightly@2027-01-02T02:00:00Z", "nightly")).Export))
	same := r.expect("", changes("b", "nightly@2027-01-02T03:00:00+01:00", "nightly")).Export
	must.Equal(t, "the same changes", []any{same.Rows, same.Since.Snapshot}, []any{int64(10), "nightly@2027-01-02T02:00:00Z"})
	must.Equal(t, "others are preparing", r.expect("", changes("c", "nightly@2027-01-03T02:00:00Z", "nightly")).Export.Preparing(), true)
}

func TestChangesThatCannotBeKnownAreRefused(t *testing.T) {
	r := newRig(t)
	r.expect("", nightly("nightly"))
	r.pin(snapshot("gone"), snapshot("mon"), r.firing(2))
	r.pin(snapshot("tue"))
	r.expect("", Command{DeleteSnapshot: "gone"})
	r.replace("t~1")
	ts := r.expect("", Command{OpenPin: &OpenPin{Tables: []base.TableID{2}}}).TS
	r.expect("", Command{Cut: ts})
	r.expect("", Command{FinishPin: &FinishPin{TS: ts, Sections: []Sections{{{Span: base.TableSpan(2)}}}, Claims: []Claim{snapshot("wed")}}})
	for _, c := range []struct {
		earlier, later string
		code           base.Code
		message        string
	}{
		{"tue", "mon", base.BadRequest, `snapshot "tue" was taken after "mon": "since" must name the earlier one`},
		{"tue", "wed", base.BadRequest, `table "t" was replaced between the snapshots "tue" and "wed", so its changes are not known: take a whole copy`},
		{"nightly", "tue", base.BadRequest, `"since" names the schedule "nightly": give the full name of the snapshot that your copy is of`},
		{"never", "tue", base.SnapshotNotFound, `there is no snapshot "never"`},
		{"gone", "tue", base.SnapshotExpired, `snapshot expired: it was released (that is the snapshot in "since", so take a whole copy)`},
	} {
		must.Equal(t, "refusal", r.expect(c.code, changes("e", c.earlier, c.later)).Err.Message, c.message)
	}
}

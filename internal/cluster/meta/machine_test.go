package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/statemachine/machinetest"
)

// CurrentFormat is the [Command.Format] of a cluster that has all of this release's rules.
const CurrentFormat = base.LatestVersion

var definition = schema.Definition{Name: "t", PrimaryKey: []string{"id"}, Columns: []schema.Column{{Name: "id", Type: schema.Int64}}}

// rig is one replica of the meta group, on a real store.
type rig struct {
	*Machine
	t    *testing.T
	term uint64
	now  base.Time
}

func openRig(t *testing.T, state []byte) *rig {
	return &rig{Machine: must.Get(Open(state, machinetest.NewStore(t).NewBuffer())), t: t, term: 1}
}

func newRig(t *testing.T) *rig {
	r := openRig(t, statemachine.Encode(nil, new(Genesis("c", Node{Addr: "a:1", Token: "x"}, Key{Name: "admin", Role: Admin}, 1, 1<<20))))
	r.expect("", Command{RaiseCeiling: true, KeepTables: true})
	r.expect("", Command{CreateTable: &CreateTable{Definition: definition, Range: 2, Nodes: []base.NodeID{1}}})
	return r
}

func (r *rig) expect(code base.Code, c Command) *Result {
	r.t.Helper()
	c.Now = r.now
	result := r.Apply(r.term, statemachine.Encode(nil, &c)).Reply.(*Result)
	if got := result.Err; (got == nil) != (code == "") || got != nil && got.Code != code {
		r.t.Fatalf("got the error %+v, want %q", got, code)
	}
	return result
}

func (r *rig) restart() { r.Machine = must.Get(Open(r.AppendState(nil), r.store)) }

func (r *rig) beginPin() base.Timestamp {
	return r.expect("", Command{BeginPin: []base.TableID{1}}).TS
}

// sections are a table of four ranges with 100, 0, 100 and 100 bytes of NDJSON.
func sections() (all Sections) {
	bounds := []base.Key{base.RowKey(1, nil), base.RowKey(1, []byte("b")), base.RowKey(1, []byte("c")), base.RowKey(1, []byte("d")), base.RowKey(2, nil)}
	for i, rows := range []int64{10, 0, 10, 10} {
		totals := base.Totals{Rows: rows, In: [2]base.Size{{Bytes: 10 * rows}, {Bytes: 3 * rows}}}
		all = append(all, base.Extent{Span: base.Span{Start: bounds[i], End: bounds[i+1]}, Totals: totals})
	}
	return all
}

func (r *rig) pin(claims ...Claim) base.Timestamp {
	ts := r.beginPin()
	r.expect("", Command{Cut: ts})
	r.expect("", Command{FinishPin: &FinishPin{TS: ts, Sections: []Sections{sections()}, Claims: claims}})
	return ts
}

func export(id ExportID, snapshot string) Claim {
	return Claim{Export: &ExportSpec{ID: id, Owner: 1, Table: "t", Snapshot: snapshot, Lease: time.Hour}, MaxExports: 2}
}

func snapshot(name string) Claim {
	return Claim{Snapshot: &SnapshotSpec{Name: name, Tables: []string{"t"}, Lease: time.Minute}}
}

func end(id ExportID) Command {
	return Command{EndExport: &EndExport{ID: id, Reason: base.EndReleased}}
}

// wantHeld takes a character for each section: # if the pin holds it, and . if not.
func (r *rig) wantHeld(ts base.Timestamp, want string) {
	r.t.Helper()
	got := ""
	for _, s := range sections() {
		got += map[bool]string{false: "#", true: "."}[r.Catalog.Released(ts, s.Span)]
	}
	must.Equal(r.t, "sections held", got, want)
}

// issue returns a timestamp, or zero if the oracle may not issue one.
func (r *rig) issue(o *Oracle, n int) base.Timestamp {
	ts, _ := o.Issue(r.Window(), n)
	return ts
}

func TestAnOracleIssuesOnlyFromItsOwnTermsWindow(t *testing.T) {
	r := newRig(t)
	paused := &Oracle{Term: 1}
	must.Equal(t, "the first timestamp", r.issue(paused, 5), 1)
	must.Equal(t, "the next", r.issue(paused, 1), 6)

	r.term = 2
	second := &Oracle{Term: 2}
	must.Equal(t, "a new leader before its own window", r.issue(second, 1), 0)
	r.expect("", Command{RaiseCeiling: true})
	must.Equal(t, "a new leader", r.issue(second, 1), windowSize+1)
	must.Equal(t, "the old leader, waking", r.issue(paused, 1), 0)

	r.restart()
	r.term = 3
	reelected := &Oracle{Term: 3}
	must.Equal(t, "the old leader, elected again", r.issue(reelected, 1), 0)
	r.expect("", Command{RaiseCeiling: true})
	must.Equal(t, "the same, with its window", r.issue(reelected, 1), 2*windowSize+1)
}

func TestTheOracleStepsOverAPin(t *testing.T) {
	r, o := newRig(t), &Oracle{Term: 1}
	ts := r.beginPin()
	r.issue(o, windowSize-2)
	must.Equal(t, "a batch that would reach the pin", r.issue(o, 2), 0)
	must.Equal(t, "the last before the cut", r.issue(o, 1), ts-1)
	must.Equal(t, "one more", r.issue(o, 1), 0)
	r.expect("", Command{Cut: ts})
	must.Equal(t, "the first after the cut", r.issue(o, 1), ts+1)
}

func TestAFailoverAbandonsAPinThatIsNotReady(t *testing.T) {
	r := newRig(t)
	r.wantHeld(r.Catalog.Ceiling, "####") // a node's old catalog must not end a pin that it has not heard of
	ts := r.beginPin()
	r.expect("", Command{Cut: ts})
	r.wantHeld(ts, "####")

	r.term++
	r.expect("", Command{RaiseCeiling: true})
	r.expect(base.Unavailable, Command{Cut: ts})
	r.expect(base.Unavailable, Command{FinishPin: &FinishPin{TS: ts, Claims: []Claim{export("e", "")}}})
	r.wantHeld(ts, "....")
}

func TestProgressReleasesWhatEveryExportHasPassed(t *testing.T) {
	r := newRig(t)
	ts := r.pin(export("fast", ""), export("slow", ""))
	confirm := func(id ExportID, offset int64) Command { return Command{Confirm: &Confirm{ID: id, Offset: offset}} }
	r.expect(base.PastEnd, confirm("fast", 301))
	r.expect("", confirm("fast", 300))
	r.expect("", confirm("slow", 100))
	r.wantHeld(ts, "####")
	r.expect("", confirm("slow", 101))
	r.expect("", confirm("slow", 5))
	r.wantHeld(ts, "..##")
	r.expect("", end("slow"))
	r.wantHeld(ts, "....")
	r.expect(base.SnapshotExpired, confirm("slow", 200))
}

func TestAnExportOutlivesItsSnapshotButNotItsLease(t *testing.T) {
	r := newRig(t)
	ts := r.pin(snapshot("s"))
	must.Equal(t, "instant", r.expect("", Command{Claim: new(export("e", "s"))}).Export.TS, ts)
	r.expect("", Command{DeleteSnapshot: "s"})
	r.expect(base.SnapshotExpired, Command{Claim: new(export("late", "s"))})
	r.expect(base.InUse, Command{DeleteTable: "t"})

	r.now = base.Time(time.Minute) - 1
	r.expect("", Command{})
	r.wantHeld(ts, "####")
	r.now++
	r.expect("", Command{})
	r.wantHeld(ts, "....")
	e, _ := r.Export("e")
	must.Equal(t, "reason", e.Ended, base.EndLease)
	r.expect("", Command{DeleteTable: "t"})
}

func TestAPinThatNoClaimGetsIsDropped(t *testing.T) {
	r := newRig(t)
	r.pin(export("a", ""), export("b", ""))
	r.wantHeld(r.pin(export("over the limit", ""), export("a", "")), "....")
}

func TestWhyAnExportEndedIsKeptForEver(t *testing.T) {
	r := newRig(t)
	r.expect("", Command{EvictPin: r.pin(export("first", ""))})
	for i := range recentlyEnded + 1 {
		id := ExportID(fmt.Sprint(i))
		r.pin(export(id, ""))
		r.expect("", end(id))
	}
	r.restart()
	r.expect("", end("first"))
	e, _ := r.Export("first")
	must.Equal(t, "reason", e.Ended, base.EndBudget)
	must.Equal(t, "exports in the catalog", len(r.Catalog.Exports), recentlyEnded)
}

func TestADeletedTableKeepsItsRangesUntilItIsPurged(t *testing.T) {
	r := newRig(t)
	r.expect("", Command{DeleteTable: "t", CloseFirst: true})
	r.expect(base.TableNotFound, Command{BeginPin: []base.TableID{1}})
	r.expect("", Command{CreateTable: &CreateTable{Definition: definition, Range: 3, Nodes: []base.NodeID{1}}})
	r.restart()
	must.Equal(t, "purged at once", r.Catalog.Purged(1), false)
	must.Equal(t, "ranges of the old table and the new", len(r.Ranges), 2)

	r.expect("", Command{PurgeTable: 1})
	must.Equal(t, "purged, of the two", []bool{r.Catalog.Purged(1), r.Catalog.Purged(2)}, []bool{true, false})
	must.Equal(t, "ranges left", len(r.Ranges), 1)
}

func TestAnExportThatHasJustEndedIsListedHoweverOld(t *testing.T) {
	r := newRig(t)
	r.pin(export("slow", ""))
	for i := range recentlyEnded {
		id := ExportID(fmt.Sprint(i))
		r.pin(export(id, ""))
		r.expect("", end(id))
	}
	r.expect("", end("slow"))
	view := NewView(r.Catalog)
	must.Equal(t, "listed, of the last to end and the first", []bool{view.Export("slow") != nil, view.Export("0") != nil}, []bool{true, false})
}

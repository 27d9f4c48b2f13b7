package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// from returns a request as the first admin would send it now.
func (r *rig) from(id string, c Command) Command {
	c.Origin = &Origin{ID: []byte(id), Key: 1, Sent: r.now}
	return c
}

func (r *rig) pass(d time.Duration) { r.now = r.now.Add(d) }

// named is a kind of thing whose name can be used again.
type named struct {
	create, remove Command
	count          func(*Catalog) int
}

func forEachKind(t *testing.T, test func(r *rig, k named, want func(exists bool))) {
	other := definition
	other.Name = "x"
	for kind, k := range map[string]named{
		"table": {
			Command{CreateTable: &CreateTable{Definition: other, Range: 3, Nodes: []base.NodeID{1}, Known: 1 << 40}}, Command{DeleteTable: "x", CloseFirst: true},
			func(c *Catalog) int { return len(c.Tables) - 1 },
		},
		"key":      {Command{CreateKey: &Key{Name: "x", Role: Writer}}, Command{DeleteKey: "x"}, func(c *Catalog) int { return len(c.Keys) - 1 }},
		"schedule": {Command{CreateSchedule: &Schedule{Name: "x", Tables: []string{"t"}}}, Command{DeleteSchedule: "x"}, func(c *Catalog) int { return len(c.Schedules) }},
	} {
		t.Run(kind, func(t *testing.T) {
			r := newRig(t)
			test(r, k, func(exists bool) {
				t.Helper()
				must.Equal(t, "it exists", k.count(&r.Catalog) == 1, exists)
			})
		})
	}
}

func TestARepeatGetsTheFirstResultHoweverLate(t *testing.T) {
	forEachKind(t, func(r *rig, k named, want func(bool)) {
		r.expect("", r.from("create", k.create))
		r.expect("", r.from("delete", k.remove))
		r.pass(1000 * time.Hour)
		r.restart()
		must.Equal(r.t, "the repeat says that it created", r.expect("", r.from("create", k.create)).Created, true)
		r.expect("", r.from("delete", k.remove))
		want(false)

		r.expect("", r.from("create again", k.create))
		r.expect("", r.from("delete", k.remove))
		want(true)
		r.expect("", r.from("delete again", k.remove))
		want(false)
	})
}

func TestAHeldDuplicateUndoesNothingThatCameAfterIt(t *testing.T) {
	forEachKind(t, func(r *rig, k named, want func(bool)) {
		heldCreate, heldDelete := r.from("held create", k.create), r.from("held delete", k.remove)
		r.pass(time.Second)
		r.expect("", r.from("create", k.create))
		r.expect(base.Conflict, heldDelete)
		want(true)
		r.expect("", r.from("delete", k.remove))
		r.expect(base.Conflict, heldCreate)
		want(false)

		old := r.from("old", k.create)
		r.pass(base.RequestLifetime + 1)
		r.expect(base.Conflict, old)
		want(false)
		r.expect("", r.from("old", k.create))
		want(true)
	})
}

func TestOnlyATableThatTakesOverANameIsDated(t *testing.T) {
	r := newRig(t)
	other := definition
	other.Name = "x"
	create := Command{CreateTable: &CreateTable{Definition: other, Range: 3, Nodes: []base.NodeID{1}, Known: 1 << 40}}
	r.pass(time.Second)
	r.expect("", r.from("1", create))
	must.Equal(t, "the first one's date", NewView(r.Catalog).Table("x").Succeeded, 0)
	r.expect("", r.from("2", Command{DeleteTable: "x"}))
	r.pass(time.Second)
	r.expect("", r.from("3", create))
	created := r.now
	r.pass(time.Second)
	r.expect("", r.from("4", create))
	r.restart()
	must.Equal(t, "the second one's date", NewView(r.Catalog).Table("x").Succeeded, created)
}

func TestARefusalStandsIfAnotherDuplicateMayFollow(t *testing.T) {
	r := newRig(t)
	r.pin(export("e", ""))
	first, second := r.from("1", Command{DeleteTable: "t"}), r.from("1", Command{DeleteTable: "t"})
	second.Origin.Doubted = true
	r.expect(base.InUse, second)
	r.expect("", end("e"))
	r.expect(base.InUse, first)
	r.expect("", r.from("2", Command{DeleteTable: "t"}))
}

func TestARepeatCannotPassOffAnotherSecretAsTheKeys(t *testing.T) {
	r := newRig(t)
	r.expect("", r.from("1", Command{CreateKey: &Key{Name: "k", Hash: [32]byte{1}}}))
	r.expect(base.AlreadyExists, r.from("1", Command{CreateKey: &Key{Name: "k", Hash: [32]byte{2}}}))
}

func TestADeletedKeyChangesNothing(t *testing.T) {
	r := newRig(t)
	r.expect("", Command{CreateKey: &Key{Name: "second", Role: Admin}})
	r.expect("", r.from("itself", Command{DeleteKey: "admin"}))
	r.expect("", r.from("itself", Command{DeleteKey: "admin"}))
	r.expect(base.Unauthorized, r.from("1", Command{CreateKey: &Key{Name: "heir", Role: Admin}}))
	r.expect(base.Unauthorized, r.from("2", Command{DeleteTable: "t"}))
	s := snapshot("s")
	s.Snapshot.Origin = &Origin{ID: []byte("3"), Key: 1}
	r.pin(s)
	must.Equal(t, "keys, tables and snapshots", []int{len(r.Catalog.Keys), len(r.Catalog.Tables), len(r.Catalog.Snapshots)}, []int{1, 1, 0})
}

func TestAnOldLogsCreationThatCameTooEarlyStillDoesNothing(t *testing.T) {
	r := newRig(t)
	r.expect("", r.from("1", Command{DeleteTable: "t", CloseFirst: true}))
	create := &CreateTable{Definition: definition, Range: 3, Nodes: []base.NodeID{1}, Known: r.Catalog.Version - 1}
	must.Equal(t, "too early", *r.expect("", r.from("2", Command{CreateTable: create})), Result{Early: true})
	create.Known = r.Freed("t")
	must.Equal(t, "in time", *r.expect("", r.from("2", Command{CreateTable: create})), Result{Created: true})
}

func (r *rig) withOtherTable() *rig {
	other := definition
	other.Name = "other"
	r.expect("", Command{CreateTable: &CreateTable{Definition: other, Range: 3, Nodes: []base.NodeID{1}}})
	return r
}

func TestASnapshotsNameDoesNotStandForOtherTables(t *testing.T) {
	r := newRig(t).withOtherTable()
	first := snapshot("s")
	first.Snapshot.Origin = &Origin{ID: []byte("1"), Key: 1}
	r.pin(first)
	must.Equal(t, "its repeat created it", r.expect("", Command{Claim: &first}).Created, true)
	must.Equal(t, "another request created it", r.expect("", Command{Claim: new(snapshot("s"))}).Created, false)
	for _, tables := range [][]string{{"other"}, {"other", "t"}} {
		r.expect(base.AlreadyExists, Command{Claim: &Claim{Snapshot: &SnapshotSpec{Name: "s", Tables: tables}}})
	}
}

func TestAScheduleDoesNotAdoptASnapshotWithAFutureName(t *testing.T) {
	r := newRig(t)
	s := Schedule{Name: "nightly", Tables: []string{"t"}, Created: time.Unix(1_700_000_000, 0)}
	future := s.SnapshotName(s.Created.Add(time.Hour))
	r.pin(snapshot(future), snapshot(s.SnapshotName(s.Created.Add(-time.Hour))))
	r.expect(base.AlreadyExists, r.from("1", Command{CreateSchedule: &s}))
	r.expect("", Command{DeleteSnapshot: future})
	r.expect("", r.from("1", Command{CreateSchedule: &s}))
}

func TestAPartnerCannotTellThatAnotherTablesSnapshotExists(t *testing.T) {
	r := newRig(t).withOtherTable()
	r.expect("", Command{CreateKey: &Key{Name: "outsider", Role: Partner, Tables: []string{"other"}}})
	r.expect("", Command{CreateKey: &Key{Name: "both", Role: Partner, Tables: []string{"other", "t"}}})
	r.expect("", Command{CreateSchedule: &Schedule{Name: "nightly", Tables: []string{"t"}}})
	ended := snapshot("ended")
	ended.Snapshot.Origin = &Origin{ID: []byte("1"), Key: 1}
	r.pin(snapshot("live"), ended)
	r.expect("", Command{DeleteSnapshot: "ended"})
	for name, known := range map[string]base.Code{"live": base.BadRequest, "ended": base.SnapshotExpired, "nightly": base.SnapshotNotFound, "none": base.SnapshotNotFound} {
		c := export("e", name)
		c.Export.Table, c.Export.Owner = "other", 2
		must.Equal(t, "the outsider's answer", r.expect(base.SnapshotNotFound, Command{Claim: &c}), noSnapshot(name))
		c.Export.Owner = 3
		r.expect(known, Command{Claim: &c})
	}
}

func TestADeletionByTagSparesWhatHasTheNameNow(t *testing.T) {
	forEachKind(t, func(r *rig, k named, want func(bool)) {
		requests := 0
		remove := func(code base.Code, tag ETag) {
			r.t.Helper()
			requests++
			c := r.from(fmt.Sprint(requests), k.remove)
			c.Origin.IfMatch = []ETag{tag}
			r.expect(code, c)
		}
		r.expect("", k.create) // as release 0.1 did, with no origin
		first := r.doomed(&k.remove)
		remove(base.PreconditionFailed, "other")
		want(true)
		remove("", first)
		want(false)

		if s := k.create.CreateSchedule; s != nil {
			s.Created = s.Created.Add(1)
		}
		r.expect("", r.from("again", k.create))
		r.pass(1000 * time.Hour)
		r.restart()
		remove("", first)
		want(true)
		remove("", r.doomed(&k.remove))
		want(false)
	})
}

func TestARefusalDoesNotStickToATag(t *testing.T) {
	r := newRig(t)
	r.pin(export("e", ""))
	first, second := r.from("1", Command{DeleteTable: "t"}), r.from("2", Command{DeleteTable: "t"})
	first.Origin.IfMatch, first.Origin.Doubted = []ETag{r.table("t").ETag()}, true
	second.Origin.IfMatch = first.Origin.IfMatch
	r.expect(base.InUse, first)
	r.expect("", end("e"))
	r.expect("", second)
	must.Equal(t, "tables", len(r.Catalog.Tables), 0)
}

func TestARefusalOfTheDateIsNoOutcome(t *testing.T) {
	r := newRig(t)
	change := Command{Format: 5, ChangeKey: &KeyChange{Name: "k", MaxExports: new(3)}}
	held := r.from("change", change)
	r.pass(time.Second)
	r.expect("", r.from("create", Command{CreateKey: &Key{Name: "k", Role: Partner, Tables: []string{"t"}}}))
	held.Origin.Doubted = true
	r.expect(base.Conflict, held)
	must.Equal(t, "the limit", r.expect("", r.from("change", change)).Key.MaxExports, 3)
}

func TestAnOverdueCommandThatAsksForNothingOnlyRecallsAnOutcome(t *testing.T) {
	r := newRig(t)
	r.expect(base.Conflict, Recall(Origin{ID: []byte("1"), Key: 1, Doubted: true}))
	r.expect("", r.from("1", Command{CreateKey: &Key{Name: "k", Role: Admin}}))
	r.expect("", Recall(Origin{ID: []byte("1"), Key: 1}))
}

func TestNoOutcomeIsKeptOnceItsKeyCanRepeatNothing(t *testing.T) {
	r := newRig(t)
	r.expect("", Command{Format: base.LatestVersion, CreateKey: &Key{Name: "heir", Role: Admin}})
	for i := range sweptAtOnce/2 + 10 {
		r.expect("", r.from(fmt.Sprint("create ", i), Command{CreateSchedule: &Schedule{Name: "s", Tables: []string{"t"}}}))
		r.expect("", r.from(fmt.Sprint("delete ", i), Command{DeleteSchedule: "s"}))
	}
	heirs := r.from("the heir's", Command{CreateKey: &Key{Name: "app", Role: Writer}})
	heirs.Origin.Key = r.keyNamed("heir").ID
	r.expect("", heirs)
	r.expect("", r.from("its own deletion", Command{DeleteKey: "admin"}))
	r.pass(2 * sweepEvery)
	r.expect("", r.from("its own deletion", Command{DeleteKey: "admin"}))
	for range 2 {
		r.pass(spentAfter)
		r.expect("", Command{})
	}
	must.Equal(t, "outcomes, and records that list them", []int{r.records(doneSpace), r.records(spentSpace)}, []int{1, 1})
	heirs.Origin.Sent = r.now
	r.expect("", heirs)
}

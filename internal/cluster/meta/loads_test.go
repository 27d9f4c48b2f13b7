package meta

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func beginning(id LoadID, table string, create, replace bool) Command {
	def := definition
	def.Name = table
	return Command{Format: CurrentFormat, BeginLoad: &BeginLoad{
		ID: id, Definition: def, TS: 1, Create: create, Replace: replace, Lease: time.Minute,
	}}
}

// part returns a part of a load, from one primary key to another. Either may be empty, for an end of the table.
func (r *rig) part(load LoadID, id base.RangeID, from, to string) Command {
	table := r.Catalog.Load(load).Table.ID
	d := base.Descriptor{ID: id, Span: base.TableSpan(table), Generation: base.FirstGeneration, Replicas: FirstReplicas([]base.NodeID{1}, nil)}
	d.Span.Start = base.RowKey(table, []byte(from))
	if to != "" {
		d.Span.End = base.RowKey(table, []byte(to))
	}
	return Command{AddPart: &AddPart{Load: load, Range: d}}
}

func (r *rig) storePart(part Command) {
	r.expect("", Command{Ranges: []Range{{Descriptor: r.expect("", part).Range.Descriptor, Leader: 1, Term: 2}}})
}

func (r *rig) fill(id LoadID) { r.storePart(r.part(id, 9, "", "")) }

func TestALoadEndsOnceAPartOfItIsLost(t *testing.T) {
	r := newRig(t)
	r.expect("", beginning("t~1", "t", false, true))
	r.expect("", beginning("u~1", "u", true, false))
	for _, addr := range []string{"b", "c"} {
		r.expect("", Command{Join: &Node{Addr: addr, Token: addr}})
	}
	wide := r.part("t~1", 10, "", "")
	wide.AddPart.Range.Replicas = FirstReplicas([]base.NodeID{1, 2, 3}, nil)
	r.storePart(wide)
	r.fill("u~1")
	r.expect("", Command{GiveUp: 2})
	must.Equal(t, "with a quorum left, the load goes on", r.Catalog.Load("t~1") != nil, true)
	r.expect("", Command{GiveUp: 3})
	r.expect(base.NotFound, Command{FinishLoad: "t~1"})
	r.expect("", Command{FinishLoad: "u~1"})
}

func TestALoadFinishesOnlyOnceEveryKeyIsInARangeThatHasBegun(t *testing.T) {
	r := newRig(t)
	r.expect("", beginning("t~1", "t", false, true))
	parts := []Command{r.part("t~1", 11, "b", "c"), r.part("t~1", 12, "c", ""), r.part("t~1", 10, "", "b")}
	for _, part := range parts {
		r.expect(base.ConditionFailed, Command{FinishLoad: "t~1"})
		r.expect("", part)
	}
	r.expect(base.AlreadyExists, r.part("t~1", 13, "b", "c"))
	r.expect(base.AlreadyExists, r.part("t~1", 13, "bb", "bc"))
	for _, part := range parts {
		r.expect(base.ConditionFailed, Command{FinishLoad: "t~1"})
		r.storePart(part)
	}
	must.Equal(t, "a repeat finds its range begun", r.expect("", parts[0]).Range.HasBegun(), true)
	r.expect("", Command{FinishLoad: "t~1"})
	r.expect(base.NotFound, parts[0])
	must.Equal(t, "the table's ranges", len(r.Ranges.Overlapping(base.TableSpan(2))), 3)
}

func (r *rig) replace(id LoadID) {
	r.expect("", beginning(id, "t", false, true))
	r.fill(id)
	r.expect("", Command{FinishLoad: id})
}

func (r *rig) elapse(d time.Duration) {
	r.now = r.now.Add(d)
	r.expect("", Command{})
}

func TestAHiddenTableCannotBePinned(t *testing.T) {
	r := newRig(t)
	r.expect("", beginning("new~1", "new", true, false))
	for _, name := range []string{"new", "new~1"} {
		e, s := export("e", ""), snapshot("s")
		e.Export.Table, s.Snapshot.Tables = name, []string{name}
		r.expect(base.TableNotFound, Command{Claim: &e})
		r.expect(base.TableNotFound, Command{Claim: &s})
		r.expect(base.TableNotFound, Command{CreateSchedule: &Schedule{Name: "nightly", Tables: []string{name}}})
	}
	must.Equal(t, "the hidden table counts as deleted", r.Catalog.Deleted(2), false)
	r.fill("new~1")
	r.expect("", Command{FinishLoad: "new~1"})
	must.Equal(t, "the table of that name", NewView(r.Catalog).Table("new").ID, 2)
}

func TestASwapKeepsGrantsSchedulesAndPins(t *testing.T) {
	r := newRig(t)
	r.createKeyFor("acme", Partner, "t")
	r.expect("", Command{CreateSchedule: &Schedule{Name: "nightly", Tables: []string{"t"}}})
	ts := r.pin(export("before", ""), snapshot("s"))
	r.replace("t~1")
	r.restart()

	r.wantTables("acme", "t")
	must.Equal(t, "the version that nodes must have", r.Revoked(), r.Catalog.Version)
	v := NewView(r.Catalog)
	must.Equal(t, "the table of that name", v.Table("t").ID, 2)
	must.Equal(t, "its predecessors", v.Table("t").Predecessors, []Predecessor{{1, r.now.Add(base.OutcomeLifetime)}})
	must.Equal(t, "the old rows can be read", v.Serves(1), false)
	r.wantHeld(ts, "####")
	must.Equal(t, "the table of an export from the earlier snapshot", r.expect("", Command{Claim: new(export("after", "s"))}).Export.Table, 1)
	must.Equal(t, "the snapshot, asked for again", r.expect("", Command{Claim: new(snapshot("s"))}).Snapshot.TS, ts)
	r.expect(base.TableNotFound, Command{BeginPin: []base.TableID{1}})

	r.expect("", Command{DeleteSchedule: "nightly"})
	r.expect(base.InUse, Command{DeleteTable: "t", CloseFirst: true}) // or the partners of the next "t" could export the old one's snapshot
	r.elapse(base.OutcomeLifetime)
	must.Equal(t, "the old ranges are needed while an export runs", r.Needs(r.Catalog.Closing[0]), true)
	r.expect("", end("before"))
	r.completeAll()
	must.Equal(t, "the old ranges are needed afterwards", r.Needs(r.Catalog.Closing[0]), false)
}

func TestAReplacedTableKeepsItsOutcomesUntilItsNameIsDeleted(t *testing.T) {
	r := newRig(t)
	r.replace("t~1")
	r.elapse(base.RepeatWindow + base.RequestLifetime)
	must.Equal(t, "the old ranges are needed for the last repeat", r.Needs(r.Catalog.Closing[0]), true)
	r.expect("", Command{DeleteTable: "t", CloseFirst: true})
	r.createTableNamed("t")
	r.completeAll()
	must.Equal(t, "the old ranges are needed", r.Needs(r.Catalog.Closing[0]), false)
	must.Equal(t, "the next table's predecessors", len(NewView(r.Catalog).Table("t").Predecessors), 0)
}

func TestALoadThatDoesNotFinishLeavesNothing(t *testing.T) {
	for name, stop := range map[string]func(*rig){
		"abandoned":     func(r *rig) { r.expect("", Command{AbandonLoad: "t~1"}) },
		"not renewed":   func(r *rig) { r.elapse(time.Minute) },
		"table deleted": func(r *rig) { r.expect("", Command{DeleteTable: "t", CloseFirst: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.expect("", beginning("t~1", "t", false, true))
			for range 3 {
				r.elapse(59 * time.Second)
				r.expect("", Command{RenewLoad: "t~1"})
			}
			r.fill("t~1")
			stop(r)
			r.expect(base.NotFound, Command{RenewLoad: "t~1"})
			r.expect(base.NotFound, Command{FinishLoad: "t~1"})
			r.expect("", Command{AbandonLoad: "t~1"})
			must.Equal(t, "its table is purged", r.Catalog.Purged(2), true)
			must.Equal(t, "its ranges", len(r.Ranges.Overlapping(base.TableSpan(2))), 0)
		})
	}
}

func TestALateDuplicateOfAFinishChangesNothing(t *testing.T) {
	r := newRig(t)
	r.replace("t~1")
	r.replace("t~2")
	r.expect("", Command{FinishLoad: "t~1"})
	r.expect(base.AlreadyExists, Command{AbandonLoad: "t~1"})
	must.Equal(t, "the table of that name", r.table("t").ID, 3)
}

func TestALoadReplacesOnlyIfAskedAndOnlyItsLike(t *testing.T) {
	r := newRig(t)
	r.expect(base.AlreadyExists, beginning("t~1", "t", true, false))
	r.expect(base.TableNotFound, beginning("u~1", "u", false, true))

	other := beginning("u~3", "u", true, true)
	other.BeginLoad.Definition.PrimaryKey = nil
	r.expect("", beginning("u~2", "u", true, false))
	r.expect("", other)
	r.createTableNamed("u")
	r.expect(base.AlreadyExists, Command{FinishLoad: "u~2"})
	r.expect(base.AlreadyExists, Command{FinishLoad: "u~3"})
}

func TestALoadWithNoDefinitionTakesTheColumnsOfItsStart(t *testing.T) {
	r := newRig(t)
	late := beginning("t~1", "t", false, true)
	r.expect("", r.from("alter", Command{Format: CurrentFormat, AlterTable: &AlterTable{
		Name: "t", Change: schema.Change{Add: []schema.Column{{Name: "added", Type: schema.Bool, Nullable: true}}},
	}}))
	r.expect("", late)
	must.Equal(t, "the load's columns", len(r.Catalog.Load("t~1").Table.Definition.Columns), len(definition.Columns)+1)
}

func TestALoadThatKeepsANodeFromLeavingMustGoOnOrEnd(t *testing.T) {
	for name, c := range map[string]struct {
		begun, lasts bool
		then         func(*rig) Command
	}{
		"left":         {false, false, func(*rig) Command { return Command{} }},
		"movable":      {true, true, func(*rig) Command { return Command{} }},
		"renewed":      {false, true, func(*rig) Command { return Command{RenewLoad: "t~1"} }},
		"another part": {false, true, func(r *rig) Command { return r.part("t~1", 10, "b", "") }},
	} {
		r := newRig(t)
		r.expect("", Command{Join: &Node{Addr: "b:1", Token: "b"}})
		r.Catalog.Replicas = 1
		r.expect("", beginning("t~1", "t", false, true))
		part := r.part("t~1", 9, "", "b")
		r.expect("", part)
		if c.begun {
			r.storePart(part)
		}
		r.expect("", Command{Drain: 1})
		r.expect("", c.then(r))
		r.elapse(hurriedLease + time.Second)
		must.Equal(t, name+": the load lasts", r.Catalog.Load("t~1") != nil, c.lasts)
	}
}

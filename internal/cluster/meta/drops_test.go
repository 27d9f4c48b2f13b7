package meta

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// These are the drops in three backups of table t. Between each and the next, its column x was dropped and added again.
var monday, tuesday, wednesday = &Drops{}, &Drops{[]Drop{{"t", "x", 77}}}, &Drops{[]Drop{{"t", "x", 99}}}

func (r *rig) alter(changes ...Command) {
	r.t.Helper()
	for _, c := range changes {
		r.expect("", r.from(fmt.Sprint("change ", r.Catalog.Version), c))
	}
}

// restoringX begins to restore table t with the column x, in place of any that there is.
func (r *rig) restoringX(drops *Drops, revive bool) Command {
	c := restoring(RestoreID(fmt.Sprint(drops)), fmt.Sprint(r.Catalog.Version), true, "t")
	c.BeginRestore.Tables[0].Columns = slices.Concat(definition.Columns, addingX.AlterTable.Change.Add)
	c.BeginRestore.Drops, c.BeginRestore.ReviveColumns = drops, revive
	return c
}

func (r *rig) restoreX(drops *Drops, revive bool) {
	r.t.Helper()
	end := withoutKeys(r.filled(r.restoringX(drops, revive)))
	end.FinishRestore.Drops = drops
	r.expect("", end)
}

func grantOf(columns ...string) []Grant {
	return []Grant{{Table: "t", Slice: schema.Slice{Columns: columns}}}
}

func (r *rig) grantX() {
	r.expect("", Command{CreateKey: &Key{Name: "acme", Role: Partner, Grants: grantOf("id", "x")}})
}

func TestAColumnKeepsItsIdentityThroughRestores(t *testing.T) {
	byHand := func(r *rig) { r.createTableNamed("t"); r.alter(addingX) }
	deleted := func(r *rig) { r.restoreX(tuesday, false); r.expect("", Command{DeleteTable: "t"}) }
	for name, c := range map[string]struct {
		story func(*rig)
		takes []*Drops // without being asked to revive
	}{
		"rebuilt after the drop":        {func(r *rig) { r.restoreX(tuesday, false) }, []*Drops{tuesday}},
		"and revived":                   {func(r *rig) { r.restoreX(tuesday, false); r.restoreX(monday, true) }, []*Drops{tuesday}},
		"and dropped again":             {func(r *rig) { r.restoreX(tuesday, false); r.alter(droppingX, addingX) }, nil},
		"and made again":                {func(r *rig) { deleted(r); byHand(r) }, []*Drops{tuesday}},
		"and rebuilt from before":       {func(r *rig) { deleted(r); r.restoreX(monday, false); r.grantX() }, []*Drops{monday}},
		"rebuilt before, with a grant":  {func(r *rig) { r.restoreX(monday, false); r.grantX() }, []*Drops{nil, monday}},
		"a standby":                     {func(r *rig) { r.restoreX(monday, false); r.grantX(); r.restoreX(tuesday, true) }, []*Drops{tuesday}},
		"a standby, after two drops":    {func(r *rig) { r.restoreX(tuesday, false); r.restoreX(wednesday, true); r.grantX() }, []*Drops{wednesday}},
		"made by hand":                  {byHand, []*Drops{nil, monday, tuesday, wednesday}},
		"made by hand, and then filled": {func(r *rig) { byHand(r); r.restoreX(tuesday, false) }, []*Drops{tuesday}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCluster(t)
			r.expect("", Command{Format: CurrentFormat, RaiseCeiling: true})
			c.story(r)
			r.restart()
			for _, backup := range []*Drops{nil, monday, tuesday, wednesday} {
				want := base.ConditionFailed
				if slices.Contains(c.takes, backup) {
					want = ""
				}
				r.expect(want, r.restoringX(backup, false))
			}
		})
	}
}

func TestAStandbyLearnsOfASecondDropFromABackupThatLacksTheColumn(t *testing.T) {
	for name, c := range map[string]struct {
		loss        Command
		table       string // the one that is restored without the column
		first, then *Drops
	}{
		"under a free name":    {Command{DeleteTable: "t"}, "t", tuesday, wednesday},
		"in the table's place": {droppingX, "t", tuesday, wednesday},
		"without the table":    {Command{DeleteTable: "t"}, "u", tuesday, wednesday},
		"the older one last":   {Command{DeleteTable: "t"}, "t", wednesday, tuesday},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCluster(t)
			r.expect("", Command{Format: CurrentFormat, RaiseCeiling: true})
			r.restoreX(c.first, false)
			r.alter(c.loss)
			end := withoutKeys(r.filled(restoring("lacking", "l", true, c.table)))
			end.FinishRestore.Drops = c.then
			r.expect("", end)
			if r.table("t") == nil {
				r.createTableNamed("t")
			}
			r.alter(addingX)
			r.expect(base.ConditionFailed, r.restoringX(tuesday, false))
			r.restoreX(tuesday, true)
		})
	}
}

func TestABackupListsTheDropsOfItsInstant(t *testing.T) {
	r := newRig(t)
	want := map[base.Timestamp]Drops{r.pin(snapshot("before")): {}}
	for i := range 3 { // the first is of format 4
		r.alter(addingX, droppingX)
		id := DropID(r.Catalog.Ceiling)
		want[r.pin(snapshot(fmt.Sprint("s", i)))] = Drops{[]Drop{{"t", "x", id}}}
		r.expect("", Command{Format: CurrentFormat})
	}
	for ts, drops := range want {
		must.Equal(t, "the drops", r.DropsAt(ts), drops)
		r.expect("", Command{EvictPin: ts})
	}
	r.alter(addingX, droppingX)
	must.Equal(t, "the drops on record", len(r.columnHistory("t", "x").Timeline), 1)
}

func TestARestoreThatIsRunAgainIsJudgedAfresh(t *testing.T) {
	r := newRig(t)
	begin := func(revive bool) HiddenTable { return r.expect("", r.restoringX(monday, revive)).Loads[0] }
	r.alter(addingX)
	duplicate := r.restoringX(monday, true)
	first := begin(false)
	r.alter(Command{AlterTable: &AlterTable{"t", schema.Change{Add: []schema.Column{{Name: "y", Type: schema.Bool, Nullable: true}}}}}, droppingX)
	must.Equal(t, "the load after changes that it can take", begin(false).ID, first.ID)

	r.alter(addingX)
	r.expect(base.ConditionFailed, r.restoringX(monday, false))
	r.expect(base.Conflict, duplicate)
	must.Equal(t, "the columns of the new load", begin(true).Table.Definition, r.table("t").Definition)
	must.Equal(t, "the first load", r.Catalog.Load(first.ID), nil)
}

func TestAGrantKeepsOnlyTheDroppedColumnsThatItNames(t *testing.T) {
	r := newRig(t)
	r.alter(addingX)
	r.grantX()
	ts := r.pin(snapshot("s"))
	r.alter(droppingX)
	set := func(format base.Version, want []string, dropped ...DroppedColumn) {
		t.Helper()
		grants := grantOf("id")
		grants[0].Dropped = dropped
		r.expect("", r.from(fmt.Sprint(format, want, dropped), Command{Format: format, ChangeKey: &KeyChange{Name: "acme", Grants: &grants}}))
		must.Equal(t, "its columns in the snapshot", must.Get(r.grantedAt(r.keyNamed("acme"), "t", ts)).Columns, append([]string{"id"}, want...))
		must.Equal(t, "its listing", r.Catalog.InForce(*r.keyNamed("acme")).Grants[0].DroppedNames(), want)
		must.Equal(t, "it is pending", r.Catalog.isPending(subject("key", "acme")), want == nil)
	}
	set(4, []string{"x"})
	set(CurrentFormat, []string{"x"}, DroppedColumn{Name: "x"}, DroppedColumn{Name: "y"})
	set(CurrentFormat, nil)
	set(CurrentFormat, nil, DroppedColumn{Name: "x", Until: present})
}

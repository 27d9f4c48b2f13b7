package meta

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func newCluster(t *testing.T) *rig {
	return openRig(t, statemachine.Encode(nil, new(Genesis("c", Node{}, Key{Name: "admin", Role: Admin}, 1, 1<<20))))
}

func restoring(id RestoreID, random string, replace bool, tables ...string) Command {
	c := &BeginRestore{ID: id, Random: random, TS: 1, Replace: replace, Lease: time.Minute}
	for _, name := range tables {
		c.Tables = append(c.Tables, beginning("", name, true, false).BeginLoad.Definition)
	}
	return Command{Format: CurrentFormat, BeginRestore: c}
}

// filled returns the end of a restore whose loads have all of their parts, and whose backup has a partner's key.
func (r *rig) filled(begin Command) Command {
	end := &FinishRestore{Keys: []Key{{Name: "acme", Role: Partner}}, SigningKey: []byte("restored")}
	for _, l := range r.expect("", begin).Loads {
		r.storePart(r.part(l.ID, base.RangeID(100+r.Catalog.Load(l.ID).Table.ID), "", ""))
		end.Loads = append(end.Loads, l.ID)
	}
	return Command{FinishRestore: end}
}

func TestARestoreThatFailsChangesNothing(t *testing.T) {
	for code, spoil := range map[base.Code]func(*rig, *FinishRestore){
		base.NotFound:      func(_ *rig, c *FinishRestore) { c.Loads = append(c.Loads, "c~1") },
		base.AlreadyExists: func(r *rig, _ *FinishRestore) { r.createTableNamed("b") },
		base.TableNotFound: func(_ *rig, c *FinishRestore) { c.Schedules = []Schedule{{Name: "s", Tables: []string{"c"}}} },
		base.BadRequest: func(_ *rig, c *FinishRestore) {
			c.Keys[0].Grants = []Grant{{Table: "a", Slice: schema.Slice{Columns: []string{"none"}}}}
		},
		base.ConditionFailed: func(r *rig, c *FinishRestore) {
			c.Loads = append(c.Loads, r.expect("", restoring("r", "2", false, "c")).Loads[0].ID)
		},
	} {
		r := newCluster(t)
		end := r.filled(restoring("r", "1", false, "a", "b"))
		spoil(r, end.FinishRestore)
		before := statemachine.Encode(nil, &r.Catalog)
		r.expect(code, end)
		must.Equal(t, "the catalog after "+string(code), statemachine.Encode(nil, &r.Catalog), before)
	}
}

func TestOnlyAClusterThatWasNewTakesKeys(t *testing.T) {
	nothing := func(*rig) {}
	for name, c := range map[string]struct {
		before, during func(*rig)
		key, signing   bool
	}{
		"new":                 {nothing, nothing, true, true},
		"asked for its key":   {func(r *rig) { r.expect("", Command{SigningKey: []byte("own")}) }, nothing, true, true},
		"after a failed load": {func(r *rig) { r.expect("", beginning("a~0", "a", true, false)); r.elapse(time.Hour) }, nothing, true, true},
		"a table meanwhile":   {nothing, func(r *rig) { r.createTableNamed("x") }, false, false},
		"a deletion meanwhile": {nothing, func(r *rig) {
			r.createKeyFor("acme", Reader)
			r.pass(time.Second)
			r.expect("", r.from("d", Command{DeleteKey: "acme"}))
		}, false, true},
		"once had a table": {func(r *rig) { r.createTableNamed("x"); r.expect("", Command{DeleteTable: "x"}) }, nothing, false, false},
	} {
		r := newCluster(t)
		c.before(r)
		end := r.filled(restoring("r", "1", false, "a"))
		c.during(r)
		r.restart()
		must.Equal(t, name+": what a resumption is told", r.expect("", restoring("r", "2", false, "a")).NewCluster, c.signing)
		r.expect("", end)
		must.Equal(t, name, []bool{r.keyNamed("acme") != nil, string(r.Catalog.SigningKey) == "restored", r.table("a") != nil}, []bool{c.key, c.signing, true})
		if c.key {
			r.expect("", Command{DeleteKey: "acme"})
			must.Equal(t, name+": a repeat has an effect", r.expect("", end).Created || r.keyNamed("acme") != nil, false)
		}
	}
}

func TestRestoredSecretsEndWhenTheyWouldHave(t *testing.T) {
	r, now := newCluster(t), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	end := r.filled(restoring("r", "1", false, "a"))
	end.Passed, end.FinishRestore.WallTime, end.FinishRestore.Keys = now, now, []Key{
		{Name: "admin", Role: Admin, Hash: [32]byte{1}},
		{Name: "lapsed", Role: Reader, Hash: [32]byte{2}, ExpiresAt: now.Add(-time.Hour)},
		{Name: "rotated", Role: Reader, Hash: [32]byte{3}, OldSecrets: []OldSecret{{Hash: [32]byte{4}, ExpiresAt: now.Add(-time.Hour)}, {Hash: [32]byte{5}, ExpiresAt: now.Add(time.Hour)}}},
	}
	working := func() []byte {
		return slices.DeleteFunc([]byte{0, 1, 2, 3, 4, 5}, func(b byte) bool { return r.view().Key([32]byte{b}) == nil })
	}
	r.expect("", end)
	must.Equal(t, "the secrets", working(), []byte{0, 3, 5})
	r.elapse(time.Hour)
	must.Equal(t, "the secrets after the overlap", working(), []byte{0, 3})
}

func TestARestoresLoadsLastAndEndTogether(t *testing.T) {
	r := newRig(t)
	want := func(ids ...LoadID) {
		t.Helper()
		var got []LoadID
		for _, l := range r.Catalog.Loads {
			got = append(got, l.ID)
		}
		must.Equal(t, "the loads", got, ids)
	}
	r.expect(base.AlreadyExists, restoring("r", "1", false, "a", "t"))
	want()
	r.expect("", restoring("r", "1", true, "a", "t"))
	r.expect("", beginning("x~1", "x", true, false))
	r.elapse(40 * time.Second)
	r.expect("", Command{RenewLoad: "a~1"})
	r.elapse(40 * time.Second)
	r.expect("", restoring("r", "2", true, "a", "b"))
	want("a~1", "t~1", "b~2")
	r.expect("", restoring("other", "3", true, "t"))
	want("a~1", "b~2", "t~3")
	r.expect("", Command{AbandonLoad: "a~1"})
	want("t~3")
}

func TestAReplacedTableMustBeAbleToTakeTheRows(t *testing.T) {
	table := func(key string, columns ...schema.Column) schema.Definition {
		return schema.Definition{PrimaryKey: []string{key}, Columns: append(columns, schema.Column{Name: "id", Type: schema.Int64})}
	}
	x, nullable := schema.Column{Name: "x", Type: schema.Decimal, Scale: new(2)}, schema.Column{Name: "x", Type: schema.Decimal, Scale: new(2), Nullable: true}
	for name, c := range map[string]struct {
		backup, now schema.Definition
		fits        bool
	}{
		"dropped":      {table("id", x), table("id"), true},
		"added":        {table("id"), table("id", nullable), true},
		"added again":  {table("id", x), table("id", nullable), true},
		"required":     {table("id"), table("id", x), false},
		"no nulls":     {table("id", nullable), table("id", x), false},
		"fewer places": {table("id", x), table("id", schema.Column{Name: "x", Type: schema.Decimal, Scale: new(1)}), false},
		"another type": {table("id", x), table("id", schema.Column{Name: "x", Type: schema.String}), false},
		"another key":  {table("id", x), table("x", x), false},
	} {
		must.Equal(t, name, misfit(c.backup, c.now) == nil, c.fits)
	}
}

func TestASnapshotOfEveryTableMissesNoneThatIsCreatedAsItIsTaken(t *testing.T) {
	all := Claim{Snapshot: &SnapshotSpec{Name: "all", Lease: time.Hour}}
	r := newRig(t)
	r.pin(all)
	r.createTableNamed("later")
	_, repeat := r.Vet(all)
	must.Equal(t, "the tables that a repeat is given", repeat.Snapshot.Tables, []base.TableID{1})

	all.Snapshot.Name = "next"
	r.pin(all) // of the first table alone
	tables, answer := r.Vet(all)
	must.Equal(t, "the tables that it has yet to pin", []any{tables, answer == nil}, []any{[]base.TableID{1, 2}, true})
}

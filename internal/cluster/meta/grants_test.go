package meta

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (r *rig) createTableNamed(name string) {
	def := definition
	def.Name = name
	r.expect("", Command{CreateTable: &CreateTable{Definition: def, Range: 2, Nodes: []base.NodeID{1}}})
}

func (r *rig) createKeyFor(name string, role Role, tables ...string) {
	r.expect("", Command{CreateKey: &Key{Name: name, Role: role, Tables: tables}})
}

func (r *rig) wantTables(key, want string) {
	r.t.Helper()
	must.Equal(r.t, "the tables of "+key, strings.Join(r.keyNamed(key).Tables, ","), want)
}

func TestDeletingATableEndsEveryPartnersGrantOnIt(t *testing.T) {
	r := newRig(t)
	r.expect("", Command{Format: CurrentFormat})
	r.createKeyFor("only", Partner, "t")
	r.createKeyFor("both", Partner, "coming", "t")
	r.createKeyFor("writer", Writer, "t")
	r.expect("", Command{DeleteTable: "t", CloseFirst: true})
	r.createTableNamed("t")
	r.wantTables("only", "")
	r.wantTables("both", "coming")
	r.wantTables("writer", "t (deleted)")
	must.Equal(t, "a partner with no table may use one", r.keyNamed("only").MayUse("t"), false)

	late := export("late", "")
	late.Export.Owner = r.keyNamed("only").ID
	r.expect(base.Forbidden, Command{Claim: &late})
}

func TestTheUpgradeEndsGrantsThatOutlivedTheirTables(t *testing.T) {
	r := newRig(t)
	r.createTableNamed("gone")
	r.createKeyFor("acme", Partner, "gone", "t")
	r.expect("", Command{DeleteTable: "gone", CloseFirst: true})
	r.wantTables("acme", "gone,t") // as the older log had it

	r.expect("", Command{Format: CurrentFormat})
	r.wantTables("acme", "t")
	must.Equal(t, "the version that nodes must have", r.Revoked(), r.Catalog.Version)

	r.createKeyFor("early", Partner, "gone")
	r.restart()
	r.expect("", Command{Format: CurrentFormat})
	r.wantTables("early", "gone")
}

func TestTheUpgradeKeepsGrantsAheadOfTheirTablesIfNoneWasEverDeleted(t *testing.T) {
	r := newRig(t)
	r.createKeyFor("acme", Partner, "coming")
	r.expect("", Command{Format: CurrentFormat})
	r.wantTables("acme", "coming")
}

func TestTheUpgradeEndsGrantsThatPassedToLaterTables(t *testing.T) {
	r := newRig(t)
	change := func(id string, c Command) { r.pass(time.Second); r.expect("", r.from(id, c)) }
	r.createTableNamed("gone")
	change("1", Command{CreateKey: &Key{Name: "early", Role: Partner, Tables: []string{"kept", "t"}}})
	change("2", Command{CreateKey: &Key{Name: "app", Role: Writer, Tables: []string{"coming", "gone", "t"}}})
	change("3", Command{DeleteTable: "t"})
	r.createTableNamed("t")
	r.createTableNamed("kept")
	change("4", Command{CreateKey: &Key{Name: "late", Role: Partner, Tables: []string{"t"}}})
	change("5", Command{Format: 4, DeleteTable: "gone"})
	change("6", Command{CreateKey: &Key{Name: "changed", Role: Reader, Tables: []string{"gone", "kept", "t"}}})
	change("7", Command{ChangeKey: &KeyChange{Name: "changed", Tables: &[]string{"gone", "t"}}})
	r.wantTables("early", "kept,t") // as the older log had them
	r.wantTables("app", "coming,gone,t")

	r.expect("", Command{Format: CurrentFormat})
	r.wantTables("early", "kept")
	r.wantTables("late", "t")
	r.wantTables("changed", "gone (deleted),t")
	r.wantTables("app", "coming (deleted),gone (deleted),t")
}

func TestAHeldUpRequestGrantsNoLaterTableOrColumn(t *testing.T) {
	again := func(r *rig) { r.alter(Command{DeleteTable: "t"}); r.createTableNamed("t"); r.alter(addingX) }
	for name, c := range map[string]struct {
		key       Key
		meanwhile func(*rig)
	}{
		"a partner's table": {Key{Role: Partner, Tables: []string{"t"}}, again},
		"a writer's table":  {Key{Role: Writer, Tables: []string{"t"}}, again},
		"a table to come":   {Key{Role: Partner, Tables: []string{"t"}}, func(r *rig) { r.alter(Command{DeleteTable: "t"}) }},
		"a slice":           {Key{Role: Partner, Grants: grantOf("id", "x")}, again},
		"a column":          {Key{Role: Partner, Grants: grantOf("id", "x")}, func(r *rig) { r.alter(droppingX, addingX) }},
	} {
		t.Run(name, func(t *testing.T) {
			r, old, later := newRig(t), c.key, c.key
			old.Name, later.Name = "old", "later"
			r.alter(addingX, Command{Format: CurrentFormat, CreateKey: &old})
			change, create := Command{ChangeKey: &KeyChange{Name: "old", Tables: &old.Tables, Grants: &old.Grants, Widen: true}}, Command{CreateKey: &later}
			dated, tagged, creation := r.from("1", change), r.from("2", change), r.from("3", create)
			tagged.Origin.IfMatch, tagged.Origin.Sent = []ETag{r.keyNamed("old").ETag()}, r.now.Add(time.Second)
			r.pass(time.Second)
			c.meanwhile(r)
			r.expect(base.Conflict, dated)
			r.expect(base.PreconditionFailed, tagged)
			r.expect(base.Conflict, creation)
			r.alter(change, create) // with the present time
			must.Equal(t, "the keys may use the table", r.keyNamed("old").MayUse("t") && r.keyNamed("later").MayUse("t"), true)
		})
	}
}

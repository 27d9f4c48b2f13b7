package meta

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func atFormat(format base.Version, c Command) Command {
	c.Format = format
	return c
}

func withoutKeys(end Command) Command {
	return Command{FinishRestore: &FinishRestore{Loads: end.FinishRestore.Loads}}
}

func (r *rig) wantSettings(what string, taken bool) {
	r.t.Helper()
	must.Equal(r.t, what+": the key and the signing key", []bool{r.keyNamed("acme") != nil, string(r.Catalog.SigningKey) == "restored"}, []bool{taken, taken})
}

func TestAFailedRestoreLetsNoLaterOneBringKeys(t *testing.T) {
	for name, c := range map[string]struct {
		between *Command // another restore, or else a table is created
		last    Command
	}{
		"another backup":   {new(restoring("tuesday", "2", false, "a")), restoring("monday", "3", false, "b")},
		"other tables":     {new(restoring("tuesday", "2", false, "c")), restoring("monday", "3", false, "a", "b")},
		"table by table":   {new(restoring("monday", "2", false, "a")), restoring("monday", "3", false, "b")},
		"fewer tables":     {nil, restoring("monday", "3", false, "b")},
		"more tables":      {nil, restoring("monday", "3", false, "a", "b", "c")},
		"with replacement": {nil, restoring("monday", "3", true, "a", "b")},
	} {
		for _, format := range []base.Version{4, CurrentFormat} { // an older log replays as it did
			r := newCluster(t)
			r.expect("", atFormat(format, restoring("monday", "1", false, "a", "b")))
			if c.between != nil {
				r.expect("", withoutKeys(r.filled(atFormat(format, *c.between))))
			} else {
				r.createTableNamed("x")
			}
			r.restart()
			r.expect("", r.filled(atFormat(format, c.last)))
			r.wantSettings(name, format == 4)
			must.Equal(t, name+": the table is there", r.table("b") != nil, true)
		}
	}
}

func TestARestoreThatIsOvertakenSaysThatItsKeysCannotCome(t *testing.T) {
	r := newCluster(t)
	slow := r.filled(restoring("monday", "1", false, "a"))
	r.expect("", withoutKeys(r.filled(restoring("tuesday", "2", false, "b"))))
	r.expect(base.InUse, slow)
	must.Equal(t, "what it is told next", r.expect("", restoring("monday", "3", false, "a")).NewCluster, false)
	r.expect("", slow)
	r.wantSettings("at the end", false)
}

func TestRestoresOfOneBackupsTablesMayRunTogether(t *testing.T) {
	r := newCluster(t)
	a, b := r.filled(restoring("r", "1", false, "a")), r.filled(restoring("r", "2", false, "b"))
	r.expect("", a)
	r.expect("", b)
	r.wantSettings("at the end", true)
}

func TestABackupWithoutTablesBringsNoDeletedKeyBack(t *testing.T) {
	r := newCluster(t)
	r.expect("", r.filled(restoring("r", "1", false)))
	r.wantSettings("at first", true)
	r.pass(time.Second)
	r.expect("", r.from("d", Command{DeleteKey: "acme"}))
	r.pass(time.Second)
	for _, tables := range [][]string{nil, {"a"}} {
		r.expect("", r.filled(restoring("r", "2", false, tables...)))
		must.Equal(t, "the deleted key", r.keyNamed("acme"), nil)
	}
}

func TestARestoreThatMustBeginAgainInAClusterInUseBringsNoKeys(t *testing.T) {
	r := newCluster(t)
	r.expect("", restoring("r", "1", true, "t"))
	r.expect("", Command{CreateTable: &CreateTable{Definition: r.restoringX(nil, false).BeginRestore.Tables[0], Range: 2, Nodes: []base.NodeID{1}}})
	finish := r.filled(restoring("r", "2", true, "t"))
	r.expect(base.TableWritten, finish) // the table was created after the restore's first run began
	finish.FinishRestore.DiscardWrites = true
	r.expect("", finish)
	r.wantSettings("at the end", false)
}

func TestWhatIsLeftOfAFailedRestoreBringsNoKeys(t *testing.T) {
	for name, c := range map[string]struct {
		format base.Version
		story  func(*rig)
	}{
		"a rival":     {CurrentFormat, func(r *rig) { r.expect("", restoring("tuesday", "2", false, "a")); r.createTableNamed("x") }},
		"a deletion":  {CurrentFormat, func(r *rig) { r.createTableNamed("a"); r.expect("", Command{DeleteTable: "a"}) }},
		"the upgrade": {4, func(r *rig) { r.expect("", withoutKeys(r.filled(atFormat(4, restoring("tuesday", "2", false, "a"))))) }},
	} {
		r := newCluster(t)
		r.expect("", atFormat(c.format, restoring("monday", "1", false, "a", "b")))
		c.story(r)
		r.expect("", r.filled(restoring("monday", "3", false, "b")))
		r.wantSettings(name, false)
	}
}

func TestNoRunOfARestoreBringsKeysOnceATableHasHadAName(t *testing.T) {
	for name, c := range map[string]struct{ before, after [][]string }{ // the tables of each run
		"the same again": {[][]string{{"a", "b"}}, [][]string{{"a", "b"}}},
		"table by table": {[][]string{{"a", "b"}}, [][]string{{"a"}, {"b"}}},
		"two as one":     {[][]string{{"a"}, {"b"}}, [][]string{{"a", "b"}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCluster(t)
			var last Command
			for i, tables := range slices.Concat(c.before, c.after) {
				if i == len(c.before) {
					r.createTableNamed("x")
				}
				last = restoring("monday", fmt.Sprint(i), false, tables...)
				must.Equal(t, "the cluster is new", r.expect("", last).NewCluster, i < len(c.before))
			}
			r.expect("", r.filled(last))
			r.wantSettings("at the end", false)
		})
	}
}

func TestARestoreSaysThatATableCreatedMeanwhileKeepsItsKeysOut(t *testing.T) {
	for format, code := range map[base.Version]base.Code{4: "", CurrentFormat: base.InUse} { // an older log replays as it did
		r := newCluster(t)
		end := r.filled(atFormat(format, restoring("r", "1", false, "a")))
		r.createTableNamed("x")
		r.expect(code, end)
		r.wantSettings("at the end", format == 4)
	}
}

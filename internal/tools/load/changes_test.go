package load

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const beforeChanges = "id,name,memo\n1,a,x\n2,b,y\n3,c,z\n"

func clusterToChange(t *testing.T) *fakeCluster {
	c := newCluster("*id int64", "name string", "memo string?")
	must.Get(loadOne(t.Context(), c, file(t, beforeChanges), Options{}))
	return c
}

func TestChangesApplyInEveryFormatAndTwice(t *testing.T) {
	const lines = `{"_op":"delete","id":1,"name":null,"memo":null}` + "\n" + `{"_op":"upsert","id":2,"name":"","memo":null}` + "\n" +
		`{"_op":"upsert","id":4,"name":"Total","memo":"NULL"}` + "\n" + `{"_op":"delete","id":9,"name":null,"memo":null}` + "\n"
	var parquet bytes.Buffer
	w := must.Get(parquetfile.NewWriter(&parquet, parquetfile.Export{Table: must.Get(clusterToChange(t).table.Changes()).Definition(), Rows: 4}, 0))
	must.Get(w.Write([]byte(lines)))
	must.Do(w.Close(nil))
	for _, text := range []string{
		lines, parquet.String(), "_op,id,name,memo\ndelete,1,,\nupsert,2,\"\",\nupsert,4,Total,NULL\ndelete,9,,\n",
		`{"_op":"upsert","id":1,"name":"q","memo":"r"}` + "\n" + `{"id":4,"_op":"delete"}` + "\n" + lines, // a key's last change wins
	} {
		for _, source := range sources {
			c := clusterToChange(t)
			for range 2 {
				must.Get(loadOne(t.Context(), c, source(t, text), Options{Changes: true, AssumeBase: true}))
				must.Equal(t, "the table", c.export(base.CSV), "id,name,memo\n2,\"\",\n3,c,z\n4,Total,NULL\n")
			}
		}
	}
	c := clusterToChange(t)
	_, err := loadOne(t.Context(), c, file(t, parquet.String()[:parquet.Len()-1]), Options{Changes: true, AssumeBase: true})
	wantError(t, err, "Parquet", "Nothing was loaded")
}

func TestBadChangesApplyNothing(t *testing.T) {
	const good = `{"_op":"delete","id":1}` + "\n"
	for text, want := range map[string]string{
		good + `{"_op":"update","id":2,"name":"a","memo":null}`:  "must be upsert or delete",
		good + `{"_op":"upsert","id":2,"name":null,"memo":null}`: `"name"`,
		good + `{"_op":"upsert","id":2,"name":"a"}`:              `lacks column "memo"`,
		good + `{"_op":"delete","name":"a"}`:                     `"id"`,
		good + `{"id":2,"name":"a","memo":null}`:                 `"_op"`,
		"_op,id,name\ndelete,1,\nupsert,2,a\n":                   `lacks column "memo"`,
		"_op,id\ndelete,1\ndelete,2":                             "no line end",
		beforeChanges:                                            `"_op"`,
	} {
		for _, source := range sources {
			c := clusterToChange(t)
			_, err := loadOne(t.Context(), c, source(t, text), Options{Changes: true, AssumeBase: true})
			wantError(t, err, want, "Nothing was loaded")
			must.Equal(t, "the table", c.export(base.CSV), beforeChanges)
		}
	}
}

func TestChangesMayBeNoneOrOnlyKeys(t *testing.T) {
	c := clusterToChange(t)
	for _, text := range []string{"", "_op,id,name,memo\n", "_op,id\ndelete,3\n"} {
		must.Get(loadOne(t.Context(), c, file(t, text), Options{Changes: true, AssumeBase: true}))
	}
	must.Get(loadOne(t.Context(), c, file(t, "_op,id,name\nupsert,2,b\n"), Options{Changes: true, AssumeBase: true, NullMissing: true}))
	must.Equal(t, "the table", c.export(base.CSV), strings.Replace(beforeChanges, "y\n3,c,z", "", 1))
}

func TestChangesApplyOnlyToTheRowsThatTheyLeadFrom(t *testing.T) {
	night := func(n int) base.Instant { return base.Instant{Table: "ledger", TS: base.Timestamp(n)} }
	step := func(from, to int) base.Provenance {
		return base.Provenance{Step: base.Step{From: night(from), To: night(to)}}
	}
	part := func(i int) base.Provenance { return base.Provenance{Step: step(6, 7).Step, Part: i, Parts: 2} }
	c := newCluster("*id int64", "n int64")
	apply := func(opts Options, steps ...base.Provenance) error {
		var files []File
		for _, s := range steps {
			files = append(files, File{"a file", file(t, fmt.Sprintf("_op,id,n\nupsert,1,%d\n", s.To.TS)), s})
		}
		opts.Changes = true
		_, err := Load(t.Context(), c, "t", opts, files...)
		return err
	}
	wantNight := func(n int) { must.Equal(t, "the table", c.export(base.CSV), fmt.Sprintf("id,n\n1,%d\n", n)) }
	checked, assumed := Options{}, Options{AssumeBase: true}
	wantError(t, apply(checked, step(1, 2)), "nothing shows that the table", "--assume-base")
	first := base.Provenance{Step: base.Step{From: base.NoRows, To: night(1)}}
	must.Get(Load(t.Context(), c, "t", checked, File{"a copy", file(t, "id,n\n1,1\n"), first}))

	other := step(1, 2)
	other.From.Table, other.To.Table = "payable", "payable"
	for _, opts := range []Options{checked, assumed} {
		wantError(t, apply(opts, step(2, 3)), "but the table is ledger at 1", "Nothing was loaded")
		wantError(t, apply(opts, other), "lead from payable at 1")
		wantError(t, apply(opts, step(2, 3), step(1, 2)), "in their order")
		wantError(t, apply(opts, step(1, 2), step(3, 4)), "leave out none")
	}
	wantError(t, apply(checked, base.Provenance{}), "nothing shows which rows")
	must.Do(apply(Options{DryRun: true}, step(1, 2)))
	wantNight(1)

	must.Do(apply(checked, step(1, 2)), apply(checked, step(1, 2)), apply(checked, step(1, 2), step(2, 3), step(3, 4)))
	wantError(t, apply(checked, step(2, 3)), "but the table is ledger at 4")
	wantNight(4)

	c.beforeCommit = func([]client.Op) error { return errWriter }
	wantError(t, apply(checked, step(4, 5)), "may not")
	c.beforeCommit = nil
	wantError(t, apply(checked, step(5, 6)), "part of the way to ledger at 5")
	wantError(t, apply(checked, step(4, 6)), "part of the way to ledger at 5")
	must.Do(apply(checked, step(4, 5)), apply(checked, step(5, 6)))
	wantError(t, apply(checked, part(1), part(1)), "have 2 parts")
	must.Do(apply(checked, part(1), part(0)))
	wantNight(7)

	must.Do(apply(assumed, base.Provenance{}))
	wantError(t, apply(checked, step(7, 8)), "nothing shows that the table")
	must.Do(apply(assumed, step(7, 8)), apply(checked, step(8, 9)))
	wantNight(9)
}

func ledgerAt(n int) base.Instant {
	if n == 0 {
		return unknown
	}
	return base.Instant{Table: "ledger", TS: base.Timestamp(n)}
}

func TestAssumeBaseOverridesNoMismatch(t *testing.T) {
	const interrupted = "part of the way to ledger at 3 (load 00)"
	for _, c := range []struct {
		label string
		steps [][2]int // zero is not known
		want  string
	}{
		{"ledger at 1", [][2]int{{1, 2}, {0, 0}}, ""},
		{"ledger at 1", [][2]int{{0, 0}, {2, 3}}, ""},
		{"ledger at 2", [][2]int{{0, 0}, {2, 3}}, ""},
		{"ledger at 3", [][2]int{{0, 3}}, ""},
		{"ledger at 9", [][2]int{{0, 10}}, ""},
		{"ledger at 1", [][2]int{{2, 3}, {0, 0}}, "lead from ledger at 2"},
		{"ledger at 3", [][2]int{{0, 2}}, "lead to ledger at 2"},
		{"payable at 1", [][2]int{{0, 2}}, "the table is payable"},
		{"ledger (slice 00) at 1", [][2]int{{0, 2}}, "the table is ledger (slice"},
		{interrupted, [][2]int{{0, 0}}, "run that load again"},
		{interrupted, [][2]int{{0, 4}}, "run that load again"},
		{"", [][2]int{{2, 3}, {0, 0}, {1, 2}}, "in their order"},
		{"", [][2]int{{2, 3}, {0, 2}}, "in their order"},
	} {
		var files []File
		for _, s := range c.steps {
			step := base.Step{From: ledgerAt(s[0]), To: ledgerAt(s[1])}
			files = append(files, File{"a file", file(t, "_op,id\ndelete,3\n"), base.Provenance{Step: step}})
		}
		cluster := clusterToChange(t)
		cluster.label = c.label
		_, err := Load(t.Context(), cluster, "t", Options{Changes: true, AssumeBase: true}, files...)
		if c.want == "" {
			must.Do(err)
		} else {
			wantError(t, err, c.want, "Nothing was loaded")
		}
	}
}

func TestALoadLeavesNoLabelThatItMakesUntrue(t *testing.T) {
	c := newCluster("*id int64", "n int64")
	load := func(opts Options, text string, from, to base.Instant) error {
		_, err := Load(t.Context(), c, "t", opts, File{"a file", file(t, text), base.Provenance{Step: base.Step{From: from, To: to}}})
		return err
	}
	for range 2 {
		must.Do(load(Options{}, "id,n\n1,1\n", base.NoRows, ledgerAt(1)))
		must.Equal(t, "the label of a copy", c.label, "ledger at 1")
	}
	const changes = "_op,id,n\nupsert,1,2\nupsert,2,2\n"
	must.Do(load(Options{Changes: true, SkipFooter: 1}, changes, ledgerAt(1), ledgerAt(2)))
	wantError(t, load(Options{Changes: true}, changes, ledgerAt(2), ledgerAt(3)), "part of the way to ledger at 2")
	must.Do(load(Options{Changes: true}, changes, ledgerAt(1), ledgerAt(2)), load(Options{DryRun: true}, "id,n\n1,4\n", unknown, unknown))
	must.Equal(t, "the label after all the changes", c.label, "ledger at 2")

	c.beforeCommit = func([]client.Op) error { return errWriter }
	wantError(t, load(Options{}, "id,n\n1,4\n", base.NoRows, ledgerAt(4)), "may not")
	must.Equal(t, "the label once other rows may have come", c.label, "")
}

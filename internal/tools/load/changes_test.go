package load

import (
	"bytes"
	"strings"
	"testing"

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
				must.Get(loadOne(t.Context(), c, source(t, text), Options{Changes: true}))
				must.Equal(t, "the table", c.export(base.CSV), "id,name,memo\n2,\"\",\n3,c,z\n4,Total,NULL\n")
			}
		}
	}
	c := clusterToChange(t)
	_, err := loadOne(t.Context(), c, file(t, parquet.String()[:parquet.Len()-1]), Options{Changes: true})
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
			_, err := loadOne(t.Context(), c, source(t, text), Options{Changes: true})
			wantError(t, err, want, "Nothing was loaded")
			must.Equal(t, "the table", c.export(base.CSV), beforeChanges)
		}
	}
}

func TestChangesMayBeNoneOrOnlyKeys(t *testing.T) {
	c := clusterToChange(t)
	for _, text := range []string{"", "_op,id,name,memo\n", "_op,id\ndelete,3\n"} {
		must.Get(loadOne(t.Context(), c, file(t, text), Options{Changes: true}))
	}
	must.Get(loadOne(t.Context(), c, file(t, "_op,id,name\nupsert,2,b\n"), Options{Changes: true, NullMissing: true}))
	must.Equal(t, "the table", c.export(base.CSV), strings.Replace(beforeChanges, "y\n3,c,z", "", 1))
}

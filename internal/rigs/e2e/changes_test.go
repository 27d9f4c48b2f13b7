package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func takeSnapshotOf(t testing.TB, c *client.Client, table, name string) {
	t.Helper()
	_, err := c.CreateSnapshot(t.Context(), client.SnapshotRequest{Name: name, Tables: []string{table}})
	noError(t, err)
}

func TestAPartnersChangesAreTheSameEitherWayAndShowNothingHidden(t *testing.T) {
	t.Parallel()
	f, dir := newEntriesFixture(t, 2000), t.TempDir()
	grant := client.Grant{Table: "entries", Columns: []string{"id", "amount", "memo"}, Where: []client.Condition{{Column: "bank", Op: "=", Value: []byte("7")}}}
	partner := must.Get(f.client.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Grants: []client.Grant{grant}}))
	f.put(t, entry{1, 7, "1", "", ""}, entry{2, 7, "2", "", ""}, entry{3, 7, "3", "", ""}, entry{4, 6, "4", "", ""}, entry{5, 6, "5", "", ""}, entry{1999, 7, "6", "", ""})
	takeSnapshotOf(t, f.client, "entries", "monday")
	f.put(t, entry{1, 7, "1", "", "hidden"}, entry{2, 7, "-2", "", ""}, entry{3, 6, "33", "", ""}, entry{4, 7, "4", "a\nb", ""}, entry{5, 6, "55", "", ""})
	must.Get(f.client.Commit(t.Context(), client.Delete("entries", []byte(`{"id":1999}`))))
	takeSnapshotOf(t, f.client, "entries", "tuesday")

	shell(t, f.cluster, []string{"TIDEMARK_KEY=" + partner.Key}, `
		for form in csv ndjson.zst parquet; do
			tidemark pull entries -o old.$form --snapshot monday
			sum=$(tidemark pull entries -o since.$form --snapshot tuesday --since monday --json | sed -n 's/.*"checksum": *"\([0-9a-f]*\)".*/\1/p')
			tidemark pull entries -o old.$form --snapshot tuesday --base old.$form --changes local.$form
			tidemark verify local.$form --checksum $sum
		done
		cmp since.csv local.csv
		tidemark pull entries -o flagged --format ndjson --zstd --snapshot monday
		tidemark pull entries -o flagged --format ndjson --zstd --snapshot tuesday --base flagged --changes named.csv
		cmp since.csv named.csv
		cp since.csv `+dir)
	const want = "_op,id,amount,memo\nupsert,2,-2.00,\"\"\ndelete,3,,\nupsert,4,4.00,\"a\nb\"\ndelete,1999,,\n"
	wantFile(t, filepath.Join(dir, "since.csv"), []byte(want))

	c := newCaller(t, f.cluster)
	const request = `{"table":"entries","format":"csv","snapshot":"tuesday","since":%q}`
	first := c.post("/v1/exports", fmt.Sprintf(request, "monday"), "Idempotency-Key", "k").is(202).has("since", "monday")
	none := c.post("/v1/exports", fmt.Sprintf(request, "tuesday"), "Idempotency-Key", "k").is(202).has("since_ts", first.text("snapshot_ts"))
	await(t, "the export to be active", func() bool { none = c.get("/v1/exports/" + none.text("id")); return none.text("state") == "active" })
	c.get(pathOf(none)).is(200).holds("_op,id,bank,amount,memo,secret\n")
	c.post("/v1/exports", `{"table":"entries","since":"monday"}`).fails(400, "bad_request")

	for flags, want := range map[string]string{
		"-o DIR/a --since monday":                      "--snapshot that of the later",
		"-o DIR/a --changes DIR/c":                     "--base that of your earlier copy",
		"-o DIR/a --base DIR/b --changes DIR/./a":      "another file than -o and --base",
		"-o - --base DIR/since.csv --changes DIR/c":    "not streams",
		"-o DIR/ --base DIR/since.csv --changes DIR/c": "needs one table, and -o FILE",
	} {
		if _, said := f.run(t, 2, strings.Fields("pull entries "+strings.ReplaceAll(flags, "DIR", dir))...); !strings.Contains(said, want) {
			t.Errorf("with %s, pull said %q", flags, said)
		}
	}
}

func TestChangesNeverReplaceACopy(t *testing.T) {
	t.Parallel()
	f, dir := newEntriesFixture(t, 10), t.TempDir()
	takeSnapshotOf(t, f.client, "entries", "monday")
	f.put(t, entry{1, 7, "1", "", ""})
	takeSnapshotOf(t, f.client, "entries", "tuesday")
	pull := func(flags string) []string {
		return strings.Fields("pull entries --snapshot tuesday " + strings.ReplaceAll(flags, "DIR", dir))
	}
	sums := func() string {
		return string(must.Get(exec.CommandContext(t.Context(), "sh", "-c", `find "$0"/copy* -type f | sort | xargs cksum`, dir).Output()))
	}
	forms := []string{".csv", ".ndjson.zst", ".parquet", "-text/", "-parts/ --format parquet"}
	for _, form := range forms {
		f.run(t, 0, pull("-o DIR/copy"+form)...)
	}
	f.run(t, 0, pull("-o DIR/copy-bare/ --format parquet")...)
	noError(t, os.Remove(dir+"/copy-bare/manifest.json"))
	before := sums()
	for _, form := range append(forms, "-bare/ --format parquet", "-parts/ --format csv") {
		f.refuses(t, 1, "changes must not replace", pull("--since monday -o DIR/copy"+form)...)
	}
	f.refuses(t, 1, "changes must not replace", pull("-o DIR/new.csv --base DIR/copy.csv --changes DIR/copy.parquet")...)
	must.Equal(t, "the copies", sums(), before)
	for _, form := range forms {
		for _, since := range []string{"monday", "tuesday", "monday"} { // the second has no rows
			f.run(t, 0, pull("--since "+since+" -o DIR/changes"+form)...)
		}
	}
}

func TestChangesAcrossOtherColumnsTypesOrKeys(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	// A table is its key, its columns, and its rows as CSV.
	type table struct{ key, columns, rows string }
	for name, tc := range map[string]struct {
		was, now table
		want     string // the changes, or words of the refusal
	}{
		"added":     {table{"id", "id:int64", "1\n2\n3"}, table{"id", "id:int64,a:json", "1,\n2,[]"}, "_op,id,a\nupsert,2,[]\ndelete,3,\nEND"},
		"dropped":   {table{"id", "a:json,id:string", "[],a\n,b\n{},\"c\"\",\""}, table{"id", "id:string", "a\nb"}, "_op,id\nupsert,a\ndelete,\"c\"\",\"\nEND"},
		"swapped":   {table{"id", "id:int64,a:int64,b:int64", "1,2,3\n2,4,5"}, table{"id", "id:int64,b:int64,a:int64", "1,2,3\n2,5,4"}, "_op,id,b,a\nupsert,1,2,3\nEND"},
		"retyped":   {table{"id", "id:int64,a:string", "1,2027-01-05T10:30:00+01:00"}, table{"id", "id:int64,a:timestamp", "1,2027-01-05T09:30:00Z"}, "_op,id,a\nupsert,1,2027-01-05T09:30:00"},
		"key_text":  {table{"id", "id:string", "ABCDEF00-0000-4000-8000-000000000001"}, table{"id", "id:uuid", "ABCDEF00-0000-4000-8000-000000000001"}, "which would now be"},
		"other_key": {table{"id", "id:int64,a:int64", "1,5"}, table{"id,a", "id:int64,a:int64", "1,4"}, `the primary key ["id"], which is now ["id" "a"]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == "other_key" && unix.Setxattr(t.TempDir(), "user.test", []byte("1"), 0) != nil {
				t.Skip("this file system has no extended attributes")
			}
			c := newClient(t, cluster, client.Config{})
			for ending, made := range map[string]table{"_was": tc.was, "_now": tc.now} {
				def := client.Table{Name: name + ending, PrimaryKey: strings.Split(made.key, ",")}
				var header []string
				for column := range strings.SplitSeq(made.columns, ",") {
					column, kind, _ := strings.Cut(column, ":")
					header = append(header, column)
					def.Columns = append(def.Columns, client.Column{Name: column, Type: schema.Type(kind), Nullable: !slices.Contains(def.PrimaryKey, column)})
				}
				noError(t, c.CreateTable(t.Context(), def))
				shell(t, cluster, []string{"ROWS=" + strings.Join(header, ",") + "\n" + made.rows}, `printf '%s\n' "$ROWS" > in.csv; tidemark load `+def.Name+` in.csv`)
			}
			for _, form := range []string{"csv", "ndjson", "parquet"} {
				got := shell(t, cluster, []string{"T=" + name, "F=" + form}, `tidemark pull ${T}_was -o first.$F; mv first.$F old.$F
					if tidemark pull ${T}_now -o new.$F --base old.$F --changes changes.csv 2>&1; then cat changes.csv; echo END; fi`)
				if !strings.Contains(got, tc.want) {
					t.Errorf("from %s, got %q, want %q", form, got, tc.want)
				}
			}
		})
	}
}

func TestNoChangesLeadFromACopyUnderAnotherGrant(t *testing.T) {
	t.Parallel()
	f := newEntriesFixture(t, 100)
	takeSnapshotOf(t, f.client, "entries", "monday")
	takeSnapshotOf(t, f.client, "entries", "tuesday")
	bank := func(op client.Operator) []client.Grant {
		return []client.Grant{{Table: "entries", Where: []client.Condition{{Column: "bank", Op: op, Value: []byte("7")}}}}
	}
	secret := must.Get(f.client.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Grants: bank("=")})).Key
	pull := func(flags string) string {
		return shell(t, f.cluster, []string{"TIDEMARK_KEY=" + secret}, "tidemark pull entries -o out.csv "+flags+" 2>&1 || :")
	}
	whole, since, held, nights := "--snapshot monday", "--snapshot tuesday --since monday", "monday", 0
	needsAWholeCopy := func(after any) {
		t.Helper()
		for _, copied := range []string{":", "! tidemark pull entries --exec false " + whole, "tidemark pull entries -o - " + whole, "tidemark pull entries -o unused.csv " + whole} {
			shell(t, f.cluster, []string{"TIDEMARK_KEY=" + secret}, copied+" 2>&1")
			if said := pull(since); !strings.Contains(said, fmt.Sprintf("has changed since it exported snapshot %q", held)) {
				t.Errorf("after %+v and %q, pull said %q", after, copied, said)
			}
		}
		nights++
		earlier, later := fmt.Sprint("earlier", nights), fmt.Sprint("later", nights)
		takeSnapshotOf(t, f.client, "entries", earlier)
		takeSnapshotOf(t, f.client, "entries", later)
		whole, since, held = "--snapshot "+earlier, "--snapshot "+later+" --since "+earlier, earlier
		must.Equal(t, "with a copy of a later snapshot, pull says", pull(whole)+pull(since), "")
	}
	must.Equal(t, "at first, pull says", pull(since)+pull(whole), "")
	must.Get(f.client.ChangeKey(t.Context(), "acme", client.KeyChange{Grants: bank("="), MaxExports: new(9)}))
	must.Equal(t, "with the same grant, pull says", pull(since), "")
	for _, change := range []client.KeyChange{
		{Grants: bank("<=")}, {Grants: bank("<")}, {Tables: []string{"entries"}}, {Grants: []client.Grant{{Table: "entries", Columns: []string{"id", "memo"}}}},
	} {
		change.Widen = true
		must.Get(f.client.ChangeKey(t.Context(), "acme", change))
		needsAWholeCopy(change)
	}
	noError(t, f.client.DeleteKey(t.Context(), "acme"))
	secret = must.Get(f.client.CreateKey(t.Context(), client.Key{Name: "acme", Role: "partner", Grants: bank("=")})).Key
	needsAWholeCopy("the key was made again")
}

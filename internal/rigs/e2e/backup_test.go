package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Before there was a backup command, the manual gave these scripts.
func TestTheReleasedScriptsStillBackUpAndRestore(t *testing.T) {
	t.Parallel()
	needTool(t, "jq")
	const backUp = `set -eu
name=backup-0105
if [ -e "$name" ]; then echo "$name exists" >&2; exit 1; fi
mkdir -p "$name.part"
tidemark snapshots create "$name" --tables ledger,accounts
for table in ledger accounts; do
  tidemark tables show "$table" --json > "$name.part/$table.json"
  tidemark pull "$table" --snapshot "$name" -o "$name.part/$table.ndjson.zst" --json > "$name.part/$table.pull.json"
done
sync
mv "$name.part" "$name"
tidemark snapshots delete "$name"
`
	const restore = `cd backup-0105 && tidemark verify ledger.ndjson.zst --sha256 "$(jq -r .sha256 ledger.pull.json)" &&
  tidemark tables create ledger.json &&
  tidemark tables delete ledger &&
  tidemark tables create ledger.json &&
  tidemark load ledger ledger.ndjson.zst
`
	cluster, dir := startCluster(t, 1), t.TempDir()
	run := func(succeeds bool, script string) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "sh", "-c", script)
		cmd.Dir, cmd.Env = dir, command(t, cluster).Env
		cmd.Env = append(cmd.Env, "PATH="+filepath.Dir(binary(t))+":"+os.Getenv("PATH"))
		if out, err := cmd.CombinedOutput(); (err == nil) != succeeds {
			t.Fatalf("%s\ngave %v:\n%s", script, err, out)
		}
	}
	c := newCaller(t, cluster)
	content := createAwkward(c, "ledger")
	createAwkward(c, "accounts")
	wantLedger := func() {
		t.Helper()
		export := c.post("/v1/exports", `{"table":"ledger"}`).is(201)
		c.get(export.text("url")).is(200).holds(content)
		tidemark(t, cluster, "exports", "delete", export.text("id"))
	}

	// The first try fails at its second table, and the next has the same instant.
	run(false, `tidemark() { [ "$1 $2" != "pull accounts" ] && command tidemark "$@"; }; `+backUp)
	c.txn(putOp("ledger", `{"tenant":"later","id":1}`)).is(200)
	run(true, "test ! -e backup-0105 && "+backUp)
	run(false, backUp)
	run(false, "export TIDEMARK_KEY=wrong; "+strings.ReplaceAll(backUp, "0105", "0106"))
	run(true, restore)
	wantLedger()

	tidemark(t, cluster, "tables", "delete", "ledger")
	run(true, restore)
	run(false, ": > backup-0105/ledger.json; "+restore)
	wantLedger()
}

func TestARowOfTheYearZeroIsRestored(t *testing.T) {
	t.Parallel()
	const row = `{"tenant":"a","id":1,"at":"0000-12-31T23:00:00.000000Z","amount":null,"rate":null,"open":null,"memo":null}`
	cluster, dir := startCluster(t, 1), t.TempDir()
	c := newCaller(t, cluster)
	c.post("/v1/tables", everyTypeTable("old")).is(201)
	put := func(allow string) string { return `{"op":"put","table":"old","row":` + row + allow + `}` }
	for _, refused := range []string{"", `,"allow_year_zero":false`, `,"allow_year_zero":"true"`} {
		c.txn(put(refused)).fails(400, "bad_request")
	}
	c.txn(put(`,"allow_year_zero":true`)).is(200)
	for table, name := range map[string]string{"a": "old.ndjson.zst", "b": "old.csv"} {
		tidemark(t, cluster, "pull", "old", "-o", filepath.Join(dir, name))
		c.post("/v1/tables", everyTypeTable(table)).is(201)
		tidemark(t, cluster, "load", table, filepath.Join(dir, name))
		c.get(c.post("/v1/exports", `{"table":"`+table+`"}`).is(201).text("url")).is(200).holds(row + "\n")
	}
}

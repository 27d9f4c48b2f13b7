package e2e

import (
	"strings"
	"testing"
)

// nights has scripts make snapshots in which row 1 changes and changes back, so that changes from the wrong one miss it.
const nights = `night() { printf 'id,memo,amount\n1,m,%s\n2,m,%s\n' $2 $3 > rows.csv; tidemark load ledger rows.csv; tidemark snapshots create $1 --tables ledger; } >/dev/null
	echo '{"name":"ledger","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"memo","type":"string"},{"name":"amount","type":"int64"}]}' | tidemark tables create - >/dev/null
	night monday 100 1
`

func TestThePostgresRecipeAppliesChangesOnlyToTheirSnapshot(t *testing.T) {
	t.Parallel()
	recipe := codeUnder(t, "changes.md", "Into PostgreSQL")
	// Thursday's job has its changes from Monday, and is about to merge them, when Tuesday's runs.
	const overtaken = `psql() { [ "$1" != --single-transaction ] || sh -c "$TUESDAY" </dev/null; command psql "$@"; }; `
	env := append(startPostgres(t), "TUESDAY="+recipe, "THURSDAY="+strings.ReplaceAll(recipe, "tuesday", "thursday"), "OVERTAKEN="+overtaken)
	got := shell(t, startCluster(t, 1), env, nights+`
		psql -qc "CREATE TABLE ledger (id bigint PRIMARY KEY, memo text, amount bigint); INSERT INTO ledger VALUES (1, 'm', 100), (2, 'm', 1); COMMENT ON TABLE ledger IS 'monday'"
		night tuesday 70 2; night thursday 100 4
		sh -c "$OVERTAKEN$THURSDAY" 2>&1 || echo refused
		sh -c "$THURSDAY"
		psql -Atc "SELECT 'amounts ' || string_agg(amount::text, ' ' ORDER BY id) FROM ledger"`)
	if !strings.Contains(got, "\nrefused\n") || !strings.Contains(got, "amounts 100 4\n") {
		t.Errorf("the jobs said:\n%s", got)
	}
}

func TestTheRecipesStopAtOtherColumns(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct{ page, heading, tool, first, alter, refusal string }{
		"another order": {
			"partners.md", "Into PostgreSQL", "psql", `psql -qc 'CREATE TABLE ledger (id bigint, memo text, amount text)'`,
			"--drop memo --add memo:string; rm ledger.columns", "column name mismatch", // or that file would stop it first
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			env := []string{"JOB=" + codeUnder(t, tc.page, tc.heading)}
			needTool(t, tc.tool)
			if tc.tool == "psql" {
				env = append(env, startPostgres(t)...)
			}
			got := shell(t, startCluster(t, 1), env, nights+tc.first+`; sh -c "$JOB"; tidemark tables alter ledger `+tc.alter+`; sh -c "$JOB" 2>&1 || echo refused`)
			if !strings.Contains(got, tc.refusal) || !strings.HasSuffix(got, "\nrefused\n") {
				t.Errorf("the jobs said:\n%s", got)
			}
		})
	}
}

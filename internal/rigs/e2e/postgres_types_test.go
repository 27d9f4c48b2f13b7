package e2e

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestThePostgresRecipeStopsAtALastColumnOfAnotherType(t *testing.T) {
	t.Parallel()
	needTool(t, "perl")
	got := shell(t, startCluster(t, 1), append(startPostgres(t), "RECIPE="+recipe(t, "Into PostgreSQL")), `
		echo '{"name":"ledger","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"due","type":"date"}]}' | tidemark tables create -
		psql -qc 'CREATE TABLE ledger (id bigint, due date)'
		sh -c "$RECIPE"
		tidemark tables alter ledger --drop due --add due:timestamp
		printf 'id,due\n1,2027-01-05T14:00:00Z\n' > rows.csv; tidemark load ledger rows.csv
		sh -c "$RECIPE" 2>&1 || echo refused
		psql -Atc "SELECT 'due ' || due FROM ledger"`)
	if !strings.Contains(got, "refused\n") || strings.Contains(got, "due 2027") {
		t.Errorf("a time was loaded as a date:\n%s", got)
	}
}

func TestThePostgresRecipeLoadsAColumnWithALongName(t *testing.T) {
	t.Parallel()
	needTool(t, "perl")
	env := append(startPostgres(t), "RECIPE="+recipe(t, "Into PostgreSQL"), "LONG="+strings.Repeat("c", 64))
	got := shell(t, startCluster(t, 1), env, `
		printf 'id,%s\n1,2\n' "$LONG" > rows.csv; tidemark load ledger rows.csv --create --key id
		psql -qc "CREATE TABLE ledger (id bigint, $LONG bigint)"
		sh -c "$RECIPE" 2>&1 || :`)
	known.Bug(t, "pg-recipe-refuses-long-name", func() error {
		switch {
		case strings.Contains(got, "column name mismatch"):
			return known.Broken("the recipe said:\n%s", got)
		case !strings.Contains(got, "COPY 1"):
			t.Fatalf("the recipe failed otherwise:\n%s", got)
		}
		return nil
	})
}

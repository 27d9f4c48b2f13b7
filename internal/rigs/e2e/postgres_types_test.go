package e2e

import (
	"strings"
	"testing"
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

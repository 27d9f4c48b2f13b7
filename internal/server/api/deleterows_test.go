package api

import (
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestDeletingRowsNamesWhatIsWrongWithItsRequest(t *testing.T) {
	t.Parallel()
	const path, where = "/v1/tables/ledger/delete-rows", `"where":[{"column":"id","op":"<","value":1}]`
	n := startNode(t, smallTable)
	for body, cause := range map[string]string{
		`{}`: "at least one condition", `{"where":[]}`: "at least one condition", `{"where":[{"column":"nope","op":"=","value":1}]}`: "nope",
		`{` + where + `,"dryrun":true}`: "dryrun", `{` + where + `,"after":"?"}`: `"after"`, `{` + where + `,"after":"AA"}`: `"after"`,
	} {
		n.do("POST", path, body).wantError(400, base.BadRequest, cause)
	}
	n.do("POST", path, `{`+where+`,"after":"AAAAYw"}`).wantError(409, base.Conflict, "replaced")
	n.do("POST", "/v1/tables/nope/delete-rows", `{`+where+`}`).wantError(404, base.TableNotFound, "nope")
	n.withNewKey(`{"name":"w","role":"writer","tables":["other"]}`).do("POST", path, `{`+where+`}`).wantError(403, base.Forbidden, "ledger")
	none := `{"where":[{"column":"id","op":"<","value":1},{"column":"id","op":">","value":1}],"dry_run":true}`
	counted := decoded[client.RowsDeleted](n.do("POST", path, none).want(200))
	must.Equal(t, "a dry run", counted, client.RowsDeleted{Done: true})
}

package api

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

func TestABadRequestForASourceNeverReachesTheMetaGroup(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = meta.SourcesSince - 1 })
	n.do("POST", "/v1/sources", `{"name":"pg"}`).wantError(400, base.BadRequest, "upgrade finish")
	n.do("GET", "/v1/sources", "").want(200)

	n.data.Change(func(c *meta.Catalog) { c.ClusterVersion = meta.SourcesSince })
	n.do("POST", "/v1/sources", `{"name":"a/b"}`).wantError(400, base.BadRequest, "slash")
	n.do("POST", "/v1/sources", `{"name":"pg","tables":[""]}`).wantError(400, base.BadRequest, "a table needs a name")
	for body, says := range map[string]string{
		`"action":"dance"`:  "dance",
		`"action":"commit"`: "a position needs",
		`"action":"split","position":{"lsn":"7","time":"2027-01-01T00:00:00Z"}`: "not an LSN",
		`"action":"split","position":{"lsn":"0/7"}`:                             "a time from 1970",
	} {
		n.do("POST", "/v1/sources/pg/steps", `{"follower":"f",`+body+`}`).wantError(400, base.BadRequest, says)
	}
	long := `{"follower":"f","action":"note","text":"` + strings.Repeat("x", meta.MaxNoteBytes+1) + `"}`
	n.do("POST", "/v1/sources/pg/steps", long).wantError(413, base.TooLarge, "a note")
}

package api

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/input"
)

func TestScanNamesWhatIsWrongWithItsQuery(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/tables", otherTable).want(201)
	next := decoded[client.Page](n.do("GET", "/v1/tables/ledger/rows?_limit=1&_after=", "").want(200)).Next
	n.do("GET", "/v1/tables/ledger/rows?_order=asc&_after="+next, "").want(200)
	for query, cause := range map[string]string{
		"ledger/rows?id=x": `"id"`, "ledger/rows?memo=a": "not part of the primary key", "ledger/rows?limit=5": `"limit"`, "ledger/rows?id=1&id=1": "twice",
		"ledger/rows?_limit=0": "from 1 to 10000", "ledger/rows?_limit=10001": "from 1 to 10000", "ledger/rows?_limit=": "from 1 to 10000",
		"ledger/rows?_prefix=7": "a JSON object", "ledger/rows?_prefix={}&id=1": "beside it", "ledger/rows?_prefix={%22memo%22:%22a%22}": "not part of the primary key",
		"ledger/rows?_order=down": "asc or desc", "ledger/rows?_after=7": "_after", "ledger/rows?_after=" + next[1:]: "_after",
		"ledger/rows?_order=desc&_after=" + next: "_after", "ledger/rows?id=1&_after=" + next: "_after", "other/rows?_after=" + next: "_after",
	} {
		n.do("GET", "/v1/tables/"+query, "").wantError(400, base.BadRequest, cause)
	}
	n.do("GET", "/v1/tables/nope/rows", "").wantError(404, base.TableNotFound, "nope")
	n.withNewKey(`{"name":"r","role":"reader","tables":["other"]}`).do("GET", "/v1/tables/ledger/rows", "").wantError(403, base.Forbidden, "ledger")
}

func TestReadOfSeveralKeys(t *testing.T) {
	t.Parallel()
	const first = `{"table":"ledger","key":{"id":0}}`
	n := startNode(t, smallTable).withNewKey(`{"name":"r","role":"reader","tables":["ledger","nope"]}`)
	read := func(more string) response { return n.do("POST", "/v1/read", `{"reads":[`+first+more+`]}`) }
	row := fmt.Sprintf(`{"row":%s,"version":"1"}`, bytes.TrimSpace(n.data.Lines(base.NDJSON)[0]))
	read(`,{"table":"ledger","key":{"id":-1}},` + first).want(200).wantBody([]byte(`{"rows":[` + row + `,null,` + row + `],"ts":"42"}` + "\n"))

	read(`,{"table":"other","key":{}}`).wantError(403, base.Forbidden, `reads[1]: the key "r" may not use`)
	read(`,{"table":"nope","key":{}}`).wantError(404, base.TableNotFound, "reads[1]")
	read(`,{"table":"ledger","key":{}}`).wantError(400, base.BadRequest, `reads[1]: key column "id" is missing`)
	read(`,{"table":"ledger"}`).wantError(400, base.BadRequest, `reads[1]: a read needs "table" and "key"`)
	read(`,{"table":"ledger","kee":{}}`).wantError(400, base.BadRequest, "kee")
	read(strings.Repeat(","+first, input.MaxRows)).wantError(413, base.TooLarge, "at most 10000 keys")
	n.do("POST", "/v1/read", `{"reads":[]}`).wantError(400, base.BadRequest, "at least one")
}

func TestAStreamReadsSeveralRowsAsAPlainRequestDoes(t *testing.T) {
	t.Parallel()
	const read = `{"reads":[{"table":"ledger","key":{"id":30}}]}`
	n := startNode(t, smallTable)
	s := n.dialStream()
	s.call(stream.Scan, 1, "ledger", "_limit=1").answerTo(1).want(200).wantSameAs(n.do("GET", "/v1/tables/ledger/rows?_limit=1", ""))
	s.call(stream.ReadKeys, 2, "", read).answerTo(2).want(200).wantHeader("Tidemark-Leader", "http://node2.test").wantSameAs(n.do("POST", "/v1/read", read))
}

func TestATableThatIsNewToANodeDoesNotHideAnothersDeletion(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	old := must.Get(n.cluster.View())
	n.do("POST", "/v1/tables", otherTable).want(201)
	n.delete("/v1/tables/ledger").want(204)
	for path, body := range map[string]string{
		"/v1/read": `{"reads":[{"table":"ledger","key":{"id":1}},{"table":"other","key":{"k":""}}]}`,
		"/v1/txn":  opsOf(deleteOp, `{"op":"delete","table":"other","key":{"k":""}}`),
	} {
		t.Run(path, func(t *testing.T) {
			n := *n
			n.t = t
			n.cluster.set(func() { n.cluster.stale = old })
			n.do("POST", path, body).wantError(404, base.TableNotFound, "ledger")
		})
	}
}

func TestAKeyThatLosesATableDuringAReadGetsNoRow(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable).withNewKey(`{"name":"r","role":"reader"}`)
	n.cluster.set(func() {
		n.cluster.hold = func(context.Context) {
			n.data.Change(func(c *meta.Catalog) { c.Keys[len(c.Keys)-1].Tables = []string{"other"} })
		}
	})
	n.do("GET", "/v1/tables/ledger/row?id=30", "").wantError(403, base.Forbidden, "ledger")
}

func TestATableThatKeepsBeingReplacedIsNotCalledMissing(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	atEveryWait := func(change func(*meta.Catalog)) {
		n.cluster.set(func() { n.cluster.hold = func(context.Context) { n.data.Change(change) } })
	}
	n.data.Change(func(c *meta.Catalog) { c.Tables[0].ID = firstRemoteTable })
	atEveryWait(func(*meta.Catalog) {})
	n.do("GET", "/v1/tables/nope/row?id=30", "").wantError(404, base.TableNotFound, "nope")
	atEveryWait(func(c *meta.Catalog) { c.Tables[0].ID++ })
	n.do("GET", "/v1/tables/ledger/row?id=30", "").wantError(503, base.Unavailable, "keep changing")
	n.do("GET", "/v1/tables/nope/row?id=30", "").wantError(404, base.TableNotFound, "nope")
}

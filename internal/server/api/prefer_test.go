package api

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAPreferredWaitIsReadAndBounded(t *testing.T) {
	t.Parallel()
	for header, seconds := range map[string]time.Duration{
		"wait=2": 2, `respond-async, Wait = "3"; x=1`: 3, "wait=99999999999999999999": 5, "": 0, "wait": 0, "wait=-1": 0, "wait=soon": 0, "await=2": 0,
	} {
		must.Equal(t, header, preferredWait(http.Header{"Prefer": {header}}), seconds*time.Second)
	}
}

func TestAnAnswerIsHeldBackWhileTheExportIsPreparing(t *testing.T) {
	t.Parallel()
	n := startNode(t, threeParts)
	n.data.FutileReports.Store(math.MaxInt32)
	id := n.data.Slice(base.NDJSON, schema.Slice{Columns: []string{"id"}})
	began := time.Now()
	e := decoded[client.Export](n.do("GET", "/v1/exports/"+string(id), "", "Prefer", "wait=1").want(200))
	must.Equal(t, "the state, and whether the answer waited", []any{e.State, time.Since(began) >= time.Second}, []any{"preparing", true})

	n.data.FutileReports.Store(0)
	n.data.Nodes[0].AwaitPrepared(t.Context(), id)
	must.Equal(t, "prepared once the wait has ended", n.data.Prepared(id), true)
}

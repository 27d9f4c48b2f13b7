package api

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/stream"
)

func TestANodeThatIsFullOfReadsStillGivesRoutesAndStreams(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.server.calls.Take(maxCalls)
	n.do("GET", "/v1/tables/ledger/row?id=1", "").wantError(429, base.Busy, "too many requests in progress")
	n.do("GET", "/v1/tables/ledger/ranges", "").want(200)
	n.do("GET", "/metrics", "").want(200)
	n.dialStream().call(stream.Read, 1, "ledger", "id=1").answerTo(1).want(429)
}

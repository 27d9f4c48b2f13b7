package api

import (
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// No command makes these two calls.
func TestTheGoClientAsksForHealthAndForAToken(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	c := must.Get(client.New(client.Config{URLs: []string{n.web.URL}, Key: n.key}))
	defer c.Close()
	must.Equal(t, "the health check's error", c.Healthy(t.Context()), nil)
	e := n.export("ndjson")
	token := must.Get(c.ResumeToken(t.Context(), e.ID, 100))
	n.do("GET", e.URL+"?resume="+token.Token, "").want(200).wantBody(n.data.File(base.NDJSON)[100:])
}

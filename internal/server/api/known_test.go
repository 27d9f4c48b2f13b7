package api

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestInitNeedsProofThroughARelayThatAddsNoHeader(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	relay := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(must.Get(url.Parse(n.web.URL))) }})
	defer relay.Close()
	outsider := n.as("")
	outsider.web = relay
	known.Bug(t, "init-through-proxy", func() error {
		if a := outsider.do("POST", "/v1/init", ""); a.status != 401 {
			a.wantError(409, base.AlreadyExists, "")
			return known.Broken("the request is let in, and fails only because the cluster exists")
		}
		return nil
	})
}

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

// The proxy speaks HTTP/1.1 and adds no header. It has lost the first answer, and the meta group is away when it asks again.
func TestADeletionThatAnUnmarkedProxyRepeatedIsNotDenied(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/tables", otherTable).want(201)
	n.do("DELETE", "/v1/tables/other", "").want(204)
	n.cluster.set(func() { n.cluster.failure = base.Errorf(base.Unavailable, "the meta group has no leader") })
	known.Bug(t, "bare-delete-repeats", func() error {
		a := n.do("DELETE", "/v1/tables/other", "")
		if a.status == 503 {
			return known.Broken("the table has gone, and the answer says that nothing has changed")
		}
		a.want(504)
		return nil
	})
}

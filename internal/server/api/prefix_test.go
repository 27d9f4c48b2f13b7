package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAPublicPathMayBeKeptOrTakenOff(t *testing.T) {
	t.Parallel()
	routes := startNode(t, smallTable).server.routes()
	echo := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.EscapedPath()) })
	get := func(public, path string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		newPrefix(public, routes).around(echo).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		return w
	}
	for _, public := range []string{"", "/data/tidemark", "/download", "/v1", "/metrics"} {
		for _, path := range []string{"/", "/status.js", "/metrics", "/v1/exports/ID", "/v1/keys/a%2Fb", "/download/ID/signature/t.csv"} {
			must.Equal(t, public+" taken off", get(public, path).Body.String(), path)
			must.Equal(t, public+" kept", get(public, public+path).Body.String(), path)
		}
	}
	must.Equal(t, "the way to the status page", get("/data/tidemark", "/data/tidemark").Header().Get("Location"), "./tidemark/")
}

func TestPartnersAreGivenOnlyPublicURLs(t *testing.T) {
	t.Parallel()
	const public = "https://example.com/tidemark"
	n := startNode(t, smallTable)
	n.data.Change(func(c *meta.Catalog) {
		for i := range c.Nodes {
			c.Nodes[i].PublicURL = public
		}
	})
	e := n.export("csv")
	if !strings.HasPrefix(e.URL, public+"/download/") {
		t.Errorf("the URL is %s", e.URL)
	}
	must.Equal(t, "urls", e.URLs, []string{e.URL})
	for _, p := range decoded[struct{ Pieces []client.Piece }](n.do("GET", "/v1/exports/"+e.ID+"/pieces", "").want(200)).Pieces {
		must.Equal(t, "a piece's node", p.Node, public)
	}
}

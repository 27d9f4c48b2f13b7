package e2e

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// checkLongestKeys reads and pages through rows whose keys make the longest URLs and resume tokens.
func (p *proxied) checkLongestKeys(t *testing.T) {
	c, ctx := p.outsider(t, new(atomic.Int64)), t.Context()
	noError(t, c.CreateTable(ctx, client.Table{Name: "long", PrimaryKey: []string{"id"}, Columns: []client.Column{{Name: "id", Type: "string"}}}))
	var rows string
	for _, last := range []string{"a", "b"} {
		row := `{"id":"` + strings.Repeat(`\u0000`, 2047) + last + `"}`
		must.Get(c.Commit(ctx, client.Put("long", []byte(row))))
		must.Equal(t, "the row", string(must.Get(c.Get(ctx, "long", []byte(row))).Row), row)
		rows += row + "\n"
	}
	export := must.Get(c.CreateExport(ctx, client.ExportRequest{Table: "long"}))
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: p.cluster.ClientTLS(), DisableKeepAlives: true}}
	var got []byte
	from := "offset=0"
	for range 2 {
		resp, err := web.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, export.URL+"?page_bytes=1&"+from, nil)))
		noError(t, err)
		must.Equal(t, "a page's status", resp.StatusCode, http.StatusOK)
		got, from = append(got, must.Get(io.ReadAll(resp.Body))...), "resume="+resp.Header.Get("Tidemark-Resume-Token")
		noError(t, resp.Body.Close())
	}
	must.Equal(t, "the pages hold the rows", string(got) == rows, true)
}

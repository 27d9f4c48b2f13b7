package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/must"
)

func TestANodeThatHasAnsweredOnlyProbesIsGivenTheWholeTime(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	c := must.Get(New(Config{URLs: []string{server.URL}, RetryFor: time.Hour}))
	defer c.Close()
	n := c.nodes.all[0]
	goesOn := func() bool {
		retry := retrier{client: c, since: time.Now().Add(-firstContactLimit)}
		return retry.next(t.Context(), n, &failure{err: errSilent, code: Unavailable, transient: true}) == nil
	}
	must.Equal(t, "it goes on before any answer", goesOn(), false)
	must.Equal(t, "the probe's result", c.nodes.healthy(n), true)
	must.Equal(t, "it goes on afterwards", goesOn(), true)
}

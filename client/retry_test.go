package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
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

func TestACallIsNotRepeatedOnceTheClusterMayHaveForgottenIt(t *testing.T) {
	const repeatFor = 50 * time.Millisecond
	var attempts atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && attempts.Add(1) == 1 {
			time.Sleep(2 * repeatFor)
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	c := must.Get(New(Config{URLs: []string{server.URL}, RetryFor: time.Hour}))
	defer c.Close()
	_, err := c.do(t.Context(), &call{method: http.MethodPost, path: "/v1/txn", effect: idempotent, idempotencyKey: "k", repeatFor: repeatFor})
	_, unknown := errors.AsType[*UnknownOutcomeError](err)
	must.Equal(t, "the outcome is unknown", unknown, true)
	must.Equal(t, "attempts", attempts.Load(), 1)
}

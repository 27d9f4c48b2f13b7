package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestALinkThatIsDownFromTheStartIsGivenTheWholeTime(t *testing.T) {
	c := must.Get(New(Config{URLs: []string{"http://127.0.0.1:7400"}, RetryFor: time.Hour}))
	defer c.Close()
	after := func(elapsed time.Duration) error {
		retry := retrier{client: c, since: time.Now().Add(-elapsed)}
		return retry.next(t.Context(), c.nodes.all[0], &failure{err: errSilent, code: Unavailable, transient: true})
	}
	must.Equal(t, "the error after 59 minutes", after(59*time.Minute), nil)
	must.Equal(t, "after an hour, the error names the cause", errors.Is(after(time.Hour), ErrNoContact), true)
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
	_, err := c.do(t.Context(), &call{method: http.MethodPost, path: "/v1/txn", effect: idempotent, idempotencyKey: "k", repeatFor: repeatFor, openCommit: new(openCommit)})
	_, unknown := errors.AsType[*UnknownOutcomeError](err)
	must.Equal(t, "the outcome is unknown", unknown, true)
	must.Equal(t, "attempts", attempts.Load(), 1)
}

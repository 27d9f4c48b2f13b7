package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestANodeThatCannotServeIsLeftToFinishAGiveUp(t *testing.T) {
	t.Parallel()
	var attempts atomic.Int32
	probed := make(chan struct{}, 100)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" {
			w.Header().Set("Tidemark-Error", "unavailable")
			w.WriteHeader(http.StatusServiceUnavailable)
			probed <- struct{}{}
			return
		}
		if attempts.Add(1) == 1 {
			for range 2 { // the second probe shows that the client has judged the first
				select {
				case <-probed:
				case <-r.Context().Done():
					return
				}
			}
		}
		_, _ = io.WriteString(w, `{"id":4,"recorded":false}`)
	}))
	defer node.Close()
	c := must.Get(client.New(client.Config{URLs: []string{node.URL}, Key: client.SecretProof([]byte("secret"))}))
	defer c.Close()
	must.Equal(t, "the answer", must.Get(c.GiveUpNode(t.Context(), 4)), client.GivenUp{ID: 4})
	must.Equal(t, "the attempts", attempts.Load(), 1)
}

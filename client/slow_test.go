package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestCallsThatAnyNodeCanServeAvoidASlowOneUntilItRecovers(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 3)
		var slow atomic.Bool
		var calls atomic.Int32
		cluster.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if node == 0 && slow.Load() {
				w.Header().Set(base.SlowHeader, "true")
			}
			if node == 0 && r.URL.Path == "/v1/keys" {
				calls.Add(1)
			}
			serve(w, r)
		})
		c := cluster.Client(t, client.Config{})
		awaitRoutes(t, c, 3)
		itsShare := func() int32 {
			for range 100 {
				must.Get(c.Keys(t.Context()))
				time.Sleep(10 * time.Millisecond)
			}
			return calls.Swap(0)
		}
		slow.Store(true)
		must.Equal(t, "it gets at most the call by which it says so", itsShare() <= 1, true)
		must.Equal(t, "the node that serves a row of which it is still the leader", readFrom(t, c, 0), 0)
		slow.Store(false)
		must.Equal(t, "it is used again", itsShare() > 1, true)
	})
}

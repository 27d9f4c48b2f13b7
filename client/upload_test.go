package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func TestOnlyALargeCommitIsGivenTimeToArrive(t *testing.T) {
	for size, want := range map[int]int32{900 << 10: 1, 10: 2} {
		fake.Simulate(t, func(t *testing.T) {
			cluster := fake.New(t, 1)
			var attempts atomic.Int32
			onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				attempts.Add(1)
				if attempt > 1 || wait.For(r.Context(), 55*time.Second) == nil {
					serve(w, r)
				}
			})
			row := fmt.Appendf(nil, `{"id":1,"memo":"%s"}`, strings.Repeat("x", size))
			must.Get(cluster.Client(t, client.Config{RetryFor: time.Hour}).Commit(t.Context(), client.Put("ledger", row)))
			must.Equal(t, "the attempts", attempts.Load(), want)
		})
	}
}

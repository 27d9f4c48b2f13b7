package client_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/quarrytide/tidemark/client"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Behind a load balancer, probes are answered although the node that has the call is hung.
func TestACallThatHangsWhileProbesAreAnsweredIsMadeAgain(t *testing.T) {
	for hangs, want := range map[int]client.Code{1: "", 2: "", 3: client.OutcomeUnknown} {
		t.Run(fmt.Sprint(hangs), func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				cluster := fake.New(t, 1)
				onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
					if attempt <= hangs {
						fake.Hang(r)
					}
					serve(w, r)
				})
				_, err := cluster.Client(t, client.Config{}).Commit(t.Context(), client.Delete("ledger", key(1)))
				must.Equal(t, "the code", client.CodeOf(err), want)
			})
		})
	}
}

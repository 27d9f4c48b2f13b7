package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// Every copy of the transaction is refused for its size, and the first refusal is lost.
func TestATransactionThatIsTooLargeSettlesAfterALostAnswer(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		refuse := func(w http.ResponseWriter, _ *http.Request) {
			fake.Refuse(w, base.Errorf(base.TooLarge, "the rows that it replaces are too long"))
		}
		onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
			if attempt == 1 {
				fake.LoseAnswer(r, refuse)
			}
			refuse(w, r)
		})
		known.Bug(t, "too-large-never-settles", func() error {
			_, err := cluster.Client(t, client.Config{RetryFor: time.Second}).Commit(t.Context(), client.Delete("ledger", key(1)))
			if client.CodeOf(err) != client.TooLarge {
				return known.Broken("the call ended with %v", err)
			}
			return nil
		})
	})
}

package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestACallThatSettlesACommitCountsFromItsFirstCopy(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	first, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var down atomic.Bool
	onTransactions(cluster, func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if giveUp(); down.Load() {
			panic(http.ErrAbortHandler)
		}
		serve(w, r)
	})
	c := cluster.Client(t, client.Config{RetryFor: time.Minute})
	commit := func(ctx context.Context, id int) error {
		_, err := c.CommitWithKey(ctx, "k", client.Delete("ledger", key(id)))
		return err
	}
	wantTooLate := func(err error) {
		t.Helper()
		if client.CodeOf(err) != client.OutcomeUnknown || !strings.Contains(err.Error(), "applied twice") {
			t.Fatalf("got %v", err)
		}
	}
	down.Store(true)
	must.Equal(t, "the first call", client.CodeOf(commit(first, 1)), client.OutcomeUnknown)
	c.AgeDoubt("k", 10*time.Minute-200*time.Millisecond)
	wantTooLate(commit(t.Context(), 1))
	down.Store(false)
	wantTooLate(commit(t.Context(), 1))
	must.Equal(t, "another transaction with that key", commit(t.Context(), 2), nil)

	c.AgeDoubt("k", 9*time.Minute+time.Second)
	must.Equal(t, "a call that is in time", commit(t.Context(), 1), nil)
}

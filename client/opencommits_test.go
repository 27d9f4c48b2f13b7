package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestACallThatSettlesACommitCountsFromItsFirstSend(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	first, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var down atomic.Bool
	onTransactions(cluster, func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		giveUp()
		if down.Load() {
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
	c.AgeCommit("k", 10*time.Minute-200*time.Millisecond)
	wantTooLate(commit(t.Context(), 1))
	down.Store(false)
	wantTooLate(commit(t.Context(), 1))
	c.AgeCommit("k", 48*time.Hour)
	wantTooLate(commit(t.Context(), 1))
	must.Equal(t, "another transaction with that key", commit(t.Context(), 2), nil)

	c.AgeCommit("k", 9*time.Minute+time.Second)
	must.Equal(t, "a call that is in time", commit(t.Context(), 1), nil)
	must.Equal(t, "the transactions that are remembered", c.OpenCommits(), 0)
}

func TestAnotherProcessDoesNotRepeatACommitThatMayBeForgotten(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		var arrived atomic.Int32
		onTransactions(cluster, func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			arrived.Add(1)
			serve(w, r)
		})
		commit := func(stored string) error {
			c := cluster.Client(t, client.Config{})
			defer c.Close()
			_, err := c.CommitWithKey(t.Context(), stored, client.Delete("ledger", key(1)))
			return err
		}
		stored := client.NewIdempotencyKey()
		must.Do(commit(stored))
		time.Sleep(base.RepeatWindow - time.Second)
		must.Do(commit(stored))
		time.Sleep(2 * time.Second)
		err := commit(stored)
		must.Equal(t, "the late repeat, and what was sent", []any{client.CodeOf(err), errors.Is(err, client.ErrTooLate), arrived.Load()}, []any{client.OutcomeUnknown, true, int32(2)})
		must.Do(commit("ORDER@7"))
	})
}

func TestACallThatOverlapsTheFirstCountsFromItsFirstSend(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	arrived := make(chan struct{})
	onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if attempt == 1 {
			close(arrived)
			fake.Hang(r)
		}
		serve(w, r)
	})
	c := cluster.Client(t, client.Config{RetryFor: time.Minute})
	commit := func(ctx context.Context) base.Code {
		_, err := c.CommitWithKey(ctx, "k", client.Delete("ledger", key(1)))
		return client.CodeOf(err)
	}
	ctx, giveUp := context.WithCancel(t.Context())
	first := make(chan base.Code)
	go func() { first <- commit(ctx) }()
	<-arrived
	c.AgeCommit("k", 11*time.Minute)
	second := commit(t.Context())
	giveUp()
	must.Equal(t, "the two calls", []base.Code{<-first, second}, []base.Code{client.OutcomeUnknown, client.OutcomeUnknown})
}

func TestNoRepeatDeniesACommitThatIsInDoubt(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if attempt == 1 {
				fake.LoseAnswer(r, serve)
			}
			fake.Refuse(w, base.Errorf(base.Unavailable, "no leader"))
		})
		c := cluster.Client(t, client.Config{RetryFor: time.Second})
		ended, end := context.WithCancel(t.Context())
		end()
		for _, ctx := range []context.Context{t.Context(), t.Context(), ended} {
			_, err := c.CommitWithKey(ctx, "k", client.Delete("ledger", key(1)))
			must.Equal(t, "the code", client.CodeOf(err), client.OutcomeUnknown)
		}
		_, err := c.Commit(t.Context(), client.Delete("ledger", key(1)))
		must.Equal(t, "another's code, and what is remembered", []any{client.CodeOf(err), c.OpenCommits()}, []any{client.Unavailable, 1})
	})
}

// Every duplicate of the transaction is refused for the size of the rows that it replaces, and the first refusal is lost.
func TestATransactionThatIsTooLargeSettlesAfterALostAnswer(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		refuse := func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(base.SettledHeader, "true")
			fake.Refuse(w, base.Errorf(base.TooLarge, "the rows that it replaces are too long"))
		}
		onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
			if attempt == 1 {
				fake.LoseAnswer(r, refuse)
			}
			refuse(w, r)
		})
		c := cluster.Client(t, client.Config{RetryFor: time.Second})
		_, err := c.Commit(t.Context(), client.Delete("ledger", key(1)))
		must.Equal(t, "the code, and what is remembered", []any{client.CodeOf(err), c.OpenCommits()}, []any{client.TooLarge, 0})
	})
}

package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
)

func key(id int) json.RawMessage { return fmt.Appendf(nil, `{"id":%d}`, id) }

// readFrom reads a row and returns the node that answered.
func readFrom(t *testing.T, c *client.Client, id int) (node int) {
	t.Helper()
	row, err := c.Get(t.Context(), "ledger", key(id))
	if err != nil {
		t.Fatal(err)
	}
	var got int
	if _, err := fmt.Sscanf(string(row.Row), `{"id":%d,"memo":"from node %d"}`, &got, &node); err != nil || got != id || row.Version != 7 {
		t.Fatalf("row %d is %s at version %d", id, row.Row, row.Version)
	}
	return node
}

// awaitRoutes returns once reads reach every leader directly.
func awaitRoutes(t *testing.T, c *client.Client, nodes int) {
	t.Helper()
	deadline := time.Now().Add(20 * time.Second)
	for node := range nodes {
		for readFrom(t, c, node*fake.RowsPerRange) != node {
			if time.Now().After(deadline) {
				t.Fatalf("reads never reached node %d", node)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// onTransactions applies a fault to transactions only, numbering them from 1.
func onTransactions(cluster *fake.Cluster, fault func(attempt int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc)) {
	var attempts atomic.Int32
	cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.URL.Path == "/v1/txn" {
			fault(int(attempts.Add(1)), w, r, serve)
		} else {
			serve(w, r)
		}
	})
}

func TestCallsGoToTheLeader(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 3)
		c := cluster.Client(t, client.Config{})
		awaitRoutes(t, c, 3)
		for id, want := range map[int]int{0: 0, 99: 0, 100: 1, 199: 1, 200: 2, 299: 2} {
			if got := readFrom(t, c, id); got != want {
				t.Errorf("row %d was read from node %d, want %d", id, got, want)
			}
		}

		var servedBy atomic.Int32
		cluster.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if r.Method == http.MethodPost {
				servedBy.Store(int32(node))
			}
			serve(w, r)
		})
		_, err := c.Commit(t.Context(), client.Put("ledger", []byte(`{"memo":"x","id":250}`)), client.Delete("ledger", key(1)))
		if err != nil || servedBy.Load() != 2 {
			t.Errorf("the transaction went to node %d (%v), want its first key's leader, 2", servedBy.Load(), err)
		}
	})
}

func TestABusyLeaderIsSparedTheCoordinating(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 3)
		c := cluster.Client(t, client.Config{})
		awaitRoutes(t, c, 3)
		arrived, release := make(chan int), make(chan struct{})
		cluster.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if r.Method == http.MethodPost {
				arrived <- node
				<-release
			}
			serve(w, r)
		})
		var commits sync.WaitGroup
		var nodes []int
		for range 9 {
			commits.Go(func() {
				if _, err := c.Commit(t.Context(), client.Delete("ledger", key(1)), client.Delete("ledger", key(250))); err != nil {
					t.Error(err)
				}
			})
			nodes = append(nodes, <-arrived)
		}
		close(release)
		commits.Wait()
		if want := []int{0, 0, 0, 0, 0, 2, 2, 2, 0}; !slices.Equal(nodes, want) {
			t.Errorf("the transactions went to nodes %v, want %v", nodes, want)
		}
	})
}

func TestOnlyTheGivenURLNeedsToWork(t *testing.T) {
	t.Parallel()
	t.Run("others cannot be reached", func(t *testing.T) {
		cluster := fake.New(t, 3)
		c := cluster.Client(t, client.Config{DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr != cluster.Nodes[0].Listener.Addr().String() {
				<-ctx.Done()
			}
			return cluster.Dial(ctx, network, addr)
		}, OnRetry: func(err error, _ time.Duration) {
			if !strings.Contains(err.Error(), cluster.Nodes[0].URL) {
				t.Errorf("a call was spent on finding out: %v", err)
			}
		}})
		for id := range 300 {
			if node := readFrom(t, c, id); node != 0 {
				t.Fatalf("node %d answered", node)
			}
		}
	})
	t.Run("others belong to another cluster", func(t *testing.T) {
		cluster := fake.New(t, 2)
		c := cluster.Client(t, client.Config{})
		awaitRoutes(t, c, 2)
		cluster.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if node == 1 {
				r.Header.Del("Authorization")
			}
			serve(w, r)
		})
		if node := readFrom(t, c, 150); node != 0 {
			t.Fatalf("node %d answered", node)
		}
	})
}

func TestKeyIsNotSentInPlainTextToLearnedNodes(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 2)
	front := httptest.NewTLSServer(cluster.Nodes[0].Config.Handler)
	defer front.Close()
	cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.TLS == nil {
			t.Errorf("%s came in plain text", r.URL)
		}
		serve(w, r)
	})
	c := cluster.Client(t, client.Config{URLs: []string{front.URL}, Transport: front.Client().Transport})
	for range 200 {
		readFrom(t, c, 150)
	}
}

func TestPlainHTTPToATLSNodeIsExplained(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	front := httptest.NewTLSServer(cluster.Nodes[0].Config.Handler)
	defer front.Close()
	c := cluster.Client(t, client.Config{URLs: []string{"http://" + front.Listener.Addr().String()}})
	if _, err := c.Exports(t.Context()); err == nil || !strings.Contains(err.Error(), "use https://") {
		t.Errorf("got %v", err)
	}
}

func TestAPausedNodeIsLeft(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*client.Client) error{
		"read": func(c *client.Client) error { _, err := c.Get(t.Context(), "ledger", key(150)); return err },
		"write": func(c *client.Client) error {
			_, err := c.Commit(t.Context(), client.Delete("ledger", key(150)))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fake.New(t, 2)
			c := cluster.Client(t, client.Config{RetryFor: 20 * time.Second})
			awaitRoutes(t, c, 2)
			var stuck atomic.Int32
			paused, resume := context.WithCancel(t.Context())
			defer resume()
			cluster.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				if node == 1 {
					if r.URL.Path == "/v1/txn" || strings.HasSuffix(r.URL.Path, "/row") {
						stuck.Add(1)
					}
					<-paused.Done()
				}
				serve(w, r)
			})
			for range 20 {
				if err := call(c); err != nil {
					t.Fatal(err)
				}
			}
			if stuck.Load() != 1 {
				t.Errorf("%d calls went to the paused node, want only the first", stuck.Load())
			}
			resume()
			awaitRoutes(t, c, 2)
		})
	}
}

func TestALongTransactionOnALiveNodeIsNotRepeated(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 2)
		onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if attempt > 1 {
				t.Error("it was sent again")
			}
			time.Sleep(1200 * time.Millisecond)
			serve(w, r)
		})
		if _, err := cluster.Client(t, client.Config{}).Commit(t.Context(), client.Delete("ledger", key(1))); err != nil {
			t.Fatal(err)
		}
	})
}

func TestANodeThatCommitsOthersKeepsATransactionThoughItsProbesAreLate(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		c := cluster.Client(t, client.Config{})
		var copies atomic.Int32
		cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			switch {
			case r.URL.Path == "/healthz":
				fake.Hang(r)
			case r.Header.Get("Idempotency-Key") == "slow" && copies.Add(1) == 1:
				time.Sleep(1200 * time.Millisecond)
			}
			serve(w, r)
		})
		slow := make(chan error)
		go func() {
			_, err := c.CommitWithKey(t.Context(), "slow", client.Delete("ledger", key(1)))
			slow <- err
		}()
		for {
			select {
			case err := <-slow:
				if err != nil || copies.Load() != 1 {
					t.Errorf("it was sent %d times, and ended with error %v", copies.Load(), err)
				}
				return
			case <-time.After(time.Millisecond):
				if _, err := c.Commit(t.Context(), client.Delete("ledger", key(2))); err != nil {
					t.Error(err)
				}
			}
		}
	})
}

func TestALostAnswerAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 2)
	onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if attempt%3 != 0 {
			fake.LoseAnswer(r, serve)
		}
		serve(w, r)
	})
	c := cluster.Client(t, client.Config{})
	for want := 1; want <= 5; want++ {
		ts, err := c.Commit(t.Context(), client.Add("ledger", key(1), "balance", 5))
		if err != nil || int(ts) != want || cluster.Commits() != want {
			t.Fatalf("commit %d: timestamp %d, %d applied, error %v", want, ts, cluster.Commits(), err)
		}
	}
}

func TestWhatSettlesATransaction(t *testing.T) {
	const lost base.Code = "lost"
	for _, tc := range []struct{ first, then, want base.Code }{
		{base.BadRequest, "", base.BadRequest},
		{base.Unavailable, base.Unavailable, base.Unavailable},
		{base.Conflict, "", ""},
		{base.Busy, base.Forbidden, base.Forbidden},
		{base.OutcomeUnknown, "", ""},
		{base.OutcomeUnknown, base.ConditionFailed, base.ConditionFailed},
		{lost, base.Overflow, base.Overflow},
		{lost, base.Unavailable, base.OutcomeUnknown},
		{lost, base.Conflict, base.OutcomeUnknown},
		{lost, base.Unauthorized, base.OutcomeUnknown},
		{lost, base.TooLarge, base.OutcomeUnknown},
		{base.OutcomeUnknown, base.TableNotFound, base.OutcomeUnknown},
	} {
		t.Run(fmt.Sprintf("%s then %s", tc.first, tc.then), func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				cluster := fake.New(t, 1)
				onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
					code := tc.then
					if attempt == 1 {
						code = tc.first
					}
					switch code {
					case "":
						serve(w, r)
					case lost:
						fake.LoseAnswer(r, serve)
					default:
						fake.Refuse(w, base.Errorf(code, "no"))
					}
				})
				c := cluster.Client(t, client.Config{RetryFor: time.Second})
				_, err := c.CommitWithKey(t.Context(), "mine", client.Delete("ledger", key(1)))
				unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](err)
				if client.CodeOf(err) != tc.want || isUnknown != (tc.want == base.OutcomeUnknown) || (isUnknown && unknown.IdempotencyKey != "mine") {
					t.Errorf("got %q (%v), want %q", client.CodeOf(err), err, tc.want)
				}
			})
		})
	}
}

func TestCancellingASentTransactionLeavesItUnknown(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	onTransactions(cluster, func(_ int, _ http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
		cancel()
		fake.Hang(r)
	})
	_, err := cluster.Client(t, client.Config{}).Commit(ctx, client.Delete("ledger", key(1)))
	if client.CodeOf(err) != client.OutcomeUnknown || !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestARefusedConnectionWritesNothing(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		c := cluster.Client(t, client.Config{RetryFor: 100 * time.Millisecond, Transport: &http.Transport{DisableKeepAlives: true, DialContext: cluster.Dial}})
		readFrom(t, c, 1)
		cluster.Nodes[0].Close()
		if _, err := c.Commit(t.Context(), client.Delete("ledger", key(1))); client.CodeOf(err) != client.Unavailable {
			t.Errorf("got %v", err)
		}
	})
}

func TestRetryAfterIsHonoured(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 3)
	onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if attempt > 1 {
			serve(w, r)
			return
		}
		w.Header().Set("Retry-After", "1")
		fake.Refuse(w, base.Errorf(base.Busy, "later"))
	})
	start := time.Now()
	_, err := cluster.Client(t, client.Config{}).Commit(t.Context(), client.Delete("ledger", key(1)))
	if waited := time.Since(start); err != nil || waited < time.Second {
		t.Errorf("it came back after %s: %v", waited, err)
	}
}

func TestCallsThatCannotBeRepeated(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	var attempts atomic.Int32
	cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		switch {
		case r.Method == http.MethodGet:
			serve(w, r)
		case attempts.Add(1) <= 2:
			panic(http.ErrAbortHandler)
		default:
			fake.Refuse(w, base.Errorf(base.TableNotFound, "no such table"))
		}
	})
	c := cluster.Client(t, client.Config{})
	if _, err := c.CreateKey(t.Context(), client.Key{Name: "acme"}); client.CodeOf(err) != client.OutcomeUnknown || attempts.Load() != 1 {
		t.Errorf("creating a key took %d attempts and gave %v", attempts.Load(), err)
	}
	if err := c.DeleteTable(t.Context(), "old"); err != nil {
		t.Errorf("a delete that found its own first attempt done: %v", err)
	}
	if err := c.DeleteTable(t.Context(), "old"); client.CodeOf(err) != client.TableNotFound {
		t.Errorf("deleting an absent table: %v", err)
	}
}

func TestTransactionBody(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	bodies := make(chan []byte, 1)
	onTransactions(cluster, func(_ int, w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
		body, _ := io.ReadAll(r.Body)
		bodies <- body
		fmt.Fprint(w, `{"ts": "18446744073709551615"}`)
	})
	c := cluster.Client(t, client.Config{})
	ts, err := c.Commit(t.Context(),
		client.Put("ledger", key(1)).If(0), client.Add("ledger", key(2), `a"b`, -3), client.AddDecimal("other", key(3), "c", "2.50"))
	if err != nil || ts != 1<<64-1 {
		t.Fatal(ts, err)
	}
	want := `{"ops":[{"op":"put","table":"ledger","row":{"id":1},"if_version":"0"},` +
		`{"op":"add","table":"ledger","column":"a\"b","key":{"id":2},"delta":-3},` +
		`{"op":"add","table":"other","column":"c","key":{"id":3},"delta":"2.50"}]}`
	if got := string(<-bodies); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}

	_, err = c.Commit(t.Context(), client.Put("ledger", []byte(`{"id":1}},{"op":"delete","table":"ledger","key":{"id":2}`)))
	if client.CodeOf(err) != client.BadRequest || len(bodies) > 0 {
		t.Errorf("a row that is not one JSON value gave %v", err)
	}
}

func TestBadURLs(t *testing.T) {
	for _, url := range []string{"", "db1:7400", "ftp://db1", "http://", "http://db1/a//b", "http://db1/a b", "http://db1/../a", "http://db1?x"} {
		if _, err := client.New(client.Config{URLs: []string{url}}); err == nil {
			t.Errorf("%q was accepted", url)
		}
	}
}

// canned answers from memory, so that a benchmark sees only the client's own work.
type canned struct {
	http.RoundTripper
	path, body string
}

func (c canned) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != c.path {
		return c.RoundTripper.RoundTrip(r)
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(c.body)), Body: io.NopCloser(strings.NewReader(c.body))}, nil
}

func BenchmarkGet(b *testing.B) {
	answer := canned{http.DefaultTransport, "/v1/tables/ledger/row", `{"row":{"id":150,"memo":"rent"},"version":"7"}`}
	c, k := fake.New(b, 3).Client(b, client.Config{Transport: answer}), key(150)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Get(b.Context(), "ledger", k); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkCommit(b *testing.B) {
	c := fake.New(b, 3).Client(b, client.Config{Transport: canned{http.DefaultTransport, "/v1/txn", `{"ts":"7"}`}})
	ops := []client.Op{client.Add("ledger", key(150), "balance", -5), client.Add("ledger", key(7), "balance", 5)}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Commit(b.Context(), ops...); err != nil {
			b.Fatal(err)
		}
	}
}

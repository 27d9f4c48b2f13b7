package client_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

func page(status int, body string, headers ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		clear(w.Header())
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

var foreignPages = map[string]http.HandlerFunc{
	"404":              page(404, "<h1>Not Found</h1>"),
	"403":              page(403, "<h1>Forbidden</h1>"),
	"a gateway's JSON": page(404, `{"error": {"code": "table_not_found", "message": "no route"}}`),
	"200 in HTML":      page(200, "<h1>Back soon</h1>"),
	"200 in JSON":      page(200, `{"status": "maintenance"}`, "Content-Type", "application/json"),
	"200 and empty":    page(200, ""),
	"503":              page(503, "<h1>Back soon</h1>"),
	"504":              page(504, "<h1>Gateway Time-out</h1>"),
	"a redirect":       page(302, "", "Location", "/maintenance.html"),
}

func TestEveryCallOutlastsAProxysOwnAnswers(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	for name, foreign := range foreignPages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fake.New(t, 1)
			want := cluster.SetPieces(fake.Pieces(1, 2, 1000))
			var mu sync.Mutex
			seen := map[string]int{}
			cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				mu.Lock()
				seen[r.Method+r.RequestURI]++
				early := seen[r.Method+r.RequestURI] <= 4 // more often than a piece may be wrong
				mu.Unlock()
				if early {
					serve = foreign
				}
				serve(w, r)
			})
			c, ctx := cluster.Client(t, client.Config{}), t.Context()
			readFrom(t, c, 1)
			must.Equal(t, "the commit's timestamp", must.Get(c.Commit(ctx, client.Delete("ledger", key(1)))), 1)
			export := must.Get(c.CreateExport(ctx, client.ExportRequest{Table: "ledger"}))
			var got bytes.Buffer
			must.Do(c.Download(ctx, export, &got, client.DownloadOptions{}))
			must.Equal(t, "the download", got.Bytes(), want)
			must.Do(c.ConfirmProgress(ctx, export.ID, 5))
			must.Do(c.DeleteExport(ctx, export.ID))
			ended := cluster.Exports()[0]
			must.Equal(t, "the export", []any{ended.State, ended.ConfirmedBytes}, []any{"released", int64(5)})
		})
	}
}

func TestACommitBehindAProxysOwnAnswerIsUnknown(t *testing.T) {
	t.Parallel()
	for name, foreign := range foreignPages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fake.New(t, 1)
			onTransactions(cluster, func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
				serve(httptest.NewRecorder(), r)
				foreign(w, r)
			})
			_, err := cluster.Client(t, client.Config{RetryFor: 200 * time.Millisecond}).Commit(t.Context(), client.Delete("ledger", key(1)))
			if client.CodeOf(err) != client.OutcomeUnknown || cluster.Commits() != 1 {
				t.Errorf("%d were applied, and the error is %v", cluster.Commits(), err)
			}
		})
	}
}

func TestAProxysSizeLimitIsFinal(t *testing.T) {
	t.Parallel()
	cluster := fake.New(t, 1)
	onTransactions(cluster, func(attempt int, w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
		if attempt > 1 {
			t.Error("it was sent again")
		}
		page(413, "<h1>Too large</h1>")(w, r)
	})
	_, err := cluster.Client(t, client.Config{}).Commit(t.Context(), client.Delete("ledger", key(1)))
	if client.CodeOf(err) != client.TooLarge || !strings.Contains(err.Error(), "proxy") {
		t.Errorf("got %v", err)
	}
}

func TestAWrongURLIsNamed(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		cluster := fake.New(t, 1)
		other := cluster.Serve(foreignPages["200 in HTML"])
		defer other.Close()
		c := cluster.Client(t, client.Config{URLs: []string{other.URL + "/wiki"}, RetryFor: 200 * time.Millisecond})
		_, err := c.Exports(t.Context())
		if !errors.Is(err, client.ErrNoContact) || !strings.Contains(err.Error(), other.URL+"/wiki answered 200 OK, and not as a Tidemark node does") {
			t.Errorf("got %v", err)
		}
	})
}

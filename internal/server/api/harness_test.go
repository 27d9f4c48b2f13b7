package api

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/server/listener"
	"github.com/quarrytide/tidemark/internal/server/signing"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

var (
	testSecret = []byte("a secret for tests only")
	smallTable = exporttest.Options{Nodes: 3, Replicas: 1, Rows: 200, RowsPerPiece: 10, CacheBytes: 1 << 30}
)

// node is a server on a socket, with an admin key. Every exchange is checked against openapi.yaml.
type node struct {
	t       testing.TB
	server  *server
	web     *httptest.Server
	cluster *fakeCluster
	data    *exporttest.Cluster
	key     string
	log     *syncBuffer
	reads   *atomic.Int64 // that were observed
}

type syncBuffer struct {
	mu sync.Mutex
	b  bytes.Buffer
}

func (s *syncBuffer) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.b.Write(p)
}

func (s *syncBuffer) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.b.String()
}

func startNode(t testing.TB, o exporttest.Options) *node {
	n := &node{t: t, data: exporttest.Start(t, o), log: new(syncBuffer), reads: new(atomic.Int64)}
	n.cluster = &fakeCluster{Node: n.data.Nodes[0], data: n.data}
	logger := slog.New(slog.NewTextHandler(n.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	n.server = New(Config{
		Cluster: n.cluster, Exports: n.cluster.Service, Secret: testSecret, Logger: logger,
		Metrics: prometheus.NewRegistry(), ObserveRead: func(time.Duration) { n.reads.Add(1) },
		Governor: &n.cluster.Governor,
	}).(*server)
	n.web = httptest.NewUnstartedServer(nil)
	n.web.Config = listener.NewServer(n.server, logger, listener.ConnectionLimit(), memory.Scale{})
	n.web.Listener = listener.WithHalfClose(rawListener{n.web.Listener})
	n.web.Start()
	t.Cleanup(n.web.Close)
	n.data.Change(func(c *meta.Catalog) { c.Nodes[0].URL = n.web.URL })
	n.key = decoded[client.Key](n.as(signing.InitProof(testSecret)).do("POST", "/v1/init", "").want(201)).Key
	return n
}

// as returns the node as seen with another key, or with none.
func (n *node) as(key string) *node {
	other := *n
	other.key = key
	return &other
}

func (n *node) withNewKey(request string) *node {
	return n.as(decoded[client.Key](n.do("POST", "/v1/keys", request).want(201)).Key)
}

func (n *node) export(format string) client.Export {
	return decoded[client.Export](n.do("POST", "/v1/exports", `{"table":"ledger","format":"`+format+`"}`).want(201))
}

// dated returns the headers of a request that has an id and the present date.
func dated(idempotencyKey string) []string {
	return []string{idempotencyHeader, idempotencyKey, base.SentHeader, fakeNow.Header()}
}

// delete deletes a table, a key, a snapshot or a schedule.
func (n *node) delete(path string) response {
	n.t.Helper()
	return n.do("DELETE", path, "", dated(rand.Text())...)
}

type response struct {
	t      testing.TB
	asked  string
	status int
	header http.Header
	body   []byte
}

// do sends a request to a path or a URL. headers alternates names and values.
func (n *node) do(method, target, body string, headers ...string) response {
	n.t.Helper()
	req, err := http.NewRequest(method, n.web.URL+strings.TrimPrefix(target, n.web.URL), strings.NewReader(body))
	if err != nil {
		n.t.Fatal(err)
	}
	if n.key != "" {
		req.Header.Set("Authorization", "Bearer "+n.key)
	}
	req.Header.Set("Accept-Encoding", "identity")
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := n.web.Client().Transport.RoundTrip(req)
	if err != nil {
		n.t.Fatal(err)
	}
	defer resp.Body.Close()
	r := response{t: n.t, asked: method + " " + target + " " + body[:min(len(body), 200)] + strings.Join(headers, " "), status: resp.StatusCode, header: resp.Header}
	if r.body, err = io.ReadAll(resp.Body); err != nil {
		n.t.Fatalf("%s: %v", r.asked, err)
	}
	checkAgainstSpec(req, r)
	return r
}

// open starts a download, and leaves its body unread.
func (n *node) open(ctx context.Context, url, encoding string) io.Reader {
	n.t.Helper()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		n.t.Fatal(err)
	}
	req.Header.Set("Accept-Encoding", encoding)
	resp, err := n.web.Client().Do(req) //nolint:bodyclose // the clean-up does
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { _ = resp.Body.Close() })
	return resp.Body
}

func (r response) want(status int) response {
	r.t.Helper()
	if r.status != status {
		r.t.Fatalf("%s: got %d %.300s, want %d", r.asked, r.status, r.body, status)
	}
	return r
}

func (r response) wantBody(want []byte) response {
	r.t.Helper()
	if !bytes.Equal(r.body, want) {
		r.t.Errorf("%s: got %d bytes, %.100q; want %d, %.100q", r.asked, len(r.body), r.body, len(want), want)
	}
	return r
}

func (r response) wantHeader(name, want string) response {
	r.t.Helper()
	if got := r.header.Get(name); got != want {
		r.t.Errorf("%s: %s is %q, want %q", r.asked, name, got, want)
	}
	return r
}

// wantError checks the status, both copies of the code, and that the message holds some words.
func (r response) wantError(status int, code base.Code, words string) response {
	r.t.Helper()
	e := decoded[struct{ Error base.Error }](r.want(status).wantHeader("Tidemark-Error", string(code))).Error
	if e.Code != code || !strings.Contains(e.Message, words) {
		r.t.Errorf("%s: got %+v, want %s with %q", r.asked, e, code, words)
	}
	return r
}

func decoded[T any](r response) (v T) {
	r.t.Helper()
	if err := json.Unmarshal(r.body, &v); err != nil {
		r.t.Fatalf("%s: %v in %.300s", r.asked, err, r.body)
	}
	return v
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw that %s", what)
		}
	}
}

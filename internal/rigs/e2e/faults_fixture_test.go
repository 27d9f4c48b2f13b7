package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// longTestsVariable names the environment variable that turns on the tests that take minutes.
const longTestsVariable = "TIDEMARK_LONG_TESTS"

func needLongTests(t *testing.T) {
	t.Helper()
	if os.Getenv(longTestsVariable) == "" {
		t.Skipf("set %s=1 to run this", longTestsVariable)
	}
}

// rig is a cluster to break, with a table "t" of four ranges.
type rig struct {
	*localcluster.Cluster
	t    *testing.T
	file string // the table's first content
}

func newRig(t *testing.T, nodes int, nodeFlags ...string) *rig {
	t.Helper()
	return rigOn(t, startCluster(t, nodes, nodeFlags...))
}

func rigOn(t *testing.T, cluster *localcluster.Cluster) *rig {
	t.Helper()
	r := &rig{Cluster: cluster, t: t}
	r.file = createAccounts(r.via(), "t")
	r.awaitWhole()
	return r
}

// via returns a caller for some nodes, or for all that run.
func (r *rig) via(nodes ...*localcluster.Node) caller {
	if len(nodes) == 0 {
		nodes = r.running()
	}
	c := newCaller(r.t, r.Cluster)
	c.urls = nil
	for _, n := range nodes {
		c.urls = append(c.urls, n.URL)
	}
	return c
}

func (r *rig) running() []*localcluster.Node {
	return slices.DeleteFunc(r.Nodes(), func(n *localcluster.Node) bool { return n.PID() == 0 })
}

// narrow has small receive buffers, so that a download that is not read stays in mid-body.
var narrow = &http.Transport{DisableKeepAlives: true, ExpectContinueTimeout: time.Minute, DialContext: (&net.Dialer{
	Control: func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10) })
	},
}).DialContext}

func (r *rig) open(ctx context.Context, n *localcluster.Node, method, path, body string, headers ...string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, n.URL+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+r.AdminKey())
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	return sendDated(narrow, req)
}

// try makes a call that may fail. The answer has status 0 if none came, and as much of the body as did.
func (r *rig) try(limit time.Duration, n *localcluster.Node, method, path, body string, headers ...string) (answer, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), limit)
	defer cancel()
	a := answer{t: r.t, asked: method + " " + n.URL + path}
	resp, err := r.open(ctx, n, method, path, body, headers...)
	if err != nil {
		return a, err
	}
	defer resp.Body.Close()
	got, err := io.ReadAll(resp.Body)
	a.status, a.header, a.body = resp.StatusCode, resp.Header, string(got)
	return a, err
}

func notYet(a answer) bool { return slices.Contains([]int{0, 429, 503, 504}, a.status) }

// insist repeats a call at one node for as long as it is told to.
func (r *rig) insist(n *localcluster.Node, method, path, body string) (a answer) {
	r.t.Helper()
	repeat := fmt.Sprint(time.Now().UnixNano())
	await(r.t, fmt.Sprintf("an answer to %s %s%s", method, n.URL, path), func() bool {
		var err error
		a, err = r.try(15*time.Second, n, method, path, body, "Idempotency-Key", repeat)
		return err == nil && !notYet(a)
	})
	return a
}

// export creates an export, and returns the path of its download.
func (r *rig) export(settings string) string {
	r.t.Helper()
	return pathOf(r.insist(r.running()[0], http.MethodPost, "/v1/exports", `{"table":"t"`+settings+`}`).is(201))
}

func accountsAt(balance int) string {
	var file strings.Builder
	for id := range accountRows {
		fmt.Fprintf(&file, `{"id":%d,"balance":%d,"memo":"%0200d"}`+"\n", id, balance, id)
	}
	return file.String()
}

// addToAll is a transaction that raises every balance by one. Unlike a put, it shows if it is applied twice.
func addToAll() string {
	ops := make([]string, accountRows)
	for id := range ops {
		ops[id] = addOp("t", id, 1)
	}
	return txnBody(ops...)
}

func (r *rig) raiseBalances() {
	r.t.Helper()
	r.insist(r.running()[0], http.MethodPost, "/v1/txn", addToAll()).is(200)
}

// serves checks that every running node gives a download these bytes.
func (r *rig) serves(path, want string) {
	r.t.Helper()
	for _, n := range r.running() {
		r.insist(n, http.MethodGet, path, "").is(200).holds(want)
	}
}

// holdsBalances checks the whole table as it is now.
func (r *rig) holdsBalances(balance int) {
	r.t.Helper()
	path := r.export("")
	r.serves(path, accountsAt(balance))
	r.insist(r.running()[0], http.MethodDelete, path, "").is(204)
}

type clusterStatus struct {
	Nodes []struct {
		ID, Replicas int
		URL, State   string
		Oracle       bool
	}
	UnderReplicated int `json:"under_replicated"`
	Snapshots       int
	HistoryBytes    int `json:"history_bytes"`
	CacheBytes      int `json:"cache_bytes"`
}

func (r *rig) status() (s clusterStatus) {
	r.t.Helper()
	noError(r.t, json.Unmarshal([]byte(r.insist(r.running()[0], http.MethodGet, "/v1/status", "").is(200).body), &s))
	return s
}

// storeID returns the id under which the cluster knows a node's data, or 0.
func (r *rig) storeID(n *localcluster.Node) int {
	for _, known := range r.status().Nodes {
		if known.URL == n.URL {
			return known.ID
		}
	}
	return 0
}

// awaitWhole waits until the running nodes are the cluster, and have long enough had every replica.
func (r *rig) awaitWhole() {
	r.t.Helper()
	for _, n := range r.running() {
		noError(r.t, n.WaitReady(r.t.Context()))
	}
	since := time.Now()
	await(r.t, "full replication", func() bool {
		s := r.status()
		whole := s.UnderReplicated == 0 && len(s.Nodes) == len(r.running())
		for _, n := range s.Nodes {
			whole = whole && n.State == "up"
		}
		if !whole {
			since = time.Now()
		}
		return time.Since(since) > time.Second
	})
}

func (r *rig) awaitClean() {
	r.t.Helper()
	var s clusterStatus
	for deadline := time.Now().Add(60 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		s = r.status()
		if s.Snapshots == 0 && s.HistoryBytes == 0 && s.CacheBytes == 0 {
			return
		}
	}
	r.t.Fatalf("a minute after the last export ended, the status is %+v", s)
}

func killNodes(nodes ...*localcluster.Node) {
	_ = localcluster.KillTogether(nodes...) // it fails only for one that is dead already
}

// revive starts every node that is not running.
func (r *rig) revive() {
	r.t.Helper()
	for _, n := range r.Nodes() {
		if n.PID() == 0 {
			noError(r.t, n.Start())
		}
	}
	r.awaitWhole()
}

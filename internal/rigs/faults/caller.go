package faults

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// A request that meets silence is given up after firstTimeout, and each repeat gets that much longer.
	firstTimeout = time.Second
	maxTimeout   = 10 * time.Second
	retryPause   = 20 * time.Millisecond
)

// caller speaks plain HTTP to a cluster. It shares no code with the product's client.
type caller struct {
	key       string
	pause     time.Duration // between two tries
	record    *history.Recorder
	transport *http.Transport
	dates     Dates

	mu    sync.Mutex
	nodes []string

	backupEnd atomic.Int64 // by the record's clock; zero if no backup has begun
}

func newCaller(urls []string, key string, record *history.Recorder) *caller {
	return &caller{key: key, pause: retryPause, record: record, nodes: urls, transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}}
}

func (c *caller) setNodes(urls []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes = urls
}

// shuffledNodes returns the nodes in a random order.
func (c *caller) shuffledNodes() []string {
	c.mu.Lock()
	nodes := slices.Clone(c.nodes)
	c.mu.Unlock()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

type request struct {
	method, path string
	body         []byte
	header       http.Header
	into         any  // takes a 2xx's JSON
	pins         bool // it asks for a new instant
}

// open sends a request. It returns a response, for the caller to close, only if that is a 2xx.
func (c *caller) open(ctx context.Context, node string, r request) (call history.Call, _ *http.Response) {
	call.Node, call.Start = node, c.record.Now()
	defer func() { call.End = c.record.Now() }()
	// Without a way to rewind the body, net/http cannot repeat a request unrecorded.
	req, err := http.NewRequestWithContext(ctx, cmp.Or(r.method, http.MethodGet), node+r.path, bytes.NewReader(r.body))
	if err != nil {
		call.Message = err.Error()
		return call, nil
	}
	req.GetBody = nil
	if r.header != nil {
		req.Header = r.header.Clone()
	}
	req.Header.Set("Authorization", "Bearer "+c.key)
	if err := c.dates.refresh(c.transport, node, req); err != nil {
		call.Message = err.Error()
		return call, nil
	}
	c.dates.Stamp(req)
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		call.Message = err.Error()
		return call, nil
	}
	c.dates.Note(resp)
	if resp.StatusCode == http.StatusAccepted && (r.method == http.MethodDelete || r.method == http.MethodPatch) {
		call.Code = history.Pending
	}
	call.Status = resp.StatusCode
	if call.OK() {
		return call, resp
	}
	defer resp.Body.Close()
	var answer struct {
		Error struct{ Message, Reason string }
	}
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		call.Status, call.Message = 0, err.Error()
		return call, nil
	}
	_ = json.Unmarshal(body, &answer) // a refused download has no body
	call.Code, call.Reason, call.Message = resp.Header.Get("Tidemark-Error"), answer.Error.Reason, answer.Error.Message
	return call, nil
}

// once sends a request to one node. An answer that is cut short counts as none.
func (c *caller) once(ctx context.Context, node string, timeout time.Duration, r request) history.Call {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call, resp := c.open(ctx, node, r)
	if resp == nil {
		return call
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && r.into != nil {
		err = json.Unmarshal(body, r.into)
	}
	call.End = c.record.Now()
	if err != nil {
		call.Status, call.Message = 0, err.Error()
	}
	return call
}

// rounds yields node after node, with a timeout for each, until ctx ends.
func (c *caller) rounds(ctx context.Context) func(yield func(string, time.Duration) bool) {
	return func(yield func(string, time.Duration) bool) {
		for timeout := firstTimeout; ctx.Err() == nil; {
			for _, node := range c.shuffledNodes() {
				began := time.Now()
				if !yield(node, timeout) || !sleep(ctx, c.pause) {
					return
				}
				if time.Since(began) >= timeout {
					timeout = min(timeout+firstTimeout, maxTimeout)
				}
			}
		}
	}
}

// insist repeats a request until its answer is final or ctx ends. The span covers all tries.
func (c *caller) insist(ctx context.Context, r request) (call history.Call) {
	start := c.record.Now()
	if tries := c.persistPastBackup(ctx, r); len(tries) > 0 {
		call = tries[len(tries)-1]
		if r.pins {
			c.record.Add(history.Event{Pin: tries})
		}
	}
	call.Start = start
	return call
}

// persist is insist that returns every try.
func (c *caller) persist(ctx context.Context, r request) (tries []history.Call) {
	for node, timeout := range c.rounds(ctx) {
		call := c.once(ctx, node, timeout, r)
		tries = append(tries, call)
		if call.Final() {
			break
		}
	}
	return tries
}

// must is insist for a request that has to succeed.
func (c *caller) must(ctx context.Context, r request) (history.Call, bool) {
	call := c.insist(ctx, r)
	if !call.OK() {
		c.complain(r, call)
	}
	return call, call.OK()
}

func (c *caller) complain(r request, call history.Call) {
	promise := history.Progress
	if call.Final() {
		promise = history.KnownAnswers
	}
	c.record.Complain(promise, "%s %s %s: %v", r.method, r.path, r.body, call)
}

// status is the answer to GET /v1/status.
type status struct {
	Nodes []struct {
		ID         int
		URL, State string
		Oracle     bool
		Replicas   int
	}
	ClusterVersion  base.Version `json:"cluster_version"`
	Ranges          int
	UnderReplicated int `json:"under_replicated"`
	Snapshots       int
	HistoryBytes    int64 `json:"history_bytes"`
	CacheBytes      int64 `json:"cache_bytes"`
}

func (c *caller) status(ctx context.Context) (s status, ok bool) {
	ok = c.insist(ctx, request{path: "/v1/status", into: &s}).OK()
	return s, ok
}

// sleep waits, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool { return wait.For(ctx, d) == nil }

// between returns a duration from lo up to hi.
func between(rng *rand.Rand, lo, hi time.Duration) time.Duration {
	return lo + time.Duration(rng.Int64N(int64(hi-lo)))
}

package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// readPatience is how long a point read waits before it tries another node.
	readPatience = 300 * time.Millisecond
	// checkAfter is how long any other call waits before it probes its node, and then for the probe.
	checkAfter = 350 * time.Millisecond
	// silenceLimit is a little more than the longest time for which a working node sends nothing.
	silenceLimit = 35 * time.Second
	// A node says nothing until it has a call's body, and the socket hides how much of that has left. So a call is also given
	// the time that its body takes at slowUpload bytes a second, up to longestUpload, which is as long as a node waits for one.
	slowUpload, longestUpload = 8 << 10, time.Minute

	maxAnswerBytes = 256 << 20
)

var (
	errSilent = errors.New("no answer in time")
	// errHung is the silence of a call whose probes were answered. Behind a load balancer, other nodes answer those.
	errHung  = fmt.Errorf("%w, although probes were answered", errSilent)
	jsonType = []string{"application/json"}
)

// effect says what a call changes, and so how it may be retried.
type effect uint8

const (
	harmless   effect = iota // it changes nothing, or nothing that the caller must know of
	pointRead                // harmless, and so cheap that a slow attempt is simply dropped
	idempotent               // a repeat reports the first outcome
	deletion                 // a repeat finds nothing there
	once                     // a repeat would lose the first answer
)

// call is one request, however many attempts it takes.
type call struct {
	method         string
	path           string // escaped
	query          string
	body           []byte
	frame          stream.Frame // the same request, if a stream may carry it
	effect         effect
	idempotencyKey string
	repeatFor      time.Duration // if set, how long after an attempt the cluster is sure to recognise a repeat of it
	openCommit     *openCommit   // set for a commit
	ops            []Op          // likewise
	settled        bool          // an answer has given that commit's outcome
	lastCall       time.Time     // see [lastCall]
	unheard        []unheard
	metBacklog     bool          // an attempt has been refused as too many, or has found a stream full or silent
	admin          bool          // it changes the catalog or the membership, so it gets an idempotency key of its own
	ifMatch        string        // the etag of what it deletes, if it has one
	async          bool          // it creates exports, and can wait while they are preparing
	forBackup      bool          // see [ExportRequest]
	held           time.Duration // for so long, the node may wait for a better answer
	ofDownload     bool          // it is quick, and may take one of the many connections that a download has left idle
	rescue         bool          // a node that cannot serve may still answer it
	sent           string        // the date of the present attempt, if it has one
	firstSent      string        // that of the first attempt that may have been carried out, once there has been one
	began          base.Time     // by the cluster's clock; zero if its next attempt is to set it
	stalled        bool          // it is a commit that a stall of its node has held up
	authorization  []string      // nil: the client's key
	table          *routes       // set for calls that are routed by key
	key            []byte
	prefer         *node       // set for a call that one node answers best
	header         http.Header // of the last 2xx answer
	// accept reports whether the body of a 2xx is a node's answer to this call. If it is nil, the answer must be 204.
	accept func(body []byte) bool
	usable func(prefix []byte) bool // if set, accepts an answer that was cut short
}

// do makes attempts until one settles the call, and returns the answer's body.
func (c *Client) do(ctx context.Context, call *call) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ended(ctx)
	}
	retry := c.newRetrier()
	retry.budgeted, call.began = call.frame.Kind != 0, c.clock.now()
	uncertain, redated := false, false
	var pending error // the last answer that said so
	callersKey := call.idempotencyKey
	if call.admin {
		if err := c.readClock(ctx); err != nil {
			return nil, err
		}
		call.idempotencyKey = NewIdempotencyKey()
	}
	for {
		leader := call.table.leader(call.key)
		n := retry.pick(cmp.Or(call.prefer, leader))
		if n != leader {
			call.table.refreshSoon()
		}
		body, f := c.attemptInTurn(ctx, n, call, &retry)
		if retry.budgeted && (f == nil || f.settles || f.code == RowNotFound) {
			n.served.Add(1)
			c.budget.noteServed(retry.needed)
		}
		if f == nil {
			return body, nil
		}
		if f.uncertain || f.code == Pending {
			call.firstSent = cmp.Or(call.firstSent, call.sent)
		}
		if f.code == Conflict { // its date may be older than its table
			call.began = 0
		}
		if (f.code == Conflict && call.admin || f.code == base.PreconditionRequired) && !redated { // its date was wrong or missing, and the answer has the time
			redated = true
			continue
		}
		if f.settles || f.code == SnapshotExpired {
			return nil, f.err // these are decided after the idempotency record is checked
		}
		if uncertain && call.effect == deletion && isNotFound(f.code) {
			return nil, nil
		}
		if f.code == Pending {
			pending = f.err
		}
		uncertain = uncertain || (f.uncertain && call.effect >= idempotent)
		err := f.err
		// If a node did run the call although a proxy answered in its place, the repeat fails, and the outcome is reported as unknown.
		if ctx.Err() != nil {
			err = ended(ctx)
		} else if call.effect != once || !f.uncertain || f.foreign {
			err = retry.next(ctx, n, f)
		}
		if err == nil && call.tooLate() {
			uncertain, err = true, fmt.Errorf("%w: %w", ErrTooLate, f.err)
		}
		switch {
		case err == nil:
		case pending != nil && !errors.Is(err, pending):
			return nil, fmt.Errorf("%w; the wait for that ended: %w", pending, err)
		case pending == nil && uncertain:
			return nil, &UnknownOutcomeError{IdempotencyKey: callersKey, Last: err}
		default:
			return nil, err
		}
	}
}

func (c *Client) attempt(ctx context.Context, n *node, call *call, retry *retrier) ([]byte, *failure) {
	call.sent = c.clock.date(call)
	resp, end, f := c.streamOrDetour(ctx, n, call, retry)
	if resp == nil && f == nil {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer func() { end(ctx.Err() != nil) }()
		nearby := retry.nearbyPatience(call)
		patience := n.patience(nearby)
		watchdog := time.AfterFunc(call.held+patience, func() {
			if more := n.patience(nearby) - patience; more > 0 && wait.For(ctx, more) != nil { // its connection has shown that the node is far away
				return
			}
			if call.effect == pointRead || call.effect == once {
				cancel(errSilent)
			} else {
				c.watch(ctx, cancel, n, call, nearby)
			}
		})
		defer watchdog.Stop()
		if call.ofDownload {
			defer c.replaceIfStalled(ctx, cancel, retry)()
		}
		resp, f = c.roundTrip(n, c.request(ctx, n, call))
	}
	if f != nil {
		return nil, f
	}
	defer resp.Body.Close()
	c.clock.note(resp)
	return c.takeAnswer(n, call, resp)
}

// takeAnswer reads a node's answer to a call.
func (c *Client) takeAnswer(n *node, call *call, resp *http.Response) ([]byte, *failure) {
	if _, forwarded := resp.Header["Tidemark-Leader"]; forwarded {
		call.table.refreshSoon()
	}
	if resp.StatusCode/100 != 2 {
		return nil, refusal(n, resp)
	}
	call.header = resp.Header
	n.notePace(resp.Header)
	body, err := readAnswer(resp)
	if err != nil && (call.usable == nil || !call.usable(body)) {
		return nil, linkFailure(n, err)
	}
	if f := pendingAnswer(n, resp, body); f != nil {
		if call.accept != nil {
			call.accept(body) // the change has been made, and a new secret may never be shown again
		}
		return nil, f
	}
	if call.accept == nil && resp.StatusCode != http.StatusNoContent || call.accept != nil && !call.accept(body) {
		return nil, foreignAnswer(n, resp, body)
	}
	n.noteAnswer()
	if call.effect == idempotent {
		n.committed.Add(1)
	}
	return body, nil
}

// roundTrip sends a request to n, and returns the start of its answer.
//
// Whether the request may have been sent is learned from the transport's own account of its connections. The type of an error
// cannot tell: a cancelled request returns the cause that its caller chose, and TLS gives the same errors before and after a handshake.
func (c *Client) roundTrip(n *node, req *http.Request) (*http.Response, *failure) {
	var sought, connected atomic.Bool
	began := time.Now()
	trace := &httptrace.ClientTrace{
		GetConn: func(string) { sought.Store(true) },
		GotConn: func(conn httptrace.GotConnInfo) {
			connected.Store(true)
			if !conn.Reused && !conn.WasIdle {
				n.noteConnection(time.Since(began))
			}
		},
	}
	resp, err := c.nodes.exchange(n, req.WithContext(httptrace.WithClientTrace(req.Context(), trace)))
	switch other, isOther := errors.AsType[*otherClusterError](err); {
	case err == nil:
		return resp, nil
	case isOther:
		f := linkFailure(n, err)
		f.uncertain, f.foreign = !other.refused, true
		return nil, f
	case connected.Load():
		return nil, linkFailure(n, err)
	}
	f := connectFailure(n, err)
	f.uncertain = !sought.Load() // a caller's transport may give no account
	return nil, f
}

// nearbyPatience returns how long an attempt at a nearby node waits before it is given up, or its node is watched.
func (r *retrier) nearbyPatience(call *call) time.Duration {
	switch call.effect {
	case pointRead:
		return r.stretch(readPatience)
	case once:
		return silenceLimit
	}
	return r.stretch(checkAfter)
}

// uploadTime returns how long a body may take to reach a node.
func uploadTime(bytes int64) time.Duration {
	return min(time.Duration(bytes)*time.Second/slowUpload, longestUpload)
}

// watch cancels an attempt once its node stops answering probes. That tells a paused node
// from a long transaction, which a time limit could not. A node that commits others meanwhile
// is only busy, and sending all of its transactions again would make it busier.
func (c *Client) watch(ctx context.Context, cancel context.CancelCauseFunc, n *node, call *call, nearby time.Duration) {
	limit := time.After(silenceLimit + uploadTime(int64(len(call.body))))
	works := c.nodes.answers
	if call.rescue {
		works = c.nodes.runs
	}
	for {
		before, interval := n.committed.Load(), n.patience(nearby)
		answered := works(n, interval)
		if more := n.patience(nearby) - interval; !answered && more > 0 { // the first connection has only just been made
			answered = works(n, more)
		}
		if !answered && n.committed.Load() == before {
			break
		}
		select {
		case <-ctx.Done():
			return
		case <-limit:
			cancel(errHung)
			return
		case <-time.After(interval):
		}
	}
	cancel(errSilent)
}

// request builds an attempt. It sets no GetBody: with one, net/http would resend the request
// itself, and a later failure to connect would hide that the first send had gone out.
func (c *Client) request(ctx context.Context, n *node, call *call) *http.Request {
	path, _ := url.PathUnescape(call.path) // it was escaped by this package
	req := http.Request{
		Method: call.method,
		URL:    &url.URL{Scheme: n.url.Scheme, Host: n.url.Host, Path: n.url.Path + path, RawPath: n.url.Path + call.path, RawQuery: call.query},
		Header: http.Header{"Accept": jsonType},
	}
	if call.authorization != nil {
		req.Header["Authorization"] = call.authorization
	} else if c.authorization != nil {
		req.Header["Authorization"] = c.authorization
	}
	if call.idempotencyKey != "" {
		req.Header["Idempotency-Key"] = []string{call.idempotencyKey}
	}
	if call.ifMatch != "" {
		req.Header["If-Match"] = []string{call.ifMatch}
	}
	if call.forBackup {
		req.Header[base.BackupHeader] = []string{"true"}
	}
	if call.async {
		req.Header["Prefer"] = []string{"respond-async"}
	} else if call.held > 0 {
		req.Header["Prefer"] = []string{fmt.Sprintf("wait=%.0f", call.held.Seconds())}
	}
	if call.sent != "" {
		req.Header[base.SentHeader] = []string{call.sent}
	}
	if call.admin && call.sent != "" {
		req.Header[base.FirstSentHeader] = []string{cmp.Or(call.firstSent, call.sent)}
	}
	addTurn(ctx, req.Header)
	if call.body != nil {
		req.Header["Content-Type"] = jsonType
	}
	if call.body != nil || call.idempotencyKey != "" { // net/http would also resend a request that has such a key and no body
		req.Body, req.ContentLength = io.NopCloser(bytes.NewReader(call.body)), int64(len(call.body))
	}
	return req.WithContext(ctx)
}

func readAnswer(resp *http.Response) ([]byte, error) {
	if resp.ContentLength < 0 || resp.ContentLength > maxAnswerBytes {
		return io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxAnswerBytes))
	}
	body := make([]byte, resp.ContentLength)
	n, err := io.ReadFull(resp.Body, body)
	return body[:n], err
}

// exchange makes a call with in, unless nil, as its body, and decodes the answer.
func exchange[T any](ctx context.Context, c *Client, call call, in any) (T, error) {
	var out T
	call.accept = func(body []byte) bool {
		var decoded T
		if json.Unmarshal(body, &decoded) != nil || reflect.ValueOf(decoded).IsZero() { // JSON from something other than a node has none of the fields
			return false
		}
		out = decoded
		return true
	}
	err := c.send(ctx, call, in)
	return out, err
}

func (c *Client) send(ctx context.Context, call call, in any) error {
	if in != nil {
		var body bytes.Buffer
		encoder := json.NewEncoder(&body)
		encoder.SetEscapeHTML(false) // which would make six bytes of one, and could take the body over its limit
		if err := encoder.Encode(in); err != nil {
			return err
		}
		call.body = bytes.TrimSpace(body.Bytes())
	}
	_, err := c.do(ctx, &call)
	return err
}

func get[T any](ctx context.Context, c *Client, path, query string) (T, error) {
	return exchange[T](ctx, c, call{method: http.MethodGet, path: path, query: query}, nil)
}

func (c *Client) remove(ctx context.Context, path string) error {
	_, err := c.do(ctx, &call{method: http.MethodDelete, path: path, effect: deletion, admin: true})
	return err
}

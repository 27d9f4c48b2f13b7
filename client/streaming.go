package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A stream is only ever a shortcut: whenever none can take a call, the call is a plain request.
// Streams go only to the addresses that nodes have of their own. Through a load balancer,
// one would keep all of a client's calls on one node, even on one that had been cut off from the others.
const (
	// reopenAfter is the pause after a stream has ended, or has failed to open.
	reopenAfter = time.Second
	// plainFor is how long plain requests are used after an address has refused to upgrade,
	// and for the reads of a table that has had a row wide enough to hold up other answers.
	plainFor = time.Minute
	// mostDetours bounds the calls that go around a node's stream while it is opening, full or silent.
	// If each opened a connection, an overload would outlast its cause.
	mostDetours = 64
	// The others try the stream again every detourLook.
	detourLook = 50 * time.Millisecond
)

// streamTo returns the stream to a node. If there is none it returns nil, and opens one for later calls.
func (c *Client) streamTo(n *node) *streamConn {
	s := n.stream.Load()
	if s == nil && c.useStreams && n.own.Load() && n.streaming.CompareAndSwap(false, true) {
		go func() {
			if wait.For(c.background, c.runStream(n)) == nil {
				n.streaming.Store(false)
			}
		}()
	}
	return s
}

// runStream opens a stream and serves it until it ends. It returns how long to wait before opening another.
func (c *Client) runStream(n *node) time.Duration {
	ctx, cancel := context.WithTimeout(c.background, connectTimeout)
	defer cancel()
	req := c.request(ctx, n, &call{method: http.MethodGet, path: stream.Path})
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", stream.Protocol)
	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return reopenAfter
	}
	conn, upgraded := resp.Body.(io.ReadWriteCloser)
	if !upgraded || resp.StatusCode != http.StatusSwitchingProtocols || resp.Header.Get("Upgrade") != stream.Protocol {
		_ = resp.Body.Close()
		if resp.StatusCode == http.StatusServiceUnavailable {
			return reopenAfter
		}
		n.room.refused.Store(true)
		return plainFor
	}
	n.room.refused.Store(false)
	s := newStreamConn(conn)
	defer context.AfterFunc(c.background, s.retire)()
	n.stream.Store(s)
	defer n.stream.Store(nil)
	s.receive()
	return reopenAfter
}

// streamWaiter is what a caller waits on. It can be used again once its answer has come.
type streamWaiter struct {
	done  chan streamAnswer
	timer *time.Timer
}

var streamWaiters = sync.Pool{New: func() any {
	return &streamWaiter{make(chan streamAnswer, 1), time.NewTimer(silenceLimit)}
}}

func (c *call) suitsStream() bool {
	return c.frame.Kind != 0 && len(c.frame.Head)+len(c.frame.Body) <= stream.MaxCallBytes && !c.table.isWide(c.frame.Kind)
}

// expectsStream reports whether a stream should soon be able to take a call. Until its table's ranges are known, any address may be a node's own.
func (c *Client) expectsStream(n *node, call *call) bool {
	return c.useStreams && call.suitsStream() && !n.room.refused.Load() && (n.own.Load() || call.table != nil && call.table.ranges.Load() == nil)
}

// streamOrDetour is [Client.overStream]. If that sends nothing, it waits until the call may be a plain request, after which the caller must call end.
func (c *Client) streamOrDetour(ctx context.Context, n *node, call *call, retry *retrier) (resp *http.Response, end func(), _ *failure) {
	end = func() {}
	resp, err := c.overStream(ctx, n, call, retry)
	if resp == nil && err == nil && c.expectsStream(n, call) {
		limit, look := time.After(retry.patience(n, call)), time.NewTicker(detourLook)
		defer look.Stop()
		for resp == nil && err == nil {
			select {
			case n.room.detours <- struct{}{}:
				return nil, func() { <-n.room.detours }, nil
			case <-look.C:
				resp, err = c.overStream(ctx, n, call, retry)
			case <-limit:
				return nil, end, unsent(n, "has left too many of this client's calls unanswered")
			case <-ctx.Done():
				return nil, end, unsent(n, "had no room for the call in time")
			}
		}
	}
	if err != nil {
		return nil, end, linkFailure(n, err)
	}
	return resp, end, nil
}

// unsent is the failure of an attempt that was never sent, and may go to another node.
func unsent(n *node, why string) *failure {
	return &failure{code: Unavailable, transient: true, err: &Error{Code: Unavailable, Message: n.url.Host + " " + why}}
}

// overStream makes an attempt on the stream to a node, with the time limits of a plain request.
// If no stream takes it, nothing was sent, and it returns neither an answer nor an error.
func (c *Client) overStream(ctx context.Context, n *node, call *call, retry *retrier) (*http.Response, error) {
	if call.frame.Kind != 0 && call.sent != "" {
		call.frame.Head = []byte(call.idempotencyKey + stream.SentMark + call.sent)
	}
	if !call.suitsStream() {
		return nil, nil
	}
	s := c.streamTo(n)
	if s == nil {
		return nil, nil
	}
	w := streamWaiters.Get().(*streamWaiter)
	id, ok := s.begin(call.frame, w.done)
	if !ok {
		streamWaiters.Put(w)
		return nil, nil
	}
	patience := retry.patience(n, call)
	w.timer.Reset(patience)
	for {
		select {
		case answer := <-w.done:
			w.timer.Stop()
			streamWaiters.Put(w)
			call.table.noteAnswer(call.frame.Kind, len(answer.Body))
			return answer.response()
		case <-w.timer.C:
			if call.effect == pointRead {
				return nil, errSilent
			}
			var cancel context.CancelCauseFunc
			ctx, cancel = context.WithCancelCause(ctx)
			defer cancel(nil) // the timer fires only once
			go c.watch(ctx, cancel, n, call, patience)
		case <-ctx.Done():
			if call.frame.Kind == stream.Commit {
				go s.send(stream.Frame{Kind: stream.Cancel, ID: id})
			}
			return nil, context.Cause(ctx)
		}
	}
}

// response returns what the plain request would have got.
func (a *streamAnswer) response() (*http.Response, error) {
	if a.err != nil {
		return nil, a.err
	}
	status, header, err := stream.ParseHead(a.Head)
	if err != nil {
		return nil, err
	}
	return &http.Response{
		StatusCode: status, Status: strconv.Itoa(status), Header: header,
		ContentLength: int64(len(a.Body)), Body: io.NopCloser(bytes.NewReader(a.Body)),
	}, nil
}

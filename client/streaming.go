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
	// While a node fails its probes, only fewDetours do.
	fewDetours = 2
	// One that is given up takes its connection with it, so its place stays empty for redialAfter.
	redialAfter = 4 * time.Second
	// For up to busyLimit, a call's node is not probed while it commits others.
	busyLimit = 5 * time.Second
	// The first of the others looks for room every detourLook.
	detourLook = 2 * time.Millisecond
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
	resp, err := c.nodes.exchange(n, req)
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

// streamOrDetour is [Client.overStream]. If that sends nothing, it waits until the call may be a plain request, after which the caller must tell end whether that was given up.
func (c *Client) streamOrDetour(ctx context.Context, n *node, call *call, retry *retrier) (resp *http.Response, end func(givenUp bool), _ *failure) {
	end = func(bool) {}
	resp, err := c.overStream(ctx, n, call, retry)
	if resp == nil && err == nil && c.expectsStream(n, call) {
		for limit := time.NewTimer(n.patience(retry.nearbyPatience(call))); resp == nil && err == nil; {
			switch detour, f := c.awaitRoom(ctx, n, call, retry, limit); {
			case f != nil:
				return nil, end, f
			case detour:
				return nil, n.room.endDetour, nil
			}
			resp, err = c.overStream(ctx, n, call, retry)
		}
	}
	if err != nil {
		return nil, end, linkFailure(n, err)
	}
	return resp, end, nil
}

// awaitRoom returns once a node's stream has room for a call, or the call has a place among the detours.
// Only the first in line looks for those. If all did, a backlog would take the CPU that its calls need.
// A call that stays beyond limit joins the line anew, so a standing line does not send only the calls that are about to run out of time.
func (c *Client) awaitRoom(ctx context.Context, n *node, call *call, retry *retrier, limit *time.Timer) (detour bool, _ *failure) {
	line := n.room.readLine
	if call.frame.Kind == stream.Commit {
		line = n.room.commitLine
	}
	var look <-chan time.Time
	var detours chan<- struct{}
	for join := line; ; {
		select {
		case join <- struct{}{}:
			join = nil
			defer func() { <-line }()
		case <-look:
		case detours <- struct{}{}:
			return true, nil
		case <-limit.C:
			call.metBacklog = true
			if !call.isWithdrawn() && retry.staysWith(n, call) {
				limit.Reset(n.patience(retry.nearbyPatience(call)))
				continue
			}
			return false, unsent(n, "has left too many of this client's calls unanswered")
		case <-ctx.Done():
			return false, unsent(n, "had no room for the call in time")
		}
		if s := c.streamTo(n); s != nil && s.hasRoom(call.frame.Kind) {
			return false, nil
		}
		look, detours = time.After(detourLook), nil
		if n.up.Load() || len(n.room.detours) < fewDetours {
			detours = n.room.detours
		}
	}
}

func (r *commitRoom) endDetour(givenUp bool) {
	if free := func() { <-r.detours }; givenUp {
		time.AfterFunc(redialAfter, free)
	} else {
		free()
	}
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
	nearby := retry.nearbyPatience(call)
	patience := n.patience(nearby)
	w.timer.Reset(patience)
	var withdraw <-chan time.Time
	for committed := n.committed.Load(); ; {
		select {
		case <-withdraw:
			if call.isWithdrawn() {
				go s.send(stream.Frame{Kind: stream.Cancel, ID: id})
			}
		case answer := <-w.done:
			w.timer.Stop()
			streamWaiters.Put(w)
			call.table.noteAnswer(call.frame.Kind, len(answer.Body))
			return answer.response()
		case <-w.timer.C:
			if call.effect == pointRead && retry.staysWith(n, call) {
				w.timer.Reset(patience)
				continue
			}
			if call.effect == pointRead {
				return nil, errSilent
			}
			if withdraw == nil && !call.lastCall.IsZero() {
				withdraw = time.After(time.Until(call.lastCall))
			}
			if latest := n.committed.Load(); latest != committed && time.Since(retry.picked) < busyLimit {
				committed = latest
				w.timer.Reset(patience)
				continue
			}
			var cancel context.CancelCauseFunc
			ctx, cancel = context.WithCancelCause(ctx)
			defer cancel(nil) // the timer is not set again
			go c.watch(ctx, cancel, n, call, nearby)
		case <-ctx.Done():
			if call.frame.Kind == stream.Commit {
				go s.send(stream.Frame{Kind: stream.Cancel, ID: id})
				call.unheard = append(call.unheard, unheard{n, w.done})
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

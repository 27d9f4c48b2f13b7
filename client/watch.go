package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// makingTime is how long a node may take to begin an answer before that counts as slow. It is then probably waiting for a core,
// and any other node would only wait for it in turn. A node whose disk is stuck is left by its peers after as long.
const makingTime = 12 * time.Second

// limits is how long one attempt may take over what.
type limits struct {
	upload time.Duration // to send the request, before any other time counts
	probe  time.Duration // of silence before the node is probed, and then for the probe
	stall  time.Duration // of silence before the connection is replaced
	slow   time.Duration // for each piece, while other nodes could be asked
	absent *node         // see [fetch.absentHome]
}

func (f *fetch) limitsOn(n *node, retry *retrier, req *http.Request) limits {
	l := limits{
		upload: uploadTime(req.ContentLength), probe: n.patience(retry.stretch(stallCheck)), stall: silenceLimit,
		slow: f.pace.limit() << min(f.detours, 6), absent: f.absentHome(n),
	}
	if !f.patient {
		l.stall = f.client.stallLimit() << min(f.stalls, 6)
	}
	return l
}

func (c *Client) stallLimit() time.Duration {
	return stallTime + stallRoundTrips*c.nodes.leastRoundTrip()
}

// replaceIfStalled cancels an attempt of a quick call if it takes as long as a stall, but only once in a call, since the node may just be slow.
func (c *Client) replaceIfStalled(ctx context.Context, cancel context.CancelCauseFunc, retry *retrier) (end func()) {
	timer := time.AfterFunc(c.stallLimit(), func() { cancel(errStalled) })
	if retry.stalled {
		timer.Stop()
	}
	return func() {
		timer.Stop()
		retry.stalled = retry.stalled || errors.Is(context.Cause(ctx), errStalled)
		c.distrustIdle(context.Cause(ctx))
	}
}

// distrustIdle closes the idle connections if an attempt has ended in silence. A NAT that has forgotten one has probably forgotten all.
func (c *Client) distrustIdle(cause error) {
	if errors.Is(cause, errStalled) || errors.Is(cause, errSilent) {
		c.forgetConnections()
	}
}

func (c *Client) forgetConnections() {
	c.closeIdle()
	c.nodes.restartProbes()
}

// watch cancels an attempt in four cases: its node has stopped, its connection has stalled, it is slow while other nodes could be asked,
// or its piece can go back to the node that it was meant for. A node that sends nothing but answers probes has not
// stopped, since it may be rendering the piece or pacing its exports. Nor has one that may still be
// receiving the request: on a thin uplink, probes wait behind that.
func (f *fetch) watch(ctx context.Context, cancel context.CancelCauseFunc, body *watched, l limits) {
	n, start := body.node, body.asked.Add(l.upload)
	heard, begun := start, start
	for tick := time.Tick(watchEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		switch {
		case body.moved.Swap(false) || body.throttled.Load():
			heard = time.Now()
		case time.Since(heard) > silenceLimit:
			cancel(errSilent)
		case time.Since(heard) > l.stall:
			cancel(errStalled)
		case time.Since(heard) > l.probe && n.silence() > l.probe:
			// Any sign of life from the node will do. A probe for each waiting piece would burden a busy node more than the pieces do.
			if !f.probe(body, l.probe) && !body.moved.Load() {
				cancel(errSilent)
			}
		}
		if body.received.Load() == 0 && time.Since(start) < makingTime {
			begun = time.Now()
		}
		since := func(t time.Time) time.Duration {
			return (time.Since(t) - slowFactor*f.linkTime(body.received.Load())) / time.Duration(1+f.others)
		}
		switch waited := since(start); {
		case l.absent != nil && waited > slowFloor && f.client.nodes.usable(l.absent):
			cancel(errMoved)
		case f.limiter != nil:
		case f.assignment.move(waited):
			cancel(errMoved)
		case since(begun) > l.slow && f.client.nodes.hasOther(append(f.pace.slowNodes(), n)):
			cancel(errSlow)
		}
	}
}

// probe reports whether an attempt's node answers a probe. If the node fell silent in the middle of an answer, the link may have forgotten
// every connection, so the probe gets a new one.
func (f *fetch) probe(body *watched, within time.Duration) bool {
	if body.received.Load() > 0 {
		f.client.forgetConnections()
		within += probeRoundTrips * f.client.nodes.leastRoundTrip()
	}
	return f.client.nodes.answers(body.node, within)
}

// absentHome returns the piece's own node if that is down and n, which stands in for it, is the home of no piece. n is then likely
// to be a storage node that sends slowly, and would hold up all later pieces long after a short stall has ended.
func (f *fetch) absentHome(n *node) *node {
	home := f.assignment.node()
	if home == nil || home.up.Load() || f.absences == maxAbsences || slices.Contains(f.assignment.candidates(), n) || slices.Contains(f.pace.slowNodes(), home) {
		return nil
	}
	f.absences++
	return home
}

// watchedBody applies the rate limit to a body, and lets a watchdog see whether it moves.
type watchedBody struct {
	io.ReadCloser
	*watched
}

// watched is what an attempt's bodies share with its watchdog.
type watched struct {
	ctx       context.Context
	download  *download
	node      *node
	asked     time.Time
	end       func()        // says that no more will be read
	sent      *atomic.Int64 // by the node, for the whole download
	received  atomic.Int64
	moved     atomic.Bool
	throttled atomic.Bool
}

func (b *watchedBody) Read(p []byte) (int, error) {
	limiter := b.download.limiter
	if limiter != nil {
		p = p[:min(len(p), limiter.Burst())]
	}
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.node.noteLife()
		b.received.Add(int64(n))
		b.download.link.received.Add(int64(n))
		b.sent.Add(int64(n))
		b.download.wire.Add(int64(n))
	}
	if limiter != nil {
		b.throttled.Store(true)
		defer b.throttled.Store(false)
		if waitErr := limiter.WaitN(b.ctx, n); err == nil {
			err = waitErr
		}
	}
	b.moved.Store(true)
	return n, err
}

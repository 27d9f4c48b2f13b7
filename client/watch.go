package client

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

// watch cancels an attempt in three cases: its node has stopped, it takes longer than slow while other nodes could be asked,
// or its piece can go back to the node that it was meant for. A node that sends nothing but answers probes has not
// stopped, since it may be rendering the piece or pacing its exports. Nor has one that may still be
// receiving the request, for up to upload: on a thin uplink, probes wait behind that.
func (f *fetch) watch(ctx context.Context, cancel context.CancelCauseFunc, n *node, body *watchedBody, upload, interval, slow time.Duration, absent *node) {
	start := time.Now()
	heard := start.Add(upload)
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
		case time.Since(heard) > interval && n.silence() > interval:
			// Any sign of life from the node will do. A probe for each waiting piece would burden a busy node more than the pieces do.
			if !f.client.nodes.answers(n, interval) && !body.moved.Load() {
				cancel(errSilent)
			}
		}
		switch waited := time.Since(start) - upload; {
		case absent != nil && waited > slowFloor && f.client.nodes.usable(absent):
			cancel(errMoved)
		case f.limiter != nil:
		case f.assignment.move(waited):
			cancel(errMoved)
		case waited > slow && f.client.nodes.hasOther(append(f.pace.slowNodes(), n)):
			cancel(errSlow)
		}
	}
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
	io.Reader
	ctx       context.Context
	download  *download
	node      *node
	sent      *atomic.Int64 // by the node, for the whole download
	received  int64
	moved     atomic.Bool
	throttled atomic.Bool
}

func (b *watchedBody) Read(p []byte) (int, error) {
	limiter := b.download.limiter
	if limiter != nil {
		p = p[:min(len(p), limiter.Burst())]
	}
	n, err := b.Reader.Read(p)
	if n > 0 {
		b.node.noteLife()
		b.received += int64(n)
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

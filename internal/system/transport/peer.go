package transport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
	// After a dial that was taken but not answered, the next waits for twice as long each time, up to maxUnanswered.
	maxUnanswered = 12 * time.Second
	// answerTimeout is how long such a dial keeps its place in the queue of whatever took it.
	answerTimeout = time.Minute
	// forgetAfter ends the redialling of an address that nobody asks about any more.
	forgetAfter = 30 * time.Second
)

var (
	errReplaced   = errors.New("the peer has made a new connection")
	errUnanswered = errors.New("the connection was taken, but its handshake has no answer yet")
	errMisled     = errors.New("the address led to another process")
)

// peer is the state of one target. Its plain fields are guarded by Transport.mu.
type peer struct {
	target
	link       *link // where frames go; it may be waiting for its connection. Nil while the peer is down.
	down       error // why link is nil
	relayRoute relayRoute
	dialing    bool
	patient    atomic.Bool   // a slow dial is under way
	redial     chan struct{} // cuts the backoff short
	lastUsed   atomic.Int64  // a reading of Transport.now; zero if never
}

func (p *peer) connected() bool { return p.link != nil && p.link.conn.Load() != nil }

// Reachable is false while the last dial of addr has failed or the peer has gone silent.
// It is true for an address that has not been tried.
func (t *Transport) Reachable(addr string) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := t.peers[target{addr: addr}]
	if p == nil {
		return true
	}
	p.lastUsed.Store(int64(t.now()))
	return p.link != nil
}

// linkTo returns the link that takes frames for a target, or the reason why that is down.
func (t *Transport) linkTo(to target) (*link, error) {
	t.mu.RLock()
	if p := t.peers[to]; p != nil {
		defer t.mu.RUnlock()
		p.lastUsed.Store(int64(t.now()))
		return p.link, p.down
	}
	t.mu.RUnlock()

	if len(to.addr) > maxAddr {
		return nil, fmt.Errorf("the address is over the limit of %d bytes", maxAddr)
	}
	if !to.open && t.member.Load() == nil {
		return nil, errNoMember
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return nil, errClosed
	}
	p := t.peerLocked(to)
	p.lastUsed.Store(int64(t.now()))
	t.startDialingLocked(p, 0)
	return p.link, p.down
}

func (t *Transport) peerLocked(to target) *peer {
	p := t.peers[to]
	if p == nil {
		p = &peer{target: to, link: t.newLinkLocked(to), redial: make(chan struct{}, 1)}
		t.peers[to] = p
	}
	return p
}

func (t *Transport) newLinkLocked(to target) *link {
	l := &link{t: t, target: to, wake: make(chan struct{}, 1), calls: calls{pending: make(map[callID]call)}}
	t.links[l] = struct{}{}
	return l
}

func (t *Transport) appendLinks(dst []*link) []*link {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for l := range t.links {
		dst = append(dst, l)
	}
	return dst
}

// adopt makes c the connection to a target, and returns its link for the caller to run. Unless forced,
// it keeps an existing connection to the same process instead, and returns errDuplicate.
func (t *Transport) adopt(to target, c *conn, force bool) (*link, error) {
	t.mu.Lock()
	if t.ctx.Err() != nil {
		t.mu.Unlock()
		return nil, errClosed
	}
	p := t.peerLocked(to)
	var old *link
	if p.connected() {
		old = p.link
		if !force && old.conn.Load().run.Process == c.run.Process {
			t.mu.Unlock()
			old.used.Store(true) // the peer may have dialled because that one is dead: pings will tell
			return nil, errDuplicate
		}
	}
	if p.link == nil || old != nil {
		p.link = t.newLinkLocked(to)
	}
	l, wasDown := p.link, p.down != nil
	p.down, p.relayRoute = nil, relayRoute{}
	l.conn.Store(c)
	t.mu.Unlock()

	if old != nil {
		old.close(errReplaced)
	}
	if wasDown {
		t.log.Info("peer is reachable", "addr", to.addr)
	}
	return l, nil
}

// serve answers the requests that come on c, and sends none of its own there.
func (t *Transport) serve(to target, c *conn) (*link, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return nil, errClosed
	}
	if p := t.peers[to]; p != nil {
		wait.Signal(p.redial)
	}
	l := t.newLinkLocked(to)
	l.conn.Store(c)
	return l, nil
}

// retire takes a closing link out of service. If the connection only broke, new frames wait a moment
// for the next dial. If the peer went silent, that dial would hang, so new frames are refused.
func (t *Transport) retire(l *link, cause error) {
	t.mu.Lock()
	delete(t.links, l)
	p := t.peers[l.target]
	current := p != nil && p.link == l
	silent := errors.Is(cause, errSilent)
	switch {
	case !current:
	case t.ctx.Err() != nil:
		p.link, p.down = nil, errClosed
	case silent:
		p.link, p.down = nil, cause
		t.startDialingLocked(p, 0)
	default:
		p.link = t.newLinkLocked(p.target)
		p.link.redialTicks = redialTicks
		t.startDialingLocked(p, minBackoff)
	}
	t.mu.Unlock()
	if current && silent {
		t.log.Warn("peer is unreachable", "addr", l.addr, "cause", cause)
	}
}

func (t *Transport) startDialingLocked(p *peer, delay time.Duration) {
	switch {
	case p.connected():
	case p.dialing:
		wait.Signal(p.redial)
	default:
		p.dialing = true
		t.workers.Go(func() { t.keepDialing(p, delay) })
	}
}

// keepDialing runs until p has a connection, whichever end made it, or is no longer wanted.
func (t *Transport) keepDialing(p *peer, delay time.Duration) {
	began, grace := t.now(), handshakeTimeout
	for t.sleep(delay-rand.N(delay/2+1), p.redial) && t.shouldDial(p) {
		delay = min(max(2*delay, minBackoff), maxBackoff)
		err := t.dialOnce(p, grace)
		switch {
		case err == nil:
			began, delay, grace = t.now(), minBackoff, handshakeTimeout
		case errors.Is(err, errUnanswered):
			grace = min(2*grace, maxUnanswered)
		case errors.Is(err, errDuplicate) && t.now()-began < handshakeTimeout:
			// The duplicate connection that was chosen is about to arrive, or to be found dead.
		default:
			t.markDown(p.target, err)
			if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
				t.dialPatiently(p)
			}
		}
	}
}

// dialOnce dials p. If the handshake has no answer in time, the peer is down, and it waits for a grace before it returns errUnanswered.
// The handshake goes on even then. Whatever took the connection may be slow to accept, and a new one would only join the end of its queue.
func (t *Transport) dialOnce(p *peer, grace time.Duration) error {
	ended := make(chan error, 1)
	t.workers.Go(func() {
		l, err := t.dialLive(p.target, timeouts{quick.connect, answerTimeout})
		if err == nil {
			t.workers.Go(l.run)
		}
		ended <- err // a transport that closes ends the dial
	})
	select {
	case err := <-ended:
		return err
	case <-time.After(quick.handshake):
	}
	t.markDown(p.target, errUnanswered)
	select {
	case err := <-ended:
		return err
	case <-p.redial:
	case <-time.After(grace):
	}
	return errUnanswered
}

// dialPatiently keeps one slow dial going beside the quick ones. Those notice at once that a cut has healed, but may all be too short.
func (t *Transport) dialPatiently(p *peer) {
	if p.patient.Swap(true) {
		return
	}
	t.workers.Go(func() {
		defer p.patient.Store(false)
		if l, err := t.dialLive(p.target, patient); err == nil {
			t.workers.Go(l.run)
		}
	})
}

func (t *Transport) shouldDial(p *peer) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.connected() {
		p.dialing = false
		return false
	}
	if p.link == nil && t.now()-time.Duration(p.lastUsed.Load()) > forgetAfter {
		delete(t.peers, p.target)
		return false
	}
	return true
}

// forgetIfUnused closes a link for the [Open] methods that nobody has asked for lately. Nodes use those only when they start.
func (t *Transport) forgetIfUnused(l *link) {
	t.mu.Lock()
	p := t.peers[l.target]
	unused := p != nil && p.link == l && !p.dialing && t.now()-time.Duration(p.lastUsed.Load()) > forgetAfter
	if unused {
		delete(t.peers, l.target)
	}
	t.mu.Unlock()
	if unused {
		l.close(errClosed)
	}
}

// RedialOpen replaces the connection for the [Open] methods to an address, which may lead elsewhere by now. Calls under way on it fail.
func (t *Transport) RedialOpen(addr string) {
	var l *link
	t.mu.RLock()
	if p := t.peers[target{addr, true}]; p != nil && p.connected() {
		l = p.link
	}
	t.mu.RUnlock()
	if l != nil {
		l.close(errMisled)
	}
}

// markDown records a failed dial, and fails the calls that waited for it.
func (t *Transport) markDown(to target, cause error) {
	t.mu.Lock()
	p := t.peers[to]
	if p == nil || p.connected() {
		t.mu.Unlock()
		return
	}
	waiting := p.link
	p.link, p.down = nil, cause
	t.mu.Unlock()
	if waiting != nil {
		if t.ctx.Err() == nil {
			t.log.Warn("peer is unreachable", "addr", p.addr, "cause", cause)
		}
		waiting.close(cause)
	}
}

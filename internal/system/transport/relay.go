package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

// When only the link between two nodes is cut, each still leads ranges that the other needs, and no election will change that.
// So calls go through a third node until the link is back. One-way messages do not, because confirmed replicas can do without one follower. Others use a [tunnel].
// The probe of such a route carries both ends' hellos, so that it never joins two nodes that would refuse each other's connection.

const (
	// relayMethod has the addressee pass a call on. With an empty body it only answers.
	relayMethod Method = 0

	probeEvery = 50 * time.Millisecond
	probeTime  = 250 * time.Millisecond
)

// relayRoute is a route through a third node to a peer that is down. It is guarded by Transport.mu. It is
// used only after a probe has come back by that route, so calls to a dead peer still fail at once.
type relayRoute struct {
	via     string        // empty if none is known
	probeAt time.Duration // no probe goes before then
}

// relayed is the body of a request to pass a call on.
type relayed struct {
	to      string // empty if body is the hello of a node that probes a route to the addressee
	method  Method
	timeout time.Duration
	body    []byte
}

const relayedHeaderSize = 11

func (r relayed) encode() []byte {
	b := make([]byte, 0, relayedHeaderSize+len(r.to)+len(r.body))
	b = append(binary.LittleEndian.AppendUint64(b, uint64(r.timeout)), byte(r.method))
	b = binary.LittleEndian.AppendUint16(b, uint16(len(r.to)))
	return append(append(b, r.to...), r.body...)
}

func decodeRelayed(b []byte) (r relayed, ok bool) {
	if len(b) < relayedHeaderSize {
		return r, false
	}
	end := relayedHeaderSize + int(binary.LittleEndian.Uint16(b[9:]))
	if end > len(b) {
		return r, false
	}
	return relayed{string(b[relayedHeaderSize:end]), Method(b[8]), time.Duration(binary.LittleEndian.Uint64(b)), b[end:]}, true
}

// The last byte of a relay's reply says what the rest is.
const (
	relayedReply    byte = iota
	relayedError         // the text of the far node's error
	relayedUnsent        // why the call was not passed on
	relayedLost          // why no answer came
	relayedTooLarge      // nothing: the far node's reply did not fit
)

func packOutcome(body []byte, err error) []byte {
	_, remote := errors.AsType[RemoteError](err)
	switch {
	case err == nil:
		return append(body, relayedReply)
	case errors.Is(err, ErrTooLarge):
		return []byte{relayedTooLarge}
	case remote:
		return append([]byte(err.Error()), relayedError)
	case errors.Is(err, ErrNotSent):
		return append([]byte(err.Error()), relayedUnsent)
	}
	return append([]byte(err.Error()), relayedLost)
}

func unpackOutcome(via string, reply []byte, err error) ([]byte, error) {
	if errors.Is(err, ErrNotSent) || errors.Is(err, ErrTooLarge) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return nil, err
	}
	if err != nil || len(reply) == 0 {
		return nil, fmt.Errorf("the relay %s failed: %v", via, err) //nolint:errorlint // it must not pass for the far node's error
	}
	switch body := reply[:len(reply)-1]; reply[len(body)] {
	case relayedReply:
		return body, nil
	case relayedError:
		return nil, RemoteError(body)
	case relayedTooLarge:
		return nil, errReplyTooLarge
	case relayedUnsent:
		return nil, fmt.Errorf("%w on by %s: %s", ErrNotSent, via, body)
	default:
		return nil, fmt.Errorf("the relay %s got no answer: %s", via, body)
	}
}

// relay passes a call on, and uses no relay of its own.
func (t *Transport) relay(body []byte, reply func([]byte, error)) {
	r, ok := decodeRelayed(body)
	switch {
	case reply == nil:
	case len(body) == 0:
		reply(nil, nil)
	case !ok:
		reply(nil, errors.New("the call to pass on is cut short"))
	case r.to == "":
		go func() { reply(t.helloTo("").encode(), t.judgeAfar(r.body)) }()
	default:
		done := func(body []byte, err error) { reply(packOutcome(body, err), nil) }
		if _, _, err := t.requestDirect(r.to, r.method, r.body, r.timeout, done); err != nil {
			done(nil, err)
		}
	}
}

// judgeAfar is [Transport.judge] for a hello that has come through a third node. It may block.
func (t *Transport) judgeAfar(encoded []byte) error {
	theirs, err := readHello(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	return t.judge(connLive, t.helloTo(theirs.from), theirs)
}

// requestVia sends a call through a relay, and gives that relay up if it has stopped working.
func (t *Transport) requestVia(via string, r relayed, done func([]byte, error)) (*link, callID, error) {
	l, id, err := t.requestDirect(via, relayMethod, r.encode(), r.timeout, func(reply []byte, err error) {
		body, err := unpackOutcome(via, reply, err)
		_, remote := errors.AsType[RemoteError](err)
		if err != nil && !remote && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
			t.replaceRelayRoute(r.to, via, "")
		}
		done(body, err)
	})
	if err != nil {
		t.replaceRelayRoute(r.to, via, "")
	}
	return l, id, err
}

// relayFor returns the relay for a peer that is down. If there is none, it tries out one of the connected peers.
func (t *Transport) relayFor(addr string) (via string) {
	t.mu.Lock()
	p := t.peers[target{addr: addr}]
	if p == nil || p.link != nil {
		t.mu.Unlock()
		return ""
	}
	var candidates []string
	via = p.relayRoute.via
	if via == "" && t.now() >= p.relayRoute.probeAt {
		p.relayRoute.probeAt = t.now() + probeEvery
		for _, other := range t.peers {
			if other.connected() && !other.open && other.addr != t.addr {
				candidates = append(candidates, other.addr)
			}
		}
	}
	t.mu.Unlock()

	if len(candidates) > 0 {
		t.probeRelayRoute(addr, candidates[rand.IntN(len(candidates))])
	}
	return via
}

// probeRelayRoute takes up a route to a peer if hellos pass by it, and both ends admit each other.
func (t *Transport) probeRelayRoute(addr, via string) {
	probe := relayed{addr, relayMethod, probeTime, relayed{body: t.helloTo(addr).encode()}.encode()}
	_, _, _ = t.requestVia(via, probe, func(theirs []byte, err error) {
		if err != nil {
			return
		}
		go func() {
			if t.judgeAfar(theirs) == nil && t.replaceRelayRoute(addr, "", via) {
				t.log.Warn("peer is reachable only through another", "addr", addr, "via", via)
			}
		}()
	})
}

// replaceRelayRoute does nothing unless the peer is still down, and its relay still the old one.
func (t *Transport) replaceRelayRoute(addr, old, via string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[target{addr: addr}]
	if p == nil || p.link != nil || p.relayRoute.via != old {
		return false
	}
	p.relayRoute.via = via
	return true
}

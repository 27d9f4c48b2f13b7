package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/system/rawconn"
)

const (
	connectTimeout   = time.Second // a new SYN is as good as the kernel's first retransmission
	handshakeTimeout = 3 * time.Second
	// patientTimeout replaces both where a new connection may take seconds, as it does behind thousands of clients that reconnect at once.
	patientTimeout = 20 * time.Second
)

var errDuplicate = errors.New("the two nodes already have a connection")

// Dialer is the signature of [net.Dialer.DialContext].
type Dialer func(ctx context.Context, network, addr string) (net.Conn, error)

// timeouts are how long a dial may take to connect, and then to shake hands.
type timeouts struct{ connect, handshake time.Duration }

var quick, patient = timeouts{connectTimeout, handshakeTimeout}, timeouts{patientTimeout, patientTimeout}

// dial connects to addr and sends the preamble.
func (t *Transport) dial(ctx context.Context, addr string, kind connKind, limit time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	raw, err := t.connect(ctx, addr)
	if err == nil {
		err = begin(raw, kind)
	}
	if err != nil {
		return nil, err
	}
	return raw, nil
}

// begin sends the preamble, or closes raw.
func begin(raw net.Conn, kind connKind) error {
	_, err := raw.Write(preamble(kind))
	if err != nil {
		raw.Close()
	}
	return err
}

func (to target) kind() connKind {
	if to.open {
		return connOpen
	}
	return connLive
}

// shake runs a handshake on raw. It closes raw if the handshake fails or takes too long, or if the transport closes.
func (t *Transport) shake(raw net.Conn, limit time.Duration, handshake func() error) error {
	stop := context.AfterFunc(t.ctx, func() { raw.Close() })
	defer stop()
	// Setting a deadline fails only on a closed connection, which its next use reports.
	_ = raw.SetDeadline(time.Now().Add(limit))
	if err := handshake(); err != nil {
		raw.Close()
		return fmt.Errorf("handshake: %w", err)
	}
	_ = raw.SetDeadline(time.Time{})
	return nil
}

// dialLive connects to a target, and returns the link that has adopted the connection.
func (t *Transport) dialLive(to target, limits timeouts) (*link, error) {
	if to.addr == t.addr {
		near, far := loopback()
		near.node = t.helloTo(to.addr).Node
		server, err := t.serve(to, far)
		if err != nil {
			return nil, err
		}
		t.workers.Go(server.run)
		return t.adopt(to, near, true)
	}

	raw, err := t.dial(t.ctx, to.addr, to.kind(), limits.connect)
	if err != nil {
		return nil, err
	}
	return t.greetLive(raw, to, limits.handshake)
}

// greetLive is the rest of dialLive, after the preamble.
func (t *Transport) greetLive(raw net.Conn, to target, limit time.Duration) (*link, error) {
	var l *link
	err := t.shake(raw, limit, func() error {
		c := t.secure(raw, tls.Client)
		ours, theirs, err := t.greet(c.stream, to.kind(), to.addr)
		if err != nil {
			return err
		}
		c.node, c.run = theirs.Node, theirs.run()
		if !to.open && shareable(ours, theirs) {
			l, err = t.agree(to, c)
		} else {
			l, err = t.adopt(to, c, false)
		}
		return err
	})
	return l, err
}

// greet exchanges hellos and verdicts with the node that was dialled at addr.
func (t *Transport) greet(stream io.ReadWriter, kind connKind, addr string) (ours, theirs hello, err error) {
	ours = t.helloTo(addr)
	if _, err := stream.Write(ours.encode()); err != nil {
		return ours, theirs, explainHangUp(err)
	}
	if theirs, err = readHello(stream); err != nil {
		return ours, theirs, err
	}
	if err := readVerdict(stream); err != nil {
		return ours, theirs, err
	}
	refusal := t.judge(kind, ours, theirs)
	if _, err := stream.Write(appendVerdict(nil, refusal)); refusal != nil || err != nil {
		return ours, theirs, cmp.Or(refusal, err)
	}
	t.met(kind, theirs)
	return ours, theirs, nil
}

// welcome is the other end of greet.
func (t *Transport) welcome(stream io.ReadWriter, kind connKind) (ours, theirs hello, err error) {
	if theirs, err = readHello(stream); err != nil {
		return ours, theirs, err
	}
	ours = t.helloTo(theirs.from)
	refusal := t.judge(kind, ours, theirs)
	if _, err := stream.Write(appendVerdict(ours.encode(), refusal)); refusal != nil || err != nil {
		return ours, theirs, cmp.Or(refusal, err)
	}
	if err := readVerdict(stream); err != nil {
		return ours, theirs, err
	}
	t.met(kind, theirs)
	return ours, theirs, nil
}

// explainHangUp adds the likely cause to an error of the TLS handshake. A node hangs up without a word on
// another wire version, whereas it answers a wrong secret with a TLS alert.
func explainHangUp(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return fmt.Errorf("the peer hung up, as it does if it is stopping or runs a release whose wire version is not %d: %w", wireVersion, err)
	}
	return err
}

// acceptLive is the other end of dialLive.
func (t *Transport) acceptLive(raw net.Conn, kind connKind) (*link, error) {
	c := t.secure(raw, tls.Server)
	ours, theirs, err := t.welcome(c.stream, kind)
	if err != nil {
		return nil, err
	}
	c.node, c.run = theirs.Node, theirs.run()
	from := target{theirs.from, kind == connOpen}
	if !from.open && shareable(theirs, ours) {
		return t.agree(from, c)
	}
	return t.serve(from, c)
}

func (t *Transport) secure(raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) *conn {
	if tcp, ok := raw.(*net.TCPConn); ok {
		if socket, err := tcp.SyscallConn(); err == nil {
			rawconn.LimitUnsent(socket) // nothing can overtake what the kernel has queued
		}
	}
	s := &socket{Conn: rawconn.Wrap(raw), counters: &t.counters}
	return &conn{stream: side(s, t.tls), socket: s}
}

// shareable reports whether a connection can carry both ends' requests. That needs two nodes that
// know each other by their advertised addresses; any other connection is the dialler's alone.
func shareable(dialer, acceptor hello) bool {
	return dialer.to == acceptor.from && dialer.from != "" && dialer.from != acceptor.from &&
		dialer.incarnation != acceptor.incarnation
}

// agree settles whether c becomes the pair's one connection. The end with the higher incarnation
// decides alone, before c has carried a frame, so that two nodes that dial each other at once
// neither lose nor reorder anything.
func (t *Transport) agree(to target, c *conn) (*link, error) {
	const keep, drop = 1, 0
	if t.incarnation < c.run.Process {
		var verdict [1]byte
		if _, err := io.ReadFull(c.stream, verdict[:]); err != nil {
			return nil, err
		}
		if verdict[0] != keep {
			return nil, errDuplicate
		}
		return t.adopt(to, c, true)
	}
	l, err := t.adopt(to, c, false)
	if err != nil {
		_, _ = c.stream.Write([]byte{drop}) // if this fails, the hang-up that follows tells the peer the same
		return nil, err
	}
	if _, err := c.stream.Write([]byte{keep}); err != nil {
		l.close(err)
		return nil, err
	}
	return l, nil
}

package transport

import (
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
)

var errDuplicate = errors.New("the two nodes already have a connection")

// dial connects to addr and sends the preamble.
func dial(ctx context.Context, addr string, kind connKind) (net.Conn, error) {
	raw, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if _, err := raw.Write(preamble(kind)); err != nil {
		raw.Close()
		return nil, err
	}
	return raw, nil
}

// shake runs a handshake on raw. It closes raw if the handshake fails or takes too long, or if the transport closes.
func (t *Transport) shake(raw net.Conn, handshake func() error) error {
	stop := context.AfterFunc(t.ctx, func() { raw.Close() })
	defer stop()
	// Setting a deadline fails only on a closed connection, which its next use reports.
	_ = raw.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := handshake(); err != nil {
		raw.Close()
		return fmt.Errorf("handshake: %w", err)
	}
	_ = raw.SetDeadline(time.Time{})
	return nil
}

// dialLive connects to addr, and returns the link that has adopted the connection.
func (t *Transport) dialLive(addr string) (*link, error) {
	if addr == t.addr {
		near, far := loopback()
		server, err := t.serve(addr, far)
		if err != nil {
			return nil, err
		}
		t.workers.Go(server.run)
		return t.adopt(addr, near, true)
	}

	raw, err := dial(t.ctx, addr, connLive)
	if err != nil {
		return nil, err
	}
	var l *link
	err = t.shake(raw, func() error {
		c := t.secure(raw, tls.Client)
		ours := hello{t.incarnation, t.addr, addr}
		if _, err := c.stream.Write(ours.encode()); err != nil {
			return explainHangUp(err)
		}
		theirs, err := readHello(c.stream)
		if err != nil {
			return err
		}
		c.incarnation = theirs.incarnation
		if shareable(ours, theirs) {
			l, err = t.agree(addr, c)
		} else {
			l, err = t.adopt(addr, c, true)
		}
		return err
	})
	return l, err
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
func (t *Transport) acceptLive(raw net.Conn) (*link, error) {
	c := t.secure(raw, tls.Server)
	theirs, err := readHello(c.stream)
	if err != nil {
		return nil, err
	}
	ours := hello{t.incarnation, t.addr, theirs.from}
	if _, err := c.stream.Write(ours.encode()); err != nil {
		return nil, err
	}
	c.incarnation = theirs.incarnation
	if shareable(theirs, ours) {
		return t.agree(theirs.from, c)
	}
	return t.serve(theirs.from, c)
}

func (t *Transport) secure(raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) *conn {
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
func (t *Transport) agree(addr string, c *conn) (*link, error) {
	const keep, drop = 1, 0
	if t.incarnation < c.incarnation {
		var verdict [1]byte
		if _, err := io.ReadFull(c.stream, verdict[:]); err != nil {
			return nil, err
		}
		if verdict[0] != keep {
			return nil, errDuplicate
		}
		return t.adopt(addr, c, true)
	}
	l, err := t.adopt(addr, c, false)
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

package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/quarrytide/tidemark/internal/system/rawconn"
)

const (
	sniffTimeout  = 10 * time.Second
	acceptBackoff = 50 * time.Millisecond
	// The HTTP server cannot count a connection until it is handed over. So only sniffSlots connections get sniffTimeout
	// for their first byte. As many again get hurriedSniff, and any others wait to be accepted.
	sniffSlots   = 64
	hurriedSniff = 50 * time.Millisecond
)

// Listen takes the peers' connections from l, and returns a listener that yields all the others.
// Closing that one leaves the peers served; [Transport.Close] closes both.
func (t *Transport) Listen(l net.Listener) (public net.Listener) {
	users := newHandoff(t.ctx, l.Addr())
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		l.Close()
		return users
	}
	t.workers.Go(func() {
		<-t.ctx.Done()
		l.Close()
	})
	t.workers.Go(func() {
		defer users.Close()
		unhurried, hurried := make(chan struct{}, sniffSlots), make(chan struct{}, sniffSlots)
		for {
			raw, err := l.Accept()
			switch {
			case err == nil:
				slots, timeout := takeSniffSlot(unhurried, hurried)
				t.workers.Go(func() {
					first, err := t.sniff(raw, timeout)
					<-slots
					if err != nil {
						raw.Close()
						return
					}
					t.route(raw, first, users)
				})
			case errors.Is(err, net.ErrClosed) || !t.sleep(acceptBackoff, nil):
				return
			default: // out of file descriptors, most likely
				t.log.Warn("cannot accept a connection", "cause", err)
			}
		}
	})
	return users
}

// takeSniffSlot returns where it has taken a slot, and the time that goes with it.
func takeSniffSlot(unhurried, hurried chan struct{}) (chan struct{}, time.Duration) {
	select {
	case unhurried <- struct{}{}:
		return unhurried, sniffTimeout
	default:
		hurried <- struct{}{}
		return hurried, hurriedSniff
	}
}

// route tells by a connection's first byte whether it is a peer's or a user's.
func (t *Transport) route(raw net.Conn, first []byte, users *handoff) {
	if len(first) == 0 || first[0] != magic[0] {
		users.give(&sniffedConn{Conn: rawconn.Wrap(raw), unread: first, meter: io.Reader.Read})
	} else {
		t.acceptPeer(raw, first)
	}
}

// sniff reads one byte. Peers speak at once, so a connection that stays quiet is a user's, perhaps
// parked in a pool: sniff returns no byte for it, and leaves it to the HTTP server's timeouts.
func (t *Transport) sniff(raw net.Conn, timeout time.Duration) ([]byte, error) {
	stop := context.AfterFunc(t.ctx, func() { raw.Close() })
	defer stop()
	if err := raw.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	first := make([]byte, 1)
	n, err := io.ReadFull(raw, first)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, err
	}
	return first[:n], raw.SetReadDeadline(time.Time{})
}

func (t *Transport) acceptPeer(raw net.Conn, first []byte) {
	var live *link
	var bulk *bulkConn
	var asker chan<- net.Conn
	var carry func()
	err := t.shake(raw, patientTimeout, func() error {
		kind, err := readPreamble(io.MultiReader(bytes.NewReader(first), raw))
		if err != nil {
			return err
		}
		if kind == connBack {
			asker, err = t.takeBack(raw)
			return err
		}
		if kind == connTunnel {
			carry, err = t.acceptTunnel(raw)
			return err
		}
		if kind == connBulk {
			c := tls.Server(raw, t.tls)
			ours, theirs, err := t.welcome(c, kind)
			bulk = &bulkConn{&versionedConn{c, t, theirs.from, ours.has}, t, theirs}
			return err
		}
		live, err = t.acceptLive(raw, kind)
		return err
	})
	switch {
	case errors.Is(err, errOtherRelease):
		t.log.Error("refused a peer", "remote", raw.RemoteAddr().String(), "cause", err) // the peer sees only a hang-up
	case err != nil:
		// Anyone can cause this error, so it must not fill the log. A real peer logs the error at its own end.
		t.log.Debug("dropped a peer connection", "remote", raw.RemoteAddr(), "cause", err)
	case asker != nil:
		t.handBack(raw, asker)
	case carry != nil:
		carry()
	case bulk != nil:
		t.bulkConns.give(bulk)
	default:
		live.run()
	}
}

// handoff is a listener whose connections were accepted elsewhere.
type handoff struct {
	addr   net.Addr
	conns  chan net.Conn
	closed <-chan struct{}
	cancel context.CancelFunc
}

func newHandoff(ctx context.Context, addr net.Addr) *handoff {
	ctx, cancel := context.WithCancel(ctx)
	return &handoff{addr, make(chan net.Conn), ctx.Done(), cancel}
}

func (h *handoff) give(c net.Conn) {
	select {
	case h.conns <- c:
	case <-h.closed:
		c.Close()
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Close() error {
	h.cancel()
	return nil
}

func (h *handoff) Addr() net.Addr { return h.addr }

// sniffedConn gives back the byte that was read from a user's connection.
type sniffedConn struct {
	net.Conn
	unread []byte
	meter  func(from io.Reader, p []byte) (int, error)
}

func (c *sniffedConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.meter(c.Conn, p)
	}
	n, err := c.meter(bytes.NewReader(c.unread), p)
	c.unread = c.unread[n:]
	return n, err
}

// Meter makes read do all reading. Call it before the first read.
func (c *sniffedConn) Meter(read func(from io.Reader, p []byte) (int, error)) { c.meter = read }

// NetConn returns the connection underneath, for setting socket options.
func (c *sniffedConn) NetConn() net.Conn { return c.Conn }

// ReadFrom lets net/http use sendfile on the connection.
func (c *sniffedConn) ReadFrom(r io.Reader) (int64, error) { return io.Copy(c.Conn, r) }

// CloseWrite lets net/http deliver an error response to a client that is still sending.
func (c *sniffedConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

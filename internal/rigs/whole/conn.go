package whole

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// window is how many bytes may be on their way to one end of a connection, or lie unread there.
	window = 256 << 10
	// Go's connections probe a silent peer every keepAlive, and give up after deadAfter.
	keepAlive, deadAfter = 15 * time.Second, 150 * time.Second
)

// packet is some bytes, or the end of them.
type packet struct {
	due  time.Time
	data []byte
	end  error
}

// conn is one end of a connection that behaves as TCP does: nothing is lost or reordered, and a cut only holds it up.
// The network's mutex guards its fields.
type conn struct {
	net           *network
	owner         *sockets
	peer          *conn
	local, remote net.Addr

	inbox              []packet
	unread             int
	closed             bool
	vanished           time.Time // when its machine lost power, so that the other end was not told
	reset              bool
	readBy, writeBy    time.Time
	readable, writable chan struct{}
}

func newConn(owner *sockets, local, remote net.Addr) *conn {
	c := &conn{net: owner.net, owner: owner, local: local, remote: remote, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	owner.conns[c] = true
	return c
}

func (c *conn) wake() {
	wait.Signal(c.readable)
	wait.Signal(c.writable)
}

// await lets go of the mutex until a signal comes, or the earliest of some times. A zero time never comes.
func (n *network) await(signal <-chan struct{}, times ...time.Time) {
	n.mu.Unlock()
	defer n.mu.Lock()
	times = slices.DeleteFunc(times, time.Time.IsZero)
	if len(times) == 0 {
		<-signal
		return
	}
	timer := time.NewTimer(time.Until(slices.MinFunc(times, time.Time.Compare)))
	defer timer.Stop()
	select {
	case <-signal:
	case <-timer.C:
	}
}

func passed(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }

func (c *conn) fail(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Read(p []byte) (int, error) {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	for {
		var due time.Time
		if len(c.inbox) > 0 && c.net.carries(c.peer.owner.host, c.owner.host) {
			due = c.inbox[0].due
		}
		switch {
		case c.closed:
			return 0, c.fail("read", net.ErrClosed)
		case passed(c.readBy):
			return 0, c.fail("read", os.ErrDeadlineExceeded)
		case passed(due):
			return c.take(p)
		}
		if vanished := c.peer.vanished; len(c.inbox) == 0 && !vanished.IsZero() {
			switch silence := time.Since(vanished); {
			case silence >= deadAfter:
				return 0, c.fail("read", syscall.ETIMEDOUT)
			case silence >= keepAlive && c.reachesPeer():
				return 0, c.fail("read", syscall.ECONNRESET)
			}
			due = time.Now().Add(keepAlive)
		}
		c.net.await(c.readable, due, c.readBy)
	}
}

// reachesPeer reports whether the machine at the other end would answer.
func (c *conn) reachesPeer() bool {
	return c.peer.owner.host.on && c.net.connects(c.owner.host, c.peer.owner.host)
}

// take reads from the packets that have come, of which there is one at least.
func (c *conn) take(p []byte) (n int, _ error) {
	switch end := c.inbox[0].end; {
	case end == nil:
	case errors.Is(end, io.EOF):
		return 0, end
	default:
		c.reset = true
		wait.Signal(c.writable)
		return 0, c.fail("read", end)
	}
	for n < len(p) && len(c.inbox) > 0 && c.inbox[0].end == nil && passed(c.inbox[0].due) {
		first := &c.inbox[0]
		copied := copy(p[n:], first.data)
		n, first.data = n+copied, first.data[copied:]
		if len(first.data) == 0 {
			c.inbox = c.inbox[1:]
		}
	}
	if c.unread >= window {
		wait.Signal(c.peer.writable)
	}
	c.unread -= n
	return n, nil
}

func (c *conn) Write(p []byte) (int, error) {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	for {
		switch far := c.peer; {
		case c.closed:
			return 0, c.fail("write", net.ErrClosed)
		case c.reset:
			return 0, c.fail("write", syscall.EPIPE)
		case passed(c.writeBy):
			return 0, c.fail("write", os.ErrDeadlineExceeded)
		case far.closed && c.reachesPeer():
			c.reset = true
			if !far.vanished.IsZero() {
				far.send(packet{end: syscall.ECONNRESET})
			}
			return len(p), nil
		case far.unread < window:
			c.send(packet{data: slices.Clone(p)})
			return len(p), nil
		}
		c.net.await(c.writable, c.writeBy)
	}
}

func (c *conn) send(p packet) {
	far := c.peer
	p.due = time.Now().Add(c.net.latency(c.owner.host, far.owner.host))
	far.inbox, far.unread = append(far.inbox, p), far.unread+len(p.data)
	if len(far.inbox) == 1 {
		wait.Signal(far.readable)
	}
}

func (c *conn) Close() error {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	if c.closed {
		return c.fail("close", net.ErrClosed)
	}
	c.close(false)
	return nil
}

func (c *conn) close(vanish bool) {
	c.closed = true
	delete(c.owner.conns, c)
	if vanish {
		c.vanished = time.Now()
		if !c.net.carries(c.owner.host, c.peer.owner.host) { // what it had yet to get across is lost
			c.peer.inbox, c.peer.unread = nil, 0
		}
	} else {
		c.send(packet{end: io.EOF})
	}
	c.wake()
	c.peer.wake()
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error      { return c.setDeadlines(t, &c.readBy, &c.writeBy) }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadlines(t, &c.readBy) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadlines(t, &c.writeBy) }

func (c *conn) setDeadlines(t time.Time, deadlines ...*time.Time) error {
	c.net.mu.Lock()
	defer c.net.mu.Unlock()
	for _, deadline := range deadlines {
		*deadline = t
	}
	c.wake()
	return nil
}

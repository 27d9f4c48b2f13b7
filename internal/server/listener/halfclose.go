package listener

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A client that has closed only its sending side is still reading, and one that has closed its socket has gone.
// Both look the same until something is sent, to which only the second answers with a reset. So when a client's
// bytes end, the node sends the start of its answer early, a byte at a time, and gives up the work only at a reset.
const answerStart = "HTTP/1."

const (
	// The pauses between probes grow fourfold from firstProbePause. A relay in between takes one probe to find out, and passes the reset on at the next.
	firstProbePause = 50 * time.Millisecond
	// longestResetPause is the longest time between looks for a reset.
	longestResetPause = 100 * time.Millisecond
	// resetTime is longer than a round trip.
	resetTime = time.Second
)

// WithHalfClose returns a listener on whose connections a server of [NewServer] goes on with a request for as long as its client can read the answer.
// It goes outside [WithTLS].
func WithHalfClose(l net.Listener) net.Listener { return halfCloseListener{l} }

type halfCloseListener struct{ net.Listener }

func (l halfCloseListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if _, ok := conn.(io.ReaderFrom); ok {
		return fileConn{&probedConn{Conn: conn}}, nil
	}
	return &probedConn{Conn: conn}, nil
}

// probedConn is a connection on which the start of an answer can be sent before the rest is known.
type probedConn struct {
	net.Conn
	ended atomic.Bool // a read has met the end of the client's bytes

	mu        sync.Mutex
	early     int  // how much of answerStart has been sent
	answering bool // the server has begun to write the present request's answer
}

// fileConn lets net/http use sendfile, which it does only after it has written an answer's head.
type fileConn struct{ *probedConn }

func (c fileConn) ReadFrom(r io.Reader) (int64, error) { return io.Copy(c.Conn, r) }

// probed returns a connection's probedConn, or nil, and what lies beneath that.
func probed(conn net.Conn) (*probedConn, net.Conn) {
	switch c := conn.(type) {
	case fileConn:
		return c.probedConn, c.Conn
	case *probedConn:
		return c, c.Conn
	}
	return nil, conn
}

func (c *probedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, io.EOF) {
		c.ended.Store(true)
	}
	return n, err
}

func (c *probedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	sent := min(c.early, len(p))
	c.early -= sent
	c.answering = c.answering || !bytes.HasPrefix(p, []byte("HTTP/1.1 100 "))
	c.mu.Unlock()
	n, err := c.Conn.Write(p[sent:])
	return sent + n, err
}

// NetConn returns the connection underneath.
func (c *probedConn) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http deliver an error to a client that is still sending.
func (c *probedConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *probedConn) beginRequest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answering = false
}

// probe sends one more byte of the answer, unless the answer itself is doing that job.
func (c *probedConn) probe() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.answering && c.early < len(answerStart) {
		n, _ := io.WriteString(c.Conn, answerStart[c.early:c.early+1]) // a reset shows in the socket's state
		c.early += n
	}
}

// outlastHalfClose gives each request a context that ends when its client has gone. That of net/http ends with the client's bytes.
func outlastHalfClose(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := ConnOf(r)
		if c == nil || c.probed == nil {
			next.ServeHTTP(w, r)
			return
		}
		c.probed.beginRequest()
		ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
		defer cancel()
		defer context.AfterFunc(r.Context(), func() {
			c.AwaitDeparture(ctx, c.probed.probe)
			cancel()
		})()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// AwaitDeparture follows a read that has failed. It returns once the client can read no more, or ctx ends. probe must send it something.
func (c *Conn) AwaitDeparture(ctx context.Context, probe func()) {
	if c.probed != nil && c.probed.ended.Load() {
		c.awaitReset(ctx, probe)
	}
}

// Abandoned reports whether the client is known to have gone, even if some of what it sent is still unread.
func (c *Conn) Abandoned() bool {
	if socket := c.Socket(); socket == nil || !hungUp(socket) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), resetTime)
	defer cancel()
	return c.probed == nil || c.awaitReset(ctx, c.probed.probe)
}

// awaitReset reports whether the connection is gone before ctx ends.
func (c *Conn) awaitReset(ctx context.Context, probe func()) bool {
	socket, began := c.Socket(), time.Now()
	for due, pause := time.Duration(0), time.Millisecond; socket != nil; pause = min(2*pause, longestResetPause) {
		if ctx.Err() == nil && time.Since(began) >= due {
			probe()
			due = max(4*due, firstProbePause)
		}
		if !connected(socket) {
			break
		}
		if wait.For(ctx, pause) != nil {
			return false
		}
	}
	return true
}

// connected reports false once a socket has been reset or closed.
func connected(socket syscall.RawConn) (has bool) {
	_ = socket.Control(func(fd uintptr) { // it fails only if the socket is closed
		_, err := syscall.Getpeername(int(fd))
		has = err == nil
	})
	return has
}

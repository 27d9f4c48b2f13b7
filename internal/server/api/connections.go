package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// connections caps a server's open connections. At the cap it closes those that have been idle longest,
// rather than refuse new ones: otherwise anyone could shut others out by connecting and saying nothing.
// A connection is idle unless it carries a call with a valid key, a stream or a download.
type connections struct {
	limit int
	clock func() time.Duration // monotonic and positive

	mu            sync.Mutex
	open          map[net.Conn]*connection
	strangerBytes int // the sum of the connections' charges
}

type connection struct {
	net.Conn
	idleSince atomic.Int64 // zero while it is working
	known     atomic.Bool  // it has shown a key or a signature
	charge    int          // for what it sent before that; guarded by all.mu
	all       *connections
}

// connectionKey finds a request's connection in its context.
type connectionKey struct{}

func newConnections(limit int) *connections {
	began := time.Now()
	return &connections{limit: limit, clock: func() time.Duration { return time.Since(began) + 1 }, open: map[net.Conn]*connection{}}
}

// connectionLimit leaves half of the process's file descriptors to its store and its peers.
func connectionLimit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return maxConnections
	}
	return int(min(maxConnections, files.Cur/2))
}

// admit is an [http.Server.ConnContext].
func (cs *connections) admit(ctx context.Context, conn net.Conn) context.Context {
	c := &connection{Conn: conn, all: cs}
	c.rest()
	if socket, ok := underTLS(conn).(metered); ok {
		socket.Meter(c.received)
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.open[conn] = c; len(cs.open) > cs.limit {
		cs.evict(func(*connection) bool { return true })
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

// forgetClosed is an [http.Server.ConnState].
func (cs *connections) forgetClosed(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		cs.forget(conn)
	}
}

// forget needs cs.mu.
func (cs *connections) forget(conn net.Conn) {
	if c := cs.open[conn]; c != nil {
		c.setCharge(0)
		delete(cs.open, conn)
	}
}

// evict closes several of the chosen connections, so that few arrivals pay for the search.
// The newest goes only if all others are working. The caller holds cs.mu.
func (cs *connections) evict(chosen func(*connection) bool) {
	type candidate struct {
		conn  net.Conn
		since int64
	}
	var idle []candidate
	for conn, c := range cs.open {
		if since := c.idleSince.Load(); since != 0 && chosen(c) {
			idle = append(idle, candidate{conn, since})
		}
	}
	slices.SortFunc(idle, func(a, b candidate) int { return cmp.Compare(a.since, b.since) })
	for _, c := range idle[:1+len(idle)/64] {
		cs.forget(c.conn)
		_ = underTLS(c.conn).Close() // TLS's own farewell could block
	}
}

func underTLS(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}

// connectionOf returns nil for a request that did not come through [NewServer].
func connectionOf(r *http.Request) *connection {
	c, _ := r.Context().Value(connectionKey{}).(*connection)
	return c
}

func (c *connection) work() { c.idleSince.Store(0) }
func (c *connection) rest() { c.idleSince.Store(int64(c.all.clock())) }

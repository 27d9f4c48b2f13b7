package listener

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// connections caps a server's open connections. At the cap it closes those that have been idle longest,
// rather than refuse new ones: otherwise anyone could shut others out by connecting and saying nothing.
// A connection is idle unless it carries a call with a valid key, a stream or a download.
type connections struct {
	limit, unauthenticatedLimit int
	clock                       func() time.Duration // monotonic and positive

	mu                   sync.Mutex
	open                 map[net.Conn]*Conn
	unauthenticatedBytes int // the sum of the connections' charges

	// An evicted connection keeps its header until its goroutine has run, which on a busy node may be after thousands of others.
	closing      map[net.Conn]int // their charges
	closingBytes int
	changed      sync.Cond // a connection has been evicted, or has ended
}

// Conn is one client's connection.
type Conn struct {
	net.Conn
	idleSince atomic.Int64 // zero while it is working
	known     atomic.Bool  // its present request has shown a key or a signature
	charge    int          // for what it sent before that; guarded by all.mu
	all       *connections
	probed    *probedConn // nil unless it came through [WithHalfClose]
}

// connectionKey finds a request's connection in its context.
type connectionKey struct{}

func newConnections(limit int, scale memory.Scale) *connections {
	began := time.Now()
	cs := &connections{
		limit: min(limit, scale.Count(maxConnections)), unauthenticatedLimit: scale.Count(maxUnauthenticatedBytes),
		clock: func() time.Duration { return time.Since(began) + 1 }, open: map[net.Conn]*Conn{}, closing: map[net.Conn]int{},
	}
	cs.changed.L = &cs.mu
	return cs
}

// ConnectionLimit returns how many connections a node may keep open. It leaves half of the process's file descriptors to its store and its peers.
func ConnectionLimit() int { return min(maxConnections, host.OpenFileLimit()/2) }

// admit is an [http.Server.ConnContext].
func (cs *connections) admit(ctx context.Context, conn net.Conn) context.Context {
	c := &Conn{Conn: conn, all: cs}
	c.probed, _ = probed(conn)
	c.MarkIdle()
	c.meter()
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.open[conn] = c
	if len(cs.open) > cs.limit {
		cs.evict(func(*Conn) bool { return true })
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

// track is an [http.Server.ConnState].
func (cs *connections) track(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed && state != http.StateIdle {
		return
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if state == http.StateClosed {
		cs.forget(conn)
		if charge, ok := cs.closing[conn]; ok {
			delete(cs.closing, conn)
			cs.closingBytes -= charge
			cs.changed.Broadcast()
		}
	} else if c := cs.open[conn]; c != nil {
		c.known.Store(false) // its next header may be as costly as a stranger's
	}
}

// forget drops a connection and its charge. The caller holds cs.mu.
func (cs *connections) forget(conn net.Conn) {
	if c := cs.open[conn]; c != nil {
		c.setCharge(0)
		delete(cs.open, conn)
	}
}

// evict closes several of the chosen connections at once, so that few new connections have to
// pay for the search. It closes the newest only if all others are busy. The caller holds cs.mu.
func (cs *connections) evict(chosen func(*Conn) bool) {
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
		charge := cs.open[c.conn].charge
		cs.closing[c.conn], cs.closingBytes = charge, cs.closingBytes+charge
		cs.forget(c.conn)
		_ = UnderTLS(c.conn).Close() // closing the TLS connection itself sends close_notify, which could block
	}
	cs.changed.Broadcast()
}

// ConnOf returns a request's connection, or nil for a request that did not come through [NewServer].
func ConnOf(r *http.Request) *Conn {
	c, _ := r.Context().Value(connectionKey{}).(*Conn)
	return c
}

// MarkBusy protects the connection from being closed to make room, until [Conn.MarkIdle].
func (c *Conn) MarkBusy() { c.idleSince.Store(0) }

// MarkIdle notes that the connection carries no call.
func (c *Conn) MarkIdle() { c.idleSince.Store(int64(c.all.clock())) }

// tcpOf looks through wrappers such as TLS.
func tcpOf(conn net.Conn) *net.TCPConn {
	switch conn := conn.(type) {
	case *net.TCPConn:
		return conn
	case interface{ NetConn() net.Conn }:
		return tcpOf(conn.NetConn())
	}
	return nil
}

// Socket returns the connection's TCP socket, or nil if it has none.
func (c *Conn) Socket() syscall.RawConn {
	tcp := tcpOf(c.Conn)
	if tcp == nil {
		return nil
	}
	socket, _ := tcp.SyscallConn() // which fails only for nil
	return socket
}

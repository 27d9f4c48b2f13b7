package transport

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
)

// maxCorked bounds what a socket gathers for one system call.
const maxCorked = 256 << 10

// socket lies under TLS. It joins the records of one batch into one write, which crypto/tls would
// send 16 KiB at a time, and it notes every byte that arrives, even in the middle of a record.
type socket struct {
	net.Conn
	counters *counters

	heard   atomic.Bool // bytes have arrived since the monitor last looked
	reading atomic.Bool // the reader is waiting for the peer, rather than busy with what it has

	mu     sync.Mutex // TLS writes from the reader too: alerts and key updates
	corked bool
	buf    []byte
}

func (s *socket) Read(p []byte) (int, error) {
	s.reading.Store(true)
	n, err := s.Conn.Read(p)
	s.reading.Store(false)
	if n > 0 {
		s.heard.Store(true)
		s.counters.bytesReceived.Add(uint64(n))
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.buf = append(s.buf, p...)
	if !s.corked || len(s.buf) >= maxCorked {
		if err := s.flushLocked(); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// cork holds writes back until uncork.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = false
	return s.flushLocked()
}

func (s *socket) flushLocked() error {
	if len(s.buf) == 0 {
		return nil
	}
	s.counters.writes.Add(1)
	s.counters.bytesSent.Add(uint64(len(s.buf)))
	_, err := s.Conn.Write(s.buf)
	s.buf = s.buf[:0]
	return err
}

// conn is an authenticated live connection.
type conn struct {
	stream   net.Conn    // the plain text
	socket   *socket     // closing this never blocks, as closing TLS can
	node     base.NodeID // the peer's
	run      base.Run    // likewise
	inMemory bool        // to this process, so that its writes cost no packets
}

// loopback returns the two ends of a connection from this node to itself.
func loopback() (near, far *conn) {
	end := func(c net.Conn) *conn {
		s := &socket{Conn: c, counters: new(counters)}
		return &conn{stream: s, socket: s, inMemory: true}
	}
	a, b := net.Pipe()
	return end(a), end(b)
}

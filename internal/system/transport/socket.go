package transport

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/rawconn"
)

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

	outgoing []byte // taken from buf by whoever has the link's turn to write
	unsent   []byte // the end of that
}

func (s *socket) Read(p []byte) (int, error) {
	s.reading.Store(true)
	n, err := s.Conn.Read(p)
	s.reading.Store(false)
	if n > 0 {
		s.heard.Store(true)
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.corked {
		s.count(p)
		return s.Conn.Write(p)
	}
	s.buf = append(s.buf, p...)
	return len(p), nil
}

// cork holds all later writes back until a flush, so that TLS never blocks.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

// tryFlush sends what the kernel takes at once. Unless it reports that this was all, [socket.finishFlush] must follow.
func (s *socket) tryFlush() bool {
	s.mu.Lock()
	s.outgoing, s.buf = s.buf, reuse(s.outgoing)
	s.mu.Unlock()
	s.count(s.outgoing)
	s.unsent = s.outgoing[rawconn.TryWrite(s.Conn, s.outgoing):]
	return len(s.unsent) == 0
}

func (s *socket) finishFlush() (err error) {
	if len(s.unsent) > 0 {
		_, err = s.Conn.Write(s.unsent)
	}
	return err
}

func (s *socket) count(written []byte) {
	s.counters.writes.Add(1)
	s.counters.bytesSent.Add(uint64(len(written)))
}

// reuse empties a buffer, and lets go of an unusually large one.
func reuse(buffer []byte) []byte {
	if cap(buffer) > maxKeptBuffer {
		return nil
	}
	return buffer[:0]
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

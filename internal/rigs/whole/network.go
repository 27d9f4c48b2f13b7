package whole

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	port = 7400
	// A packet takes between one and two times leastLatency, and whatever its hosts add.
	leastLatency = 200 * time.Microsecond
	// synEvery is how often a dialler that gets no answer tries again.
	synEvery = time.Second
)

// network joins some hosts.
type network struct {
	mu    sync.Mutex
	rng   *rand.Rand
	hosts []*host
	names map[string]*host
	cuts  map[[2]*host]bool // from, to
}

// host is a machine as the network sees it. The network's mutex guards its fields.
type host struct {
	ip      net.IP
	on      bool
	held    bool             // nothing reaches it or leaves it
	delay   time.Duration    // the most that is added to a packet's time
	stale   map[string]*host // what it takes some names to lead to, until the network heals
	sockets *sockets         // of its last process
}

// sockets are one process's listener and connections.
type sockets struct {
	net      *network
	host     *host
	conns    map[*conn]bool
	backlog  []*conn
	arrived  chan struct{}
	deaf     bool // its listener is closed
	ended    bool
	lastPort int
}

func newNetwork(rng *rand.Rand) *network {
	return &network{rng: rng, names: map[string]*host{}, cuts: map[[2]*host]bool{}}
}

// change makes a change to the hosts, names or cuts.
func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	for _, h := range n.hosts {
		if h.sockets != nil {
			for c := range h.sockets.conns {
				c.wake()
			}
		}
	}
}

// addHost returns a new host, which its IP address always leads to.
func (n *network) addHost() (h *host) {
	n.change(func() {
		h = &host{ip: net.IPv4(192, 0, 2, byte(len(n.hosts))), on: true}
		n.hosts, n.names[h.ip.String()] = append(n.hosts, h), h
	})
	return h
}

func (n *network) carries(from, to *host) bool {
	return !from.held && !to.held && !n.cuts[[2]*host{from, to}]
}

func (n *network) connects(a, b *host) bool { return n.carries(a, b) && n.carries(b, a) }

func (n *network) latency(from, to *host) time.Duration {
	return leastLatency + time.Duration(n.rng.Int64N(int64(leastLatency+from.delay+to.delay)))
}

// open gives a new process its sockets.
func (n *network) open(h *host) (s *sockets) {
	n.change(func() {
		s = &sockets{net: n, host: h, conns: map[*conn]bool{}, arrived: make(chan struct{}, 1), lastPort: port}
		h.on, h.sockets = true, s
	})
	return s
}

// end closes a process's sockets for good. Its peers are told, unless the power is cut.
func (s *sockets) end(powerCut bool) {
	s.net.change(func() {
		s.ended, s.deaf, s.host.on = true, true, !powerCut
		for c := range s.conns {
			c.close(powerCut)
		}
		s.host.held = false
	})
	wait.Signal(s.arrived)
}

func (s *sockets) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	name, _, err := net.SplitHostPort(addr)
	for pause := 2 * leastLatency; err == nil; pause = synEvery {
		if wait.For(ctx, pause) != nil {
			err = ctx.Err()
			break
		}
		var c *conn
		if c, err = s.connect(name); c != nil {
			return c, nil
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
}

// connect returns neither a connection nor an error if no answer comes.
func (s *sockets) connect(name string) (*conn, error) {
	s.net.mu.Lock()
	defer s.net.mu.Unlock()
	to := cmp.Or(s.host.stale[name], s.net.names[name])
	switch {
	case s.ended:
		return nil, net.ErrClosed
	case to == nil:
		return nil, &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
	case !to.on || !s.net.connects(s.host, to):
		return nil, nil
	case to.sockets == nil || to.sockets.deaf:
		return nil, syscall.ECONNREFUSED
	}
	s.lastPort++
	here, there := &net.TCPAddr{IP: s.host.ip, Port: s.lastPort}, to.sockets.Addr()
	near, far := newConn(s, here, there), newConn(to.sockets, there, here)
	near.peer, far.peer = far, near
	to.sockets.backlog = append(to.sockets.backlog, far)
	wait.Signal(to.sockets.arrived)
	return near, nil
}

// Accept implements [net.Listener].
func (s *sockets) Accept() (net.Conn, error) {
	s.net.mu.Lock()
	defer s.net.mu.Unlock()
	for !s.deaf {
		if len(s.backlog) > 0 {
			c := s.backlog[0]
			s.backlog = s.backlog[1:]
			return c, nil
		}
		s.net.await(s.arrived)
	}
	return nil, net.ErrClosed
}

// Close implements [net.Listener].
func (s *sockets) Close() error {
	s.net.change(func() { s.deaf = true })
	wait.Signal(s.arrived)
	return nil
}

// Addr implements [net.Listener].
func (s *sockets) Addr() net.Addr { return &net.TCPAddr{IP: s.host.ip, Port: port} }

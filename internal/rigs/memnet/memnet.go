// Package memnet runs a test's HTTP servers and their clients on a simulated clock, so that a busy machine cannot make their time limits run out.
package memnet

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// simulations has the *Network of each test that [Simulate] is running.
var simulations sync.Map

// Simulate runs a test on a simulated clock, with a [Network] in memory. The test must not be parallel, and can have no subtests.
func Simulate(t *testing.T, test func(*testing.T)) {
	// With -race, Go 1.26 crashes in its own runtime when several threads fire one bubble's timers.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	emptyPools()
	defer emptyPools()
	synctest.Test(t, func(t *testing.T) {
		simulations.Store(t, &Network{listeners: map[string]*listener{}})
		defer simulations.Delete(t)
		test(t)
	})
}

// emptyPools drops what is pooled, since a channel or a timer must not pass into or out of a simulation.
// A [sync.Pool] keeps its contents through one collection.
func emptyPools() {
	runtime.GC()
	runtime.GC()
}

// Network connects clients and servers by pipes, since a simulated clock stands still while anything waits on a socket.
// A nil one uses real sockets.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*listener
}

// Of returns nil for a test that is not simulated.
func Of(t testing.TB) *Network {
	found, _ := simulations.Load(t)
	network, _ := found.(*Network)
	return network
}

// NewServer returns a server, which the caller must start and close.
func (n *Network) NewServer(handler http.Handler) *httptest.Server {
	return &httptest.Server{Listener: n.Listen(), Config: &http.Server{Handler: handler}}
}

// Listen listens on a new port.
func (n *Network) Listen() net.Listener {
	if n == nil {
		return must.Get(net.Listen("tcp", "127.0.0.1:0"))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &listener{addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + len(n.listeners)}, conns: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	n.listeners[l.addr.String()] = l
	return l
}

// Client returns a client of the network's servers, whose connections end with the test.
func (n *Network) Client(t testing.TB) *http.Client {
	transport := &http.Transport{DialContext: n.Dial}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// Dial connects to a server.
func (n *Network) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if n == nil {
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	n.mu.Lock()
	l := n.listeners[addr]
	n.mu.Unlock()
	if l != nil {
		near, far := net.Pipe()
		select {
		case l.conns <- far:
			return near, nil
		case <-l.open.Done():
		}
	}
	return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
}

type listener struct {
	addr  net.Addr
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return nil
}

func (l *listener) Addr() net.Addr { return l.addr }

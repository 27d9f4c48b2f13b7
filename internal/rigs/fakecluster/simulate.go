package fakecluster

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
	"time"
)

// simulations has the *memoryNetwork of each test that [Simulate] is running.
var simulations sync.Map

// Simulate runs a test on a simulated clock, so that a busy machine cannot make a client's time limits run out.
// The clusters that the test makes are reached through memory. The test must not be parallel, and can have no subtests.
func Simulate(t *testing.T, test func(*testing.T)) {
	// With -race, Go 1.26 crashes in its own runtime when several threads fire one bubble's timers.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	emptyPools()
	defer emptyPools()
	synctest.Test(t, func(t *testing.T) {
		simulations.Store(t, &memoryNetwork{listeners: map[string]*memoryListener{}})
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

// memoryNetwork connects clients and servers by pipes, since a simulated clock stands still while anything waits on a socket.
type memoryNetwork struct {
	mu        sync.Mutex
	listeners map[string]*memoryListener
}

// networkOf returns nil for a test that is not simulated.
func networkOf(t testing.TB) *memoryNetwork {
	found, _ := simulations.Load(t)
	network, _ := found.(*memoryNetwork)
	return network
}

// Serve starts a server that the cluster's clients can reach. The caller must close it.
func (c *Cluster) Serve(handler http.Handler) *httptest.Server {
	n := c.network
	if n == nil {
		return httptest.NewServer(handler)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &memoryListener{addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1 + len(n.listeners)}, conns: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	n.listeners[l.addr.String()] = l
	server := &httptest.Server{Listener: l, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Millisecond) // clients judge nodes by their times, so those must not be zero
		handler.ServeHTTP(w, r)
	})}}
	server.Start()
	return server
}

// Dial connects to one of the cluster's nodes, whether or not it is simulated.
func (c *Cluster) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if c.network == nil {
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	c.network.mu.Lock()
	l := c.network.listeners[addr]
	c.network.mu.Unlock()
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

type memoryListener struct {
	addr  net.Addr
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.close()
	return nil
}

func (l *memoryListener) Addr() net.Addr { return l.addr }

package bench

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const linkBurst = 32 << 10

var errDropped = errors.New("the link dropped")

// link is one partner's network. It counts what arrives, may limit its speed,
// and breaks all of its connections at once at chosen byte counts.
type link struct {
	dialer  dialFunc
	limiter *rate.Limiter   // nil if unlimited
	meter   func(bytes int) // is told of all that arrives

	mu       sync.Mutex
	conns    map[*linkConn]struct{}
	received int64
	byAddr   map[string]int64
	cuts     []int64 // values of received, ascending
	drops    int
}

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// newLink returns a link that dials TCP, unless it is given a dialer.
func newLink(dialer dialFunc, megabytesPerSecond float64, meter func(bytes int)) *link {
	if dialer == nil {
		dialer = (&net.Dialer{Timeout: 10 * time.Second}).DialContext
	}
	l := &link{dialer: dialer, meter: meter, conns: map[*linkConn]struct{}{}, byAddr: map[string]int64{}}
	if megabytesPerSecond > 0 {
		l.limiter = rate.NewLimiter(rate.Limit(megabytesPerSecond*1e6), linkBurst)
	}
	return l
}

func (l *link) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := l.dialer(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	c := &linkConn{Conn: conn, link: l, addr: addr}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[c] = struct{}{}
	return c, nil
}

// dropAfter makes the link drop once each of these many more bytes have arrived, and at no other time.
func (l *link) dropAfter(counts []int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cuts = slices.Sorted(slices.Values(counts))
	for i := range l.cuts {
		l.cuts[i] += l.received
	}
}

func (l *link) totals() (received int64, drops int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.received, l.drops
}

// busiest returns the address that has sent the most.
func (l *link) busiest() (addr string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for a, n := range l.byAddr {
		if n > l.byAddr[addr] {
			addr = a
		}
	}
	return addr
}

// arrive accounts for n bytes, and returns how many of them got through before the link dropped.
func (l *link) arrive(addr string, n int) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var err error
	if len(l.cuts) > 0 && l.received+int64(n) > l.cuts[0] {
		n, err = int(l.cuts[0]-l.received), errDropped
		l.cuts = l.cuts[1:]
		l.drops++
		for c := range l.conns {
			// Close would wait for the readers. This makes their reads fail instead, and their owners then close the connections.
			_ = c.SetDeadline(time.Unix(1, 0))
		}
	}
	l.received += int64(n)
	l.byAddr[addr] += int64(n)
	l.meter(n)
	return n, err
}

type linkConn struct {
	net.Conn
	link *link
	addr string
}

func (c *linkConn) Read(p []byte) (int, error) {
	limiter := c.link.limiter
	if limiter != nil {
		p = p[:min(len(p), linkBurst)]
	}
	n, err := c.Conn.Read(p)
	if limiter != nil {
		time.Sleep(limiter.ReserveN(time.Now(), n).Delay())
	}
	if n, err := c.link.arrive(c.addr, n); err != nil {
		return n, err
	}
	return n, err
}

func (c *linkConn) Close() error {
	c.link.mu.Lock()
	delete(c.link.conns, c)
	c.link.mu.Unlock()
	return c.Conn.Close()
}

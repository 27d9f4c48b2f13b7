package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

var errDropped = errors.New("the link dropped")

// link is one partner's network. It counts what arrives, may limit its speed and delay it,
// and breaks all of its connections at once at chosen byte counts.
type link struct {
	dialer  dialFunc
	limiter *rate.Limiter
	class   linkClass
	meter   func(bytes int) // is told of all that arrives

	mu       sync.Mutex
	conns    map[*linkConn]struct{}
	received int64
	taken    int64 // of received, by takeTotals
	byAddr   map[string]int64
	cuts     []int64 // values of received, ascending
	drops    int
}

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// newLink returns a link that dials TCP, unless it is given a dialer.
func newLink(dialer dialFunc, class linkClass, meter func(bytes int)) *link {
	if dialer == nil {
		dialer = (&net.Dialer{Timeout: 10 * time.Second}).DialContext
	}
	return &link{dialer: dialer, class: class, limiter: newLimiter(class.rate), meter: meter, conns: map[*linkConn]struct{}{}, byAddr: map[string]int64{}}
}

// newLimiter returns one that saves up for 10 ms, so that a reader which wakes late loses none of its rate. A rate of 0 is no limit.
func newLimiter(bytesPerSecond float64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, math.MaxInt)
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(int(bytesPerSecond/100), 4<<10))
}

func (l *link) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if err := wait.For(ctx, l.class.roundTrip); err != nil {
		return nil, err
	}
	conn, err := l.dialer(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	if l.class.roundTrip > 0 {
		conn = newLateConn(conn, l.class.roundTrip)
	}
	c := &linkConn{Conn: conn, link: l, addr: addr, flow: newLimiter(l.class.flowRate())}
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

// dropAtRandom also makes the link drop at random times, until ctx ends.
func (l *link) dropAtRandom(ctx context.Context, mean time.Duration, rng *rand.Rand) {
	for wait.For(ctx, time.Duration(rng.ExpFloat64()*float64(mean))) == nil {
		l.mu.Lock()
		l.dropLocked()
		l.mu.Unlock()
	}
}

func (l *link) dropLocked() {
	l.drops++
	for c := range l.conns {
		// Close would wait for the readers. This makes their reads fail instead, and their owners then close the connections.
		_ = c.SetDeadline(time.Unix(1, 0))
	}
}

// takeTotals returns what has happened since it was last called.
func (l *link) takeTotals() (received int64, drops int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	received, drops = l.received-l.taken, l.drops
	l.taken, l.drops = l.received, 0
	return received, drops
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
		l.dropLocked()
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
	flow *rate.Limiter
}

func (c *linkConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.flow.Burst()/2, c.link.limiter.Burst()/2)])
	now := time.Now()
	time.Sleep(max(c.flow.ReserveN(now, n).DelayFrom(now), c.link.limiter.ReserveN(now, n).DelayFrom(now)))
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

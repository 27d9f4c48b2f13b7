package bench

import (
	"bytes"
	"math"
	"net"
	"sync"
	"time"
)

// linkClass is a kind of path between a partner and the cluster. The zero value has no limit and no delay.
type linkClass struct {
	name      string
	rate      float64 // in bytes a second
	roundTrip time.Duration
	loss      float64 // the share of packets
}

const megabit = 1e6 / 8

var (
	nearLink = linkClass{"near", 500 * megabit, 20 * time.Millisecond, 0.00005}
	midLink  = linkClass{"mid", 50 * megabit, 90 * time.Millisecond, 0.001}
	farLink  = linkClass{"far", 10 * megabit, 240 * time.Millisecond, 0.005}

	linkClasses = []linkClass{nearLink, midLink, farLink}
)

// linkFor returns the link of the partner that takes a slice. Whole copies and the largest twentieth of the slices are near, and the smaller half are far.
func (p Partners) linkFor(s slice) linkClass {
	switch {
	case !p.WAN:
		return linkClass{rate: p.LinkMBps * 1e6}
	case int(s) <= (p.Slices+19)/20:
		return nearLink
	case int(s) <= (p.Slices+1)/2:
		return midLink
	}
	return farLink
}

// flowRate is the most that one connection of classic TCP carries in a second at this loss (Mathis and others, 1997), or 0 if there is no loss.
func (c linkClass) flowRate() float64 {
	const segmentBytes = 1460
	if c.loss == 0 {
		return 0
	}
	return segmentBytes / c.roundTrip.Seconds() / math.Sqrt(c.loss)
}

// lateConn holds up all that is written to it. To a client that asks and is answered, that is the same as half of the delay each way.
type lateConn struct {
	net.Conn
	delay  time.Duration
	writes chan lateWrite
	closed chan struct{}
	once   sync.Once
}

type lateWrite struct {
	data []byte
	due  time.Time
}

func newLateConn(conn net.Conn, delay time.Duration) *lateConn {
	c := &lateConn{Conn: conn, delay: delay, writes: make(chan lateWrite, 64), closed: make(chan struct{})}
	go func() {
		for {
			select {
			case <-c.closed:
				return
			case w := <-c.writes:
				time.Sleep(time.Until(w.due))
				_, _ = conn.Write(w.data) // the reader learns of a broken connection, as it does when the kernel has taken the bytes
			}
		}
	}()
	return c
}

func (c *lateConn) Write(p []byte) (int, error) {
	select {
	case c.writes <- lateWrite{bytes.Clone(p), time.Now().Add(c.delay)}:
		return len(p), nil
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

func (c *lateConn) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// Package longlink is a long, thin link that loses packets, between two network namespaces. The kernel's own TCP runs over it,
// so slow start, congestion control and retransmission are real. It needs root and TUN devices, but not netem.
package longlink

import (
	"io"
	"math/rand/v2"
	"sync"
	"time"
)

// mtu is that of a TUN device.
const mtu = 1500

// Shape describes each direction of a link.
type Shape struct {
	BitsPerSecond float64 // headers included
	RoundTrip     time.Duration
	Loss          float64 // the share of packets that are lost at random, besides those that find a round trip's worth queued
	Seed          uint64
}

// Fault is something that befalls a link.
type Fault string

// The faults.
const (
	Reset     Fault = "reset"      // every connection is reset
	Forget    Fault = "forget"     // every connection goes silent for good, as when a NAT restarts; new ones work
	ForgetOne Fault = "forget-one" // the same, for the connection that last carried data
	Outage    Fault = "outage"     // nothing passes for OutageTime
)

// OutageTime is how long an [Outage] lasts.
const OutageTime = 3 * time.Second

// Link carries IPv4 packets.
type Link struct {
	shape Shape

	mu        sync.Mutex
	fates     map[connection]Fault // of every connection so far; empty for a sound one
	busiest   connection
	downUntil time.Time
	opened    int
}

// New returns a link that carries nothing yet.
func New(shape Shape) *Link { return &Link{shape: shape, fates: map[connection]Fault{}} }

// Suffer makes a fault happen now.
func (l *Link) Suffer(fault Fault) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch fault {
	case Outage:
		l.downUntil = time.Now().Add(OutageTime)
	case ForgetOne:
		l.fates[l.busiest] = Forget
	case Reset, Forget:
		for c, fate := range l.fates {
			if fate == "" {
				l.fates[c] = fault
			}
		}
	}
}

// Opened returns how many connections have been attempted.
func (l *Link) Opened() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.opened
}

// admit reports whether the faults let a packet pass. It may turn the packet into a reset.
func (l *Link) admit(p packet) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !p.isTCP() || time.Now().Before(l.downUntil) {
		return false
	}
	c := p.connection()
	if p.opens() {
		l.fates[c] = ""
		l.opened++
	}
	if l.fates[c] == Reset {
		p.makeReset()
	} else if l.fates[c] == "" && len(p) == mtu {
		l.busiest = c
	}
	return l.fates[c] != Forget
}

// Carry is one direction of the link. Each read and each write is a packet. It returns once a read fails.
func (l *Link) Carry(to io.Writer, from io.Reader) {
	type flight struct {
		packet
		lands time.Time
	}
	const leastPacketBits = 8 * 40
	flights := make(chan flight, 1+int(2*l.shape.RoundTrip.Seconds()*l.shape.BitsPerSecond/leastPacketBits))
	go func() {
		defer close(flights)
		random, free := rand.New(rand.NewPCG(l.shape.Seed, 0)), time.Now()
		for {
			p := make(packet, mtu)
			n, err := from.Read(p)
			if err != nil {
				return
			}
			now := time.Now()
			if queued := max(free.Sub(now), 0); queued <= l.shape.RoundTrip && l.admit(p[:n]) {
				free = now.Add(queued + time.Duration(float64(8*n)/l.shape.BitsPerSecond*float64(time.Second)))
				if random.Float64() >= l.shape.Loss {
					flights <- flight{p[:n], free.Add(l.shape.RoundTrip / 2)}
				}
			}
		}
	}()
	for f := range flights {
		time.Sleep(time.Until(f.lands))
		_, _ = to.Write(f.packet) // a packet that is refused is lost
	}
}

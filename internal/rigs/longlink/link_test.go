package longlink

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func newPacket(port, flags byte) packet {
	p := make(packet, mtu)
	p[0], p[protocolAt] = 0x45, protocolTCP
	p.segment()[1], p.segment()[flagsAt] = port, flags
	return p
}

func TestALinkDelaysPacesAndLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, sender := io.Pipe()
		go func() {
			defer sender.Close()
			for range 20_000 { // twice as many as fit
				must.Get(sender.Write(newPacket(1, flagACK)))
				time.Sleep(500 * time.Microsecond)
			}
		}()
		var landed []time.Duration
		began := time.Now()
		New(Shape{BitsPerSecond: 1000 * 8 * mtu, RoundTrip: 200 * time.Millisecond, Loss: 0.1}).Carry(base.WriterFunc(func(p []byte) (int, error) {
			landed = append(landed, time.Since(began))
			return len(p), nil
		}), from)
		if first, last := landed[0].Milliseconds(), landed[len(landed)-1].Milliseconds(); first < 101 || first > 105 || last/10 != 1030 || len(landed) < 9000 || len(landed) > 9350 {
			t.Errorf("%d packets landed, from %d to %d ms", len(landed), first, last)
		}
	})
}

func TestFaultsBefallOnlyTheConnectionsThatAreOpen(t *testing.T) {
	l := New(Shape{})
	for port, fault := range []Fault{Forget, Reset} {
		l.admit(newPacket(byte(port), flagSYN))
		l.Suffer(fault)
	}
	l.admit(newPacket(2, flagSYN))
	for port, want := range [][2]bool{{false, false}, {true, true}, {true, false}} {
		p := newPacket(byte(port), flagACK)
		passes := l.admit(p)
		must.Equal(t, "whether a packet passes, and as a reset", [2]bool{passes, p.segment()[flagsAt]&flagRST != 0}, want)
	}
}

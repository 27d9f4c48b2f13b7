package whole

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/nettest"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// connected returns two processes' sockets, and the ends of a connection between them.
func connected() (a, b *sockets, near, far net.Conn) {
	n := newNetwork(rand.New(rand.NewPCG(1, 1)))
	a, b = n.open(n.addHost()), n.open(n.addHost())
	near = must.Get(a.dial(context.Background(), "tcp", b.Addr().String()))
	return a, b, near, must.Get(b.Accept())
}

func TestASimulatedConnectionBehavesAsAnyOther(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		a, b, near, far := connected()
		return near, far, func() { a.end(false); b.end(false) }, nil
	})
}

func readWithin(c net.Conn, limit time.Duration) (string, error) {
	must.Do(c.SetReadDeadline(time.Now().Add(limit)))
	text := make([]byte, 100)
	n, err := c.Read(text)
	return string(text[:n]), err
}

func TestACutHoldsUpOneWayAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, near, far := connected()
		a.net.change(func() { a.net.cuts[[2]*host{a.host, b.host}] = true })
		must.Get(near.Write([]byte("there")))
		must.Get(far.Write([]byte("back")))
		must.Equal(t, "the open way", must.Get(readWithin(near, time.Second)), "back")
		_, err := readWithin(far, time.Minute)
		must.Equal(t, "silence on the cut way", errors.Is(err, os.ErrDeadlineExceeded), true)
		a.net.change(func() { clear(a.net.cuts) })
		must.Equal(t, "after the cut", must.Get(readWithin(far, time.Second)), "there")
	})
}

func TestPeersHearOfAKillAndNotOfAPowerCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, near, _ := connected()
		b.end(false)
		_, err := readWithin(near, time.Second)
		must.Equal(t, "a read after a kill", err, io.EOF)
		_, err = a.dial(t.Context(), "tcp", b.Addr().String())
		must.Equal(t, "a refusal after a kill", errors.Is(err, syscall.ECONNREFUSED), true)

		_, b, near, _ = connected()
		b.end(true)
		_, err = readWithin(near, time.Minute)
		must.Equal(t, "silence after a power cut", errors.Is(err, os.ErrDeadlineExceeded), true)
		b.net.open(b.host)
		must.Get(near.Write([]byte("anyone?")))
		_, err = readWithin(near, time.Second)
		must.Equal(t, "a reset once the machine is back", errors.Is(err, syscall.ECONNRESET), true)
	})
}

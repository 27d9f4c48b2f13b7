package localcluster

import (
	"bufio"
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestDelayedConnectionDeliversAllInOrderAndNothingEarly(t *testing.T) {
	const delay = 20 * time.Millisecond
	l := must.Get(net.Listen("tcp", loopback+":0"))
	defer l.Close()
	network := NewNetwork(delay)
	defer network.Close()
	if err := network.Attach(&Node{Addr: l.Addr().String()}); err != nil {
		t.Skip("this system has only one loopback address:", err)
	}
	answer := make([]byte, 3*windowBytes)
	must.Get(rand.NewChaCha8([32]byte{}).Read(answer))
	go func() {
		conn := must.Get(l.Accept())
		defer conn.Close() // while the last bytes are under way
		must.Get(conn.Read(make([]byte, 1)))
		must.Get(conn.Write(answer))
	}()

	conn, asked := must.Get(net.Dial("tcp", Relayed(l.Addr().String()))), time.Now()
	defer conn.Close()
	must.Get(conn.Write([]byte{1}))
	reader := bufio.NewReader(conn)
	must.Get(reader.Peek(1))
	if took := time.Since(asked); took < 2*(delay-leeway) {
		t.Errorf("the round trip took %v", took)
	}
	if got := must.Get(io.ReadAll(reader)); !bytes.Equal(got, answer) {
		t.Errorf("%d bytes came, which differ from the %d that were sent", len(got), len(answer))
	}
	if taken := network.TakeDelays(); taken.P50 < 19 {
		t.Errorf("the delays were measured as %+v", taken)
	}
}

func TestLinksShareOnlyALookThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c census
		looks := 0
		look := func() holders {
			looks++
			time.Sleep(time.Second)
			return holders{"look": looks}
		}
		early := time.Now()
		time.Sleep(time.Second)
		during := time.Now().Add(time.Second / 2)
		must.Equal(t, "the look for the first link", c.since(early, look)["look"], 1)
		must.Equal(t, "the look for one as old", c.since(early, look)["look"], 1)
		must.Equal(t, "the look for one that came during the first", c.since(during, look)["look"], 2)
	})
}

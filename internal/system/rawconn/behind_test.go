package rawconn

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestWritesBehindNeverWaitAndArriveInOrder(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	near, far := Wrap(must.Get(net.Dial("tcp", l.Addr().String()))), must.Get(l.Accept())
	defer near.Close()
	defer far.Close()
	backlog := WriteBehind(near)
	if backlog == nil {
		t.Skip("this build has no raw connections")
	}
	sent := make([]byte, 32<<20)
	must.Get(rand.NewChaCha8([32]byte{}).Read(sent))
	writeAll := func() {
		for some := range slices.Chunk(sent, 5000) {
			must.Get(near.Write(some))
		}
	}
	writeAll()
	if backlog.Len() == 0 {
		t.Fatal("the socket was meant to be full")
	}
	got := make([]byte, len(sent))
	must.Get(io.ReadFull(far, got))
	must.Do(backlog.Await())
	must.Equal(t, "whether the bytes are the same, and how many wait", []any{bytes.Equal(got, sent), backlog.Len()}, []any{true, int64(0)})

	writeAll()
	writeAll()
	must.Do(far.Close())
	if backlog.Await() == nil {
		t.Error("a wait for a peer that has gone gives no error")
	}
}

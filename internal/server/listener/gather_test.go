package listener

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// countedConn is also the listener that accepts it.
type countedConn struct {
	net.Conn
	writes atomic.Int64
}

func (c *countedConn) Accept() (net.Conn, error) { return c, nil }
func (c *countedConn) Addr() net.Addr            { return c.LocalAddr() }

func (c *countedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestTheRecordsOfAWriteGoOutTogetherAndNoneStaysBehind(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	near, far := net.Pipe()
	defer far.Close()
	counted := &countedConn{Conn: near}
	server := must.Get(WithTLS(counted, certified.TLS).Accept())
	client := tls.Client(far, &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"})
	for i, size := range []int{100_000, 1, recordBytes, recordBytes + 1, 3*recordBytes + 10, 128 << 10, maxGathered + 1, 3 * maxGathered, 7} {
		sent, got, before, done := make([]byte, size), make([]byte, size), counted.writes.Load(), make(chan int)
		rand.Read(sent)
		go func() { done <- must.Get(server.Write(sent)) }()
		must.Get(io.ReadFull(client, got))
		must.Equal(t, "right bytes", <-done == size && bytes.Equal(got, sent), true)
		if writes := counted.writes.Load() - before; i > 0 && size <= maxGathered && writes > 2 {
			t.Errorf("%d bytes took %d writes", size, writes)
		}
	}
}

package listener

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

type meteredListener struct{ net.Listener }

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &meteredConn{Conn: conn}, err
}

type meteredConn struct {
	net.Conn
	read func(from io.Reader, p []byte) (int, error)
}

func (c *meteredConn) Meter(read func(from io.Reader, p []byte) (int, error)) { c.read = read }
func (c *meteredConn) Read(p []byte) (int, error)                             { return c.read(c.Conn, p) }

// serve starts a server that may have 16 connections, with the budget that goes with so many. It returns its address.
func serve(t *testing.T, secure bool, h http.HandlerFunc) string {
	l := net.Listener(meteredListener{must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))})
	if secure {
		withCertificate := httptest.NewTLSServer(nil)
		withCertificate.Close()
		l = WithTLS(l, withCertificate.TLS)
	}
	server, conns := NewServer(h, slog.New(slog.DiscardHandler), 0, memory.Scale{}), newConnections(burst, memory.Scale{})
	conns.unauthenticatedLimit = burst * maxUnauthenticatedBytes / maxConnections
	server.ConnContext, server.ConnState = conns.admit, conns.track
	go func() { _ = server.Serve(WithHalfClose(l)) }()
	t.Cleanup(func() { server.Close() })
	return l.Addr().String()
}

const burst = 16

func dial(t *testing.T, secure bool, addr string) net.Conn {
	conn := must.Get(new(net.Dialer).DialContext(t.Context(), "tcp", addr))
	t.Cleanup(func() { conn.Close() })
	if secure {
		return tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	return conn
}

func TestABurstOfRequestsWithKeysClosesNoConnection(t *testing.T) {
	for _, secure := range []bool{false, true} {
		arrived, checked := make(chan struct{}), make(chan struct{})
		addr := serve(t, secure, func(w http.ResponseWriter, r *http.Request) {
			arrived <- struct{}{}
			<-checked
			ConnOf(r).MarkAuthenticated()
			n, _ := io.Copy(io.Discard, r.Body)
			fmt.Fprint(w, n)
		})
		conns := make([]net.Conn, burst)
		for i := range conns {
			conns[i] = dial(t, secure, addr)
			must.Get(io.WriteString(conns[i], "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 5000\r\n\r\n"+strings.Repeat("x", 5000)))
			select {
			case <-arrived:
			case <-time.After(20 * time.Second):
				t.Fatalf("with TLS %v, request %d never reached the handler", secure, i)
			}
		}
		close(checked)
		for i, conn := range conns {
			answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				t.Fatalf("with TLS %v, request %d got %v", secure, i, err)
			}
			must.Equal(t, "the bytes of the body", string(must.Get(io.ReadAll(answer.Body))), "5000")
			answer.Body.Close()
		}
	}
}

func TestAnUnfinishedHeaderOverTheBudgetIsClosed(t *testing.T) {
	for _, secure := range []bool{false, true} {
		conn := dial(t, secure, serve(t, secure, nil))
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\n"+strings.Repeat("a:\n", 7000)) // it may be closed before the end
		answer, _ := io.ReadAll(conn)
		must.Equal(t, "the answer, which without the budget is 431", string(answer), "")
	}
}

func TestPlainHTTPAtATLSPortIsToldSo(t *testing.T) {
	conn := dial(t, false, serve(t, true, nil))
	must.Get(io.WriteString(conn, "GET / HTTP/1.1\r\n\r\n"))
	must.Equal(t, "the answer", string(must.Get(io.ReadAll(conn))), "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
}

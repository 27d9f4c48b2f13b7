package listener

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
)

// WithTLS is [tls.NewListener] with connections whose decrypted text a server of [NewServer] can meter.
// Their handshake counts towards the time for their first header.
func WithTLS(l net.Listener, cfg *tls.Config) net.Listener { return secureListener{l, cfg} }

type secureListener struct {
	net.Listener
	cfg *tls.Config
}

func (l secureListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	under := &gatheringConn{Conn: conn}
	return &secureConn{Conn: tls.Server(under, l.cfg), under: under, read: io.Reader.Read}, nil
}

type secureConn struct {
	*tls.Conn
	under *gatheringConn
	read  func(from io.Reader, p []byte) (int, error)
}

func (c *secureConn) Meter(read func(from io.Reader, p []byte) (int, error)) { c.read = read }

func (c *secureConn) Read(p []byte) (int, error) {
	n, err := c.read(c.Conn, p)
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		// Clients know these words, which net/http uses for a plain TLS connection. The connection ends whether or not they arrive.
		_, _ = io.WriteString(notTLS.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		return n, io.EOF
	}
	return n, err
}

func (c *secureConn) Write(p []byte) (int, error) {
	if len(p) > recordBytes && c.Handshake() == nil { // a handshake's records could not wait
		c.under.awaited.Store(int64(min(len(p), maxGathered)))
	}
	return c.Conn.Write(p)
}

// UnderTLS returns the connection beneath TLS, whose Close never blocks.
func UnderTLS(conn net.Conn) net.Conn {
	_, conn = probed(conn)
	if secure, ok := conn.(*secureConn); ok {
		return secure.under.Conn
	}
	return conn
}

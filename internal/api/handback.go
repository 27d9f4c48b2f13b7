package api

import (
	"io"
	"net"
	"net/http"
)

// returnedConn is a connection that was hijacked, and is net/http's again. It first repeats what had been read from it.
type returnedConn struct {
	net.Conn
	in io.Reader
}

func (c *returnedConn) Read(p []byte) (int, error) { return c.in.Read(p) }

// NetConn returns the connection as it was accepted.
func (c *returnedConn) NetConn() net.Conn { return c.Conn }

// handBack has a server go on with a connection that was hijacked from it. The server reads from in.
func handBack(server *http.Server, conn net.Conn, in io.Reader) {
	l := &oneConnListener{conn: &returnedConn{conn, in}, addr: conn.LocalAddr()}
	_ = server.Serve(l) // it returns at the second Accept, and leaves the connection running
	if l.conn != nil {  // the server is shutting down
		_ = conn.Close()
	}
}

// oneConnListener accepts one connection, and then says that it is closed.
type oneConnListener struct {
	conn net.Conn
	addr net.Addr
}

func (l *oneConnListener) Accept() (conn net.Conn, _ error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *oneConnListener) Close() error   { return nil }
func (l *oneConnListener) Addr() net.Addr { return l.addr }

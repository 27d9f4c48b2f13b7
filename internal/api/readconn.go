package api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// readsOnly is the connection option by which a client says that it will send nothing but point reads.
// It is only a hint, because HAProxy passes it on and then uses the connection for other clients' requests.
const readsOnly = "tidemark-reads"

// serveReadConnections has a server answer such connections in a loop of our own, with the same parser and
// handler. For each request net/http starts a goroutine to see whether the client hangs up, and then
// interrupts it. The threads that this wakes cost more than the read, which is over before it could be cancelled.
func serveReadConnections(server *http.Server) {
	running, stop := context.WithCancel(context.Background())
	server.RegisterOnShutdown(stop)
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !httpguts.HeaderValuesContainsToken(r.Header["Connection"], readsOnly) || !isPointRead(r) || wasReturned(r) {
			handler.ServeHTTP(w, r)
			return
		}
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			handler.ServeHTTP(w, r)
			return
		}
		stopClosing := context.AfterFunc(running, func() { _ = conn.Close() }) // a read that is cut off is safely repeated
		c := &readConn{Conn: conn, server: server, out: buffered.Writer, header: http.Header{}}
		early, _ := buffered.Peek(buffered.Reader.Buffered()) // these bytes are there already
		c.limit.R = io.MultiReader(bytes.NewReader(early), conn)
		c.in = bufio.NewReader(io.TeeReader(&c.limit, &c.taken))

		metOther := false
		defer func() { // also if the handler panics
			stopClosing()
			server.ConnState(conn, http.StateClosed)
			if metOther {
				handBack(server, conn, io.MultiReader(&c.taken, c.limit.R))
			} else {
				_ = conn.Close()
			}
		}()
		metOther = c.serve(handler, r)
	})
}

// wasReturned reports whether a request's connection has already turned out to carry other calls too.
func wasReturned(r *http.Request) bool {
	_, returned := connectionOf(r).Conn.(*returnedConn)
	return returned
}

func isPointRead(r *http.Request) bool {
	return r.Method == http.MethodGet && r.ContentLength == 0 && r.ProtoAtLeast(1, 1) &&
		strings.Contains(r.URL.Path, "/v1/tables/") && strings.HasSuffix(r.URL.Path, "/row") // a public path may come first
}

// readConn is a connection for point reads, and the [http.ResponseWriter] of each in turn.
type readConn struct {
	net.Conn
	server *http.Server
	limit  io.LimitedReader // what is left for the request that is being read
	taken  bytes.Buffer     // what has been read, from the start of the latest request
	in     *bufio.Reader
	out    *bufio.Writer

	header http.Header
	status int
	body   bytes.Buffer
}

// serve answers point reads until the connection ends, or until it meets another request, which it leaves unanswered.
func (c *readConn) serve(handler http.Handler, r *http.Request) (metOther bool) {
	ctx := r.Context()
	for isPointRead(r) {
		handler.ServeHTTP(c, r)
		if c.send(r.Close) != nil || r.Close {
			return false
		}
		c.limit.N = int64(c.server.MaxHeaderBytes)
		c.taken.Next(c.taken.Len() - c.in.Buffered())
		next, err := http.ReadRequest(c.in)
		if err != nil {
			return false
		}
		r = next.WithContext(ctx)
	}
	return true
}

func (c *readConn) Header() http.Header         { return c.header }
func (c *readConn) WriteHeader(status int)      { c.status = status }
func (c *readConn) Write(p []byte) (int, error) { return c.body.Write(p) }

// send writes out the response. Its deadline holds for the next request too.
func (c *readConn) send(last bool) error {
	now := time.Now()
	if err := c.SetDeadline(now.Add(c.server.IdleTimeout)); err != nil {
		return err
	}
	if last {
		c.header.Set("Connection", "close")
	}
	head := strconv.AppendInt(append(c.out.AvailableBuffer(), "HTTP/1.1 "...), int64(c.status), 10)
	head = append(append(head, ' '), http.StatusText(c.status)...)
	head = now.UTC().AppendFormat(append(head, "\r\nDate: "...), http.TimeFormat)
	head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), int64(c.body.Len()), 10)
	// A bufio.Writer keeps its first error for Flush.
	_, _ = c.out.Write(append(head, "\r\n"...))
	_ = c.header.Write(c.out)
	_, _ = c.out.WriteString("\r\n")
	_, _ = c.body.WriteTo(c.out)

	clear(c.header)
	if c.body.Cap() > smallBytes {
		c.body = bytes.Buffer{} // an idle connection must not hold on to a large row
	}
	return c.out.Flush()
}

package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// readsOnly promises a node that a connection carries only point reads, which it then answers more cheaply.
var readsOnly = []string{"tidemark-reads"}

// readTransport sends a point read and awaits its answer on the caller's goroutine. An [http.Transport] passes
// each request through two others, and waking them costs more than the read.
//
// Nothing watches an idle connection, so one that the node has closed is found out by using it.
// That is why only reads come this way: a write would be left with an unknown outcome.
type readTransport struct {
	general *http.Transport // has the settings, and deals with proxies

	mu   sync.Mutex
	idle map[origin][]*readConn // the last used is last
}

type origin struct{ scheme, host string }

type readConn struct {
	net.Conn
	in     *bufio.Reader
	out    *bufio.Writer
	expiry *time.Timer
}

func newReadTransport(general *http.Transport) *readTransport {
	return &readTransport{general: general, idle: map[origin][]*readConn{}}
}

func (t *readTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	if proxy, err := t.general.Proxy(req); proxy != nil || err != nil {
		return t.general.RoundTrip(req)
	}
	req.Header["Connection"] = readsOnly
	ctx, to := req.Context(), origin{req.URL.Scheme, req.URL.Host}
	if conn := t.take(to); conn != nil {
		if resp, err := t.exchange(to, conn, req); err == nil || ctx.Err() != nil {
			return resp, err
		}
		t.closeIdle(func(o origin, _ *readConn) bool { return o == to }) // they are all older
	}
	conn, err := t.dial(req)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return t.exchange(to, conn, req)
}

func (t *readTransport) dial(req *http.Request) (*readConn, error) {
	ctx, u := req.Context(), req.URL
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	conn, err := t.general.DialContext(ctx, "tcp", net.JoinHostPort(u.Hostname(), port))
	if err != nil {
		return nil, err
	}
	if u.Scheme == "https" {
		config := cmp.Or(t.general.TLSClientConfig, &tls.Config{}).Clone()
		config.ServerName, config.NextProtos = cmp.Or(config.ServerName, u.Hostname()), nil
		secure := tls.Client(conn, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			_ = conn.Close()
			return nil, err
		}
		conn = secure
	}
	return &readConn{Conn: conn, in: bufio.NewReader(conn), out: bufio.NewWriter(conn)}, nil
}

// exchange returns an answer whose body is already in memory. It keeps or closes the connection.
func (t *readTransport) exchange(to origin, conn *readConn, req *http.Request) (*http.Response, error) {
	ctx := req.Context()
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	resp, err := conn.roundTrip(req)
	if stop() && err == nil && !resp.Close {
		t.keep(to, conn)
	} else {
		_ = conn.Close()
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return resp, nil
}

func (c *readConn) roundTrip(req *http.Request) (*http.Response, error) {
	if err := cmp.Or(req.Write(c.out), c.out.Flush()); err != nil {
		return nil, err
	}
	resp, err := http.ReadResponse(c.in, req)
	if err != nil {
		return nil, err
	}
	body, err := readAnswer(resp)
	// After an interim answer, or with bytes left over, the next read could be given what was meant for this one.
	resp.Close = resp.Close || resp.StatusCode < http.StatusOK || c.in.Buffered() > 0
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, err
}

func (t *readTransport) take(from origin) *readConn {
	t.mu.Lock()
	defer t.mu.Unlock()
	idle := t.idle[from]
	if len(idle) == 0 {
		return nil
	}
	t.idle[from] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (t *readTransport) keep(to origin, conn *readConn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.idle[to]) >= idleConnsPerNode {
		_ = conn.Close()
		return
	}
	t.idle[to] = append(t.idle[to], conn)
	if conn.expiry == nil {
		conn.expiry = time.AfterFunc(idleConnTimeout, func() {
			t.closeIdle(func(_ origin, c *readConn) bool { return c == conn })
		})
	} else {
		conn.expiry.Reset(idleConnTimeout)
	}
}

func (t *readTransport) closeIdle(chosen func(origin, *readConn) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for to, idle := range t.idle {
		t.idle[to] = slices.DeleteFunc(idle, func(conn *readConn) bool {
			if !chosen(to, conn) {
				return false
			}
			conn.expiry.Stop()
			_ = conn.Close()
			return true
		})
	}
}

// CloseIdleConnections closes those of both transports.
func (t *readTransport) CloseIdleConnections() {
	t.closeIdle(func(origin, *readConn) bool { return true })
	t.general.CloseIdleConnections()
}

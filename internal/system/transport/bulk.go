package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	bulkIdleConnsPerPeer = 128
	// The server waits twice as long, so that it never closes a connection that is being reused.
	bulkIdleTimeout = 30 * time.Second
)

// BulkClient returns a client for peers' bulk handlers, at URLs of the form http://ADDR/path.
// It is authenticated and encrypted in spite of the scheme. Pings do not cover its connections:
// give each request a context that ends when the transfer stalls.
func (t *Transport) BulkClient() *http.Client { return t.bulkClient }

// BulkMux returns the routes that only members of this cluster can reach.
func (t *Transport) BulkMux() *http.ServeMux { return t.bulkMux }

func (t *Transport) startBulk() {
	t.bulkMux = http.NewServeMux()
	t.bulkConns = newHandoff(t.ctx, &net.TCPAddr{})
	t.bulkClient = &http.Client{Transport: &http.Transport{
		DialContext:         t.dialBulk,
		DisableCompression:  true,
		MaxIdleConnsPerHost: bulkIdleConnsPerPeer,
		IdleConnTimeout:     bulkIdleTimeout,
	}}
	server := &http.Server{
		Handler:     t.bulkMux,
		BaseContext: func(net.Listener) context.Context { return t.ctx },
		IdleTimeout: 2 * bulkIdleTimeout,
		ErrorLog:    slog.NewLogLogger(t.log.Handler(), slog.LevelWarn),
	}
	t.workers.Go(func() {
		_ = server.Serve(t.bulkConns) // ends only when the transport closes
		server.Close()
	})
}

// dialBulk marks its errors with [ErrNotSent], since no request has left when it fails.
func (t *Transport) dialBulk(ctx context.Context, _, addr string) (_ net.Conn, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrNotSent, err)
		}
	}()
	if t.ctx.Err() != nil {
		return nil, errClosed
	}
	if t.Occupant(addr) != 0 { // it is there, however long it takes to accept
		return t.connectEitherWay(ctx, addr, func(ctx context.Context, raw net.Conn) (net.Conn, error) {
			return t.greetBulk(ctx, raw, addr, patient.handshake)
		})
	}
	raw, err := t.dial(ctx, addr, connBulk, quick.connect)
	if err != nil {
		return nil, err
	}
	return t.greetBulk(ctx, raw, addr, quick.handshake)
}

func (t *Transport) greetBulk(ctx context.Context, raw net.Conn, addr string, limit time.Duration) (net.Conn, error) {
	c, told := tls.Client(raw, t.tls), t.Version() // the hello has that version, or a later one
	err := t.shake(raw, limit, func() error {
		stop := context.AfterFunc(ctx, func() { raw.Close() })
		_, _, err := t.greet(c, connBulk, addr)
		if !stop() {
			return ctx.Err()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &versionedConn{c, t, addr, told}, nil
}

// bulkConn is a bulk connection that this node has accepted.
type bulkConn struct {
	net.Conn
	t    *Transport
	peer hello
}

// Read fails once the peer's run is over.
func (c *bulkConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.t.Run(c.peer.Node).After(c.peer.run()) {
		return 0, errSuperseded
	}
	return n, err
}

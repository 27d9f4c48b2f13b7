package faults

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/system/rawconn"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// wiretap opens the Go clients' connections, and counts the [history.Traffic] on them. It cannot see through TLS.
type wiretap struct{ streamWrites, baseRequests atomic.Int64 }

func (t *wiretap) traffic() *history.Traffic {
	return &history.Traffic{StreamWrites: t.streamWrites.Load(), BaseRequests: t.baseRequests.Load()}
}

// dial keeps a Go client, like the others, out of the partitions, though it is given the addresses that nodes advertise.
func (t *wiretap) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, localcluster.Unrelayed(addr))
	if err != nil {
		return nil, err
	}
	return &tappedConn{Conn: rawconn.Wrap(conn), tap: t}, nil // the client's own dialer wraps it so too
}

type tappedConn struct {
	net.Conn
	tap      *wiretap
	upgraded atomic.Bool
}

func (c *tappedConn) Write(p []byte) (int, error) {
	switch {
	case bytes.HasPrefix(p, []byte("GET /v1/stream ")):
		c.upgraded.Store(true)
	case bytes.HasPrefix(p, []byte("POST /download/")):
		c.tap.baseRequests.Add(1)
	case c.upgraded.Load() && len(p) > 0 && p[0] < 'A': // a frame begins with its kind, and a request after a refused upgrade with a letter
		c.tap.streamWrites.Add(1)
	}
	return c.Conn.Write(p)
}

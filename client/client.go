// Package client is the Go client of a Tidemark cluster.
//
// A [Client] is safe for concurrent use. It keeps these rules:
//
//   - Any node answers any call, so routing is only ever a shortcut. A node that the caller did
//     not name is used only while it answers probes; the given URLs alone are always enough.
//   - A call is repeated only if repeating it is harmless. When a change may or may not have
//     been made, the error is an [UnknownOutcomeError].
//   - Point reads and small transactions share one connection to each node, and are answered in any order.
//     Every other request has a connection to itself, so a read never waits behind a large write or a download.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/rawconn"
)

// DefaultRetryFor is the default of [Config.RetryFor].
const DefaultRetryFor = 30 * time.Second

const (
	idleConnsPerNode = 1024
	idleConnTimeout  = 50 * time.Second
	connectTimeout   = 10 * time.Second
	// deadLinkTime is how long a connection may go unacknowledged. A NAT that has forgotten one drops its packets and says nothing,
	// and probes cannot tell, since they take other connections. It leaves most of DefaultRetryFor for another attempt.
	deadLinkTime = 8 * time.Second
)

// Config says how to reach a cluster. Only URLs is required.
type Config struct {
	// URLs are those of some nodes, or of a proxy in front of them, which may have a path.
	URLs []string
	// Key is the API key.
	Key string
	// RetryFor is how long a call goes on trying, or a download goes on without gaining a byte.
	// No attempt starts later than that; use the context to cut one short.
	// It also covers a link that is down from the start, and answers that come from a proxy and not from a node.
	// It bounds a wait without progress for an export to be prepared or a load's parts to be stored too, but there its default is an hour.
	RetryFor time.Duration
	// OnRetry, if set, is told of each failed attempt and of the wait before the next.
	// It may be called from several goroutines at once.
	OnRetry func(err error, wait time.Duration)
	// OnStall is like OnRetry, but is told how much of RetryFor will have been used by the next attempt.
	OnStall func(err error, stalled time.Duration)

	// TLS configures https connections. Nil trusts the system's authorities.
	TLS *tls.Config
	// DialContext opens connections. Nil dials TCP.
	DialContext func(ctx context.Context, network, addr string) (net.Conn, error)
	// WireBytes, if set, has every byte that its connections send or receive added to it.
	WireBytes *atomic.Int64
	// Transport, if set, carries every request, and TLS, DialContext and WireBytes are not used.
	Transport http.RoundTripper
}

// Client talks to one cluster.
type Client struct {
	transport     http.RoundTripper
	useStreams    bool
	closeIdle     func()
	authorization []string
	retryFor      time.Duration
	workWait      time.Duration
	onRetry       func(error, time.Duration)
	onStall       func(error, time.Duration)
	nodes         *nodeSet
	budget        *budget
	clock         clusterClock
	openCommits   openCommits

	routes       sync.Map // table name to *routes
	routeLookups singleflight.Group

	background context.Context // ends at Close
	stop       context.CancelFunc

	keyRefused atomic.Bool // see [Client.byKeyOrURL]
}

// New returns a client. It makes no connection yet.
func New(cfg Config) (*Client, error) {
	if len(cfg.URLs) == 0 {
		return nil, errors.New("no node URL was given")
	}
	c := &Client{
		transport: cfg.Transport,
		closeIdle: func() {},
		retryFor:  cmp.Or(cfg.RetryFor, DefaultRetryFor),
		workWait:  cmp.Or(cfg.RetryFor, defaultWorkWait),
		onRetry:   cfg.OnRetry,
		onStall:   cfg.OnStall,
		budget:    newBudget(),
	}
	if cfg.Key != "" {
		c.authorization = bearer(cfg.Key)
	}
	if c.transport == nil {
		t := newTransport(cfg)
		c.transport, c.useStreams, c.closeIdle = t, true, t.CloseIdleConnections
	}
	given := make([]*url.URL, len(cfg.URLs))
	for i, raw := range cfg.URLs {
		var err error
		if given[i], err = base.ParseURL(raw); err != nil {
			return nil, err
		}
	}
	c.background, c.stop = context.WithCancel(context.Background())
	c.nodes = newNodeSet(c.background, c.transport, given)
	return c, nil
}

// Close stops the client's background work and closes its idle connections.
func (c *Client) Close() {
	c.stop()
	c.closeIdle()
}

func newTransport(cfg Config) *http.Transport {
	t := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		TLSClientConfig:     cfg.TLS,
		TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: idleConnsPerNode,
		IdleConnTimeout:     idleConnTimeout,
		DisableCompression:  true,
		Protocols:           new(http.Protocols),
	}
	t.Protocols.SetHTTP1(true) // HTTP/2 would put every request to a node on one connection
	dial := cfg.DialContext
	if dial == nil {
		dial = (&net.Dialer{Timeout: connectTimeout}).DialContext
	}
	t.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		conn = rawconn.CloseIfUnanswered(conn, deadLinkTime)
		if err == nil && cfg.WireBytes != nil {
			conn = countedConn{conn, cfg.WireBytes}
		}
		return conn, err
	}
	return t
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.bytes.Add(int64(n))
	return n, err
}

func bearer(key string) []string { return []string{"Bearer " + key} }

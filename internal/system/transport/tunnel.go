package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A relay carries only calls. A node that cannot do without a peer's messages and snapshots has a third node carry whole connections.
// The handshake runs from end to end inside such a tunnel, so it keeps every invariant, and the third node is trusted with nothing.

// tunnelPatience is how often a peer must be reached through a relay first. One that has just started is dialled directly by then.
const tunnelPatience = 6

// tunnel is the wish to reach one peer by any route.
type tunnel struct {
	ctx context.Context // its connections end with it
	end context.CancelFunc
	via string // the node that carries the live connection, if any does; guarded by Transport.mu
}

// Need replaces the list of the peers to which a third node is to carry connections, if they cannot be dialled.
// It closes the tunnels to all others.
func (t *Transport) Need(addrs []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for addr, u := range t.tunnels {
		if !slices.Contains(addrs, addr) {
			u.end()
			delete(t.tunnels, addr)
		}
	}
	for _, addr := range addrs {
		if t.tunnels[addr] == nil && t.ctx.Err() == nil {
			u := new(tunnel)
			u.ctx, u.end = context.WithCancel(t.ctx)
			t.tunnels[addr] = u
			t.workers.Go(func() { t.keepTunnel(u, addr) })
		}
	}
}

// keepTunnel makes a live connection by a peer's relay, whenever it has one.
func (t *Transport) keepTunnel(u *tunnel, addr string) {
	for found := 0; wait.For(u.ctx, probeTime) == nil; {
		t.Probe(addr)
		via := t.relayFor(addr)
		if via == "" {
			continue
		}
		found++
		if found >= tunnelPatience && t.runTunnel(u, via, addr) != nil {
			t.replaceRelayRoute(addr, via, "") // a node that passes calls on may be unable to dial, or to be dialled
		}
	}
}

// runTunnel makes a live connection through a third node, and serves it until it closes.
func (t *Transport) runTunnel(u *tunnel, via, addr string) error {
	raw, err := t.dialThrough(u.ctx, u, via, addr)
	if err == nil {
		err = begin(raw, connLive)
	}
	if err != nil {
		return err
	}
	l, err := t.greetLive(raw, target{addr: addr}, quick.handshake)
	if err != nil {
		return err
	}
	t.log.Warn("another node carries the connection to a peer", "addr", addr, "via", via)
	setVia := func(via string) {
		t.mu.Lock()
		defer t.mu.Unlock()
		u.via = via
	}
	setVia(via)
	defer setVia("")
	l.run()
	t.log.Info("the connection through another node has ended", "addr", addr, "via", via)
	return nil
}

// connect makes a connection to an address, by the route that this node has chosen for the live one.
func (t *Transport) connect(ctx context.Context, addr string) (net.Conn, error) {
	t.mu.RLock()
	u, via := t.tunnels[addr], ""
	if u != nil {
		via = u.via
	}
	t.mu.RUnlock()
	if via == "" {
		return t.dialer(ctx, "tcp", addr)
	}
	return t.dialThrough(ctx, u, via, addr)
}

// dialThrough has a third node connect to an address. That node is dialled directly, so tunnels never nest.
func (t *Transport) dialThrough(ctx context.Context, u *tunnel, via, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, quick.connect)
	defer cancel()
	raw, err := t.dialer(ctx, "tcp", via)
	if err != nil {
		return nil, err
	}
	c := tls.Client(raw, t.tls)
	err = t.shake(raw, quick.handshake, func() error {
		if err := begin(raw, connTunnel); err != nil {
			return err
		}
		if _, _, err := t.greet(c, connTunnel, via); err != nil {
			return err
		}
		if _, err := c.Write(appendText(nil, addr)); err != nil {
			return err
		}
		return readVerdict(c)
	})
	if err != nil {
		return nil, fmt.Errorf("through %s: %w", via, err)
	}
	return &tunnelConn{c, raw, context.AfterFunc(u.ctx, func() { raw.Close() })}, nil
}

// tunnelConn is the dialler's end of a tunnel.
type tunnelConn struct {
	net.Conn
	raw     net.Conn // closing this never blocks, as closing TLS can
	unwatch func() bool
}

func (c *tunnelConn) Close() error {
	c.unwatch()
	return c.raw.Close()
}

// acceptTunnel is the other end of dialThrough. It returns a function that carries the bytes until either end hangs up.
func (t *Transport) acceptTunnel(raw net.Conn) (carry func(), _ error) {
	near := tls.Server(raw, t.tls)
	if _, _, err := t.welcome(near, connTunnel); err != nil {
		return nil, err
	}
	addr, err := readText(near)
	if err != nil {
		return nil, err
	}
	far, refusal := t.dialMember(addr)
	_, _ = near.Write(appendVerdict(nil, refusal)) // if this fails, so does the first read
	if refusal != nil {
		return nil, refusal
	}
	return func() {
		ctx, hangUp := context.WithCancel(t.ctx)
		defer hangUp()
		for _, ends := range [][2]net.Conn{{near, far}, {far, near}} {
			t.workers.Go(func() {
				defer hangUp()
				_, _ = io.Copy(ends[0], ends[1])
			})
		}
		<-ctx.Done()
		raw.Close()
		far.Close()
	}, nil
}

// dialMember dials only where this node is connected to a member, so that no tunnel leads out of the cluster.
func (t *Transport) dialMember(addr string) (net.Conn, error) {
	if t.Occupant(addr) == 0 {
		return nil, fmt.Errorf("%s is connected to no member at %s", t.addr, addr)
	}
	ctx, cancel := context.WithTimeout(t.ctx, quick.connect)
	defer cancel()
	return t.dialer(ctx, "tcp", addr)
}

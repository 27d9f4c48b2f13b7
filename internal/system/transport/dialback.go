package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// Behind a firewall that lets only one of two nodes dial, the pair still shares a live connection, so each counts the other as up.
// A snapshot needs a connection of its own. So a node that cannot dial one asks the peer to, and then uses that as if it had dialled.
// The handshake on it is the usual one, so the peer's dial is trusted with nothing.

const (
	// dialBackMethod asks for a connection. Its body is a ticket, and then the asker's address.
	dialBackMethod Method = 0x3f
	dialBackTime          = 2 * time.Second
)

var errNoDialBack = errors.New("the peer has not dialled back")

// ticket tells which request a connection that was dialled back is for.
type ticket [16]byte

// dialBacks has a channel of connections for each ticket that is awaited.
type dialBacks struct{ awaited sync.Map }

// connectEitherWay runs a handshake on a connection to a peer that is known to be there.
// It dials, and if that fails or is slow, it also has the peer dial. The first connection to be ready is taken.
func (t *Transport) connectEitherWay(ctx context.Context, addr string, handshake func(context.Context, net.Conn) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	ended := make(chan outcome)
	try := func(dial func() (net.Conn, error)) {
		conn, err := dial()
		if err == nil {
			conn, err = handshake(ctx, conn)
		}
		select {
		case ended <- outcome{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	go try(func() (net.Conn, error) { return t.dial(ctx, addr, connBulk, patient.connect) })
	var failures error
	for slow, left := time.NewTimer(quick.connect), 2; left > 0; {
		select {
		case o := <-ended:
			if o.err == nil {
				return o.conn, nil
			}
			failures, left = errors.Join(failures, o.err), left-1
			if slow.Stop() {
				slow.Reset(0)
			}
		case <-slow.C:
			go try(func() (net.Conn, error) { return t.dialByPeer(ctx, addr) })
		case <-ctx.Done():
			return nil, errors.Join(failures, ctx.Err())
		}
	}
	return nil, failures
}

// dialByPeer is [Transport.dial] for a bulk connection, but has the peer make it.
func (t *Transport) dialByPeer(ctx context.Context, addr string) (net.Conn, error) {
	var id ticket
	rand.Read(id[:])
	came := make(chan net.Conn)
	t.dialBacks.awaited.Store(id, came)
	defer t.dialBacks.awaited.Delete(id)
	if !t.Send(addr, dialBackMethod, append(id[:], t.addr...)) {
		return nil, errNoDialBack
	}
	select {
	case raw := <-came:
		if _, err := raw.Write(preamble(connBulk)); err != nil {
			raw.Close()
			return nil, err
		}
		return raw, nil
	case <-time.After(dialBackTime):
		return nil, errNoDialBack
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// dialBack makes a connection for a peer, and then serves it as if the peer had made it.
func (t *Transport) dialBack(body []byte, _ func([]byte, error)) {
	const size = len(ticket{})
	if len(body) < size {
		return
	}
	id, addr := ticket(body), string(body[size:]) // the body is only lent
	t.workers.Go(func() {
		raw, err := t.dial(t.ctx, addr, connBack, quick.connect)
		if err != nil {
			return // the peer stops waiting by itself
		}
		if _, err := raw.Write(id[:]); err != nil {
			raw.Close()
			return
		}
		t.acceptPeer(raw, nil)
	})
}

// takeBack reads the ticket of a connection that was dialled back, and returns where it is awaited.
func (t *Transport) takeBack(raw net.Conn) (chan<- net.Conn, error) {
	var id ticket
	if _, err := io.ReadFull(raw, id[:]); err != nil {
		return nil, err
	}
	came, ok := t.dialBacks.awaited.LoadAndDelete(id)
	if !ok {
		return nil, errors.New("nobody awaits the connection")
	}
	return came.(chan net.Conn), nil
}

// handBack gives a connection to its asker, who may have just stopped waiting.
func (t *Transport) handBack(raw net.Conn, came chan<- net.Conn) {
	select {
	case came <- raw:
		return
	case <-time.After(dialBackTime):
	case <-t.ctx.Done():
	}
	raw.Close()
}

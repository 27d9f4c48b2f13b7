package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const (
	methodEcho Method = iota + 1
	methodFail
	methodHang
	methodNote

	patience = 20 * time.Second
)

var testSecret = []byte("a secret for the tests")

func listen() net.Listener { return must.Get(net.Listen("tcp", "127.0.0.1:0")) }

type node struct {
	*Transport
	public net.Listener
	hung   atomic.Int64 // calls of methodHang
}

var lastNode atomic.Uint32

// startAt starts a member of the tests' cluster that listens on l and advertises addr.
func startAt(t testing.TB, l net.Listener, addr string, secret []byte) *node {
	n := startOutsider(t, l, addr, secret)
	n.Identify(Identity{Cluster: "ours", Node: base.NodeID(lastNode.Add(1))}, nil)
	return n
}

// startOutsider starts a node that has no cluster.
func startOutsider(t testing.TB, l net.Listener, addr string, secret []byte) *node {
	n := &node{Transport: must.Get(New(Config{Addr: addr, Secret: secret}))}
	t.Cleanup(func() { n.Close() })
	n.Handle(methodEcho, func(body []byte, reply func([]byte, error)) { reply(body, nil) })
	n.Handle(methodFail, func(body []byte, reply func([]byte, error)) { reply(nil, errors.New(string(body))) })
	n.Handle(methodHang, func([]byte, func([]byte, error)) { n.hung.Add(1) })
	n.public = n.Listen(l)
	return n
}

func start(t testing.TB) *node {
	l := listen()
	return startAt(t, l, l.Addr().String(), testSecret)
}

func (n *node) echo(addr, text string) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	got, err := n.Call(ctx, addr, methodEcho, []byte(text))
	if err == nil && string(got) != text {
		return errors.New("the echo differs")
	}
	return err
}

func (n *node) mustEcho(t testing.TB, addr, text string) {
	t.Helper()
	if err := n.echo(addr, text); err != nil {
		t.Fatalf("call %s: %v", addr, err)
	}
}

// hang starts a call that gets no reply.
func (n *node) hang(addr string, timeout time.Duration) <-chan error {
	done := make(chan error, 1)
	n.Go(addr, methodHang, nil, timeout, func(_ []byte, err error) { done <- err })
	return done
}

func await[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("waited in vain")
		panic("unreachable")
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// A relay stands in front of a node, and can stall or slow each direction.
type relay struct {
	inward, outward valve
}

type valve struct {
	stalled atomic.Bool
	delay   atomic.Int64 // a time.Duration per 16 KiB
}

// startBehindRelay starts a node that advertises its relay's address.
func startBehindRelay(t testing.TB) (*node, *relay) {
	front, back, r := listen(), listen(), new(relay)
	ctx := t.Context()
	context.AfterFunc(ctx, func() { front.Close() })
	go func() {
		for {
			outer, err := front.Accept()
			if err != nil {
				return
			}
			go func() {
				defer outer.Close()
				inner, err := net.Dial("tcp", back.Addr().String())
				if err != nil {
					return
				}
				defer inner.Close()
				var pumps sync.WaitGroup
				pumps.Go(func() { r.inward.pump(ctx, inner, outer) })
				pumps.Go(func() { r.outward.pump(ctx, outer, inner) })
				pumps.Wait()
			}()
		}
	}()
	return startAt(t, back, front.Addr().String(), testSecret), r
}

func (v *valve) pump(ctx context.Context, dst, src net.Conn) {
	defer dst.Close()
	buf := make([]byte, 16<<10)
	for {
		n, err := src.Read(buf)
		for v.stalled.Load() && ctx.Err() == nil { // holds a hang-up back too
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Duration(v.delay.Load()))
		if _, writeErr := dst.Write(buf[:n]); err != nil || writeErr != nil {
			return
		}
	}
}

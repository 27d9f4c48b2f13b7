package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func TestPeersConnectThoughEveryDialTakesSeconds(t *testing.T) {
	t.Parallel()
	slowly := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if err := wait.For(ctx, connectTimeout*3/2); err != nil {
			return nil, err
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	a := &node{Transport: must.Get(New(Config{Addr: "a:1", Secret: testSecret, Dial: slowly}))}
	defer a.Close()
	a.Identify(Identity{Cluster: "ours", Node: 1}, nil)
	b := startRun(t, 2, 1)
	eventually(t, "a call passes", func() bool { time.Sleep(10 * time.Millisecond); return a.echo(b.addr, "") == nil })
	must.Equal(t, "a bulk answer", must.Get(get(a.BulkClient(), "http://"+b.addr)), "bulk")
}

// lateListener leaves connections in the kernel's queue until it is opened.
type lateListener struct {
	net.Listener
	opened chan struct{}
	taken  atomic.Int64
}

func (l *lateListener) Accept() (net.Conn, error) {
	<-l.opened
	conn, err := l.Listener.Accept()
	if err == nil {
		l.taken.Add(1)
	}
	return conn, err
}

func TestADialKeepsItsPlaceAtAPeerThatIsSlowToAccept(t *testing.T) {
	t.Parallel()
	l := &lateListener{Listener: listen(), opened: make(chan struct{})}
	open := sync.OnceFunc(func() { close(l.opened) })
	a, b := start(t), startAt(t, l, l.Addr().String(), testSecret)
	defer open()
	began := time.Now()
	must.Equal(t, "a call fails once the handshake is overdue", a.echo(b.addr, "") != nil && !a.Reachable(b.addr), true)
	time.Sleep(handshakeTimeout / 3)
	open()
	eventually(t, "a call passes", func() bool { return a.echo(b.addr, "") == nil })
	if most := 1 + int64(time.Since(began)/(2*handshakeTimeout)); l.taken.Load() > most {
		t.Errorf("it dialled %d times", l.taken.Load())
	}
}

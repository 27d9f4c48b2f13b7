package transport

import (
	"context"
	"net"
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

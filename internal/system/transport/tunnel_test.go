package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// startTunnel starts two nodes that can dial only a third, and has the first need the second.
func startTunnel(t *testing.T) (a, b *node) {
	a, b, between := start(t), start(t), start(t)
	for _, n := range []*node{a, b} {
		dial := n.dialer
		n.dialer = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr != between.addr {
				return nil, errors.New("no route")
			}
			return dial(ctx, network, addr)
		}
		n.BulkMux().HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { must.Get(io.WriteString(w, n.addr)) })
		n.mustEcho(t, between.addr, "")
	}
	a.Need([]string{b.addr})
	eventually(t, "the two are connected", func() bool { return a.Occupant(b.addr) != 0 && b.Occupant(a.addr) != 0 })
	return a, b
}

func TestATunnelCarriesMessagesAndBulkBothWaysWhileItIsNeeded(t *testing.T) {
	t.Parallel()
	a, b := startTunnel(t)
	for from, to := range map[*node]*node{a: b, b: a} {
		notes := make(chan string, 1)
		to.Handle(methodNote, func(body []byte, _ func([]byte, error)) { notes <- string(body) })
		from.Send(to.addr, methodNote, []byte("round"))
		must.Equal(t, "the message", await(t, notes), "round")
		resp, err := from.BulkClient().Do(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+to.addr, nil)))
		must.Do(err)
		must.Equal(t, "the bulk answer", string(must.Get(io.ReadAll(resp.Body))), to.addr)
		must.Do(resp.Body.Close())
	}
	a.Need(nil)
	eventually(t, "the tunnel has ended", func() bool { return !a.Reachable(b.addr) && !b.Reachable(a.addr) })
}

func TestATunnelDeliversNothingOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	a, b := startTunnel(t)
	b.Learn(map[base.NodeID]base.Run{a.helloTo("").Node: {Number: 1, Process: 1}})
	err := await(t, a.hang(b.addr, patience/2))
	must.Equal(t, "whether the call failed, and the calls that ran", []any{err != nil, b.hung.Load()}, []any{true, int64(0)})
	eventually(t, "the tunnel has ended", func() bool { return !a.Reachable(b.addr) })
}

func TestNoTunnelLeadsOutOfTheCluster(t *testing.T) {
	t.Parallel()
	a, between, stranger := start(t), start(t), listen()
	defer stranger.Close()
	_, err := a.dialThrough(t.Context(), &tunnel{ctx: t.Context()}, between.addr, stranger.Addr().String())
	if err == nil || !strings.Contains(err.Error(), "is connected to no member at") {
		t.Errorf("the dial gave %v", err)
	}
}

package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/client"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// dropAll makes a socket discard every packet unacknowledged, as a NAT does that has forgotten the connection.
func dropAll(conn net.Conn) {
	socket := must.Get(conn.(*net.TCPConn).SyscallConn())
	_ = socket.Control(func(fd uintptr) { // it may have been closed
		must.Do(unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}))
	})
}

func TestACommitOutlastsConnectionsThatANATHasForgotten(t *testing.T) {
	quick.SkipUnlessLong(t)
	t.Parallel()
	cluster := fake.New(t, 1)
	var accepted sync.Map
	nat := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(must.Get(url.Parse(cluster.Nodes[0].URL))))
	nat.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		accepted.Store(conn, nil)
		return ctx
	}
	nat.Start()
	defer nat.Close()
	cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if r.URL.Path == "/v1/tables/ledger/ranges" {
			_, _ = w.Write([]byte(`{"ranges":[]}`)) // so that the client knows no way around the NAT
			return
		}
		serve(w, r)
	})
	c := cluster.Client(t, client.Config{URLs: []string{nat.URL}})
	readFrom(t, c, 1)
	must.Get(c.Commit(t.Context(), client.Delete("ledger", key(1))))

	// Only the connection of the next commit is forgotten, so the probes of the node succeed.
	var forget sync.Once
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		forget.Do(func() {
			for conn := range accepted.Range {
				if conn := conn.(net.Conn); conn.RemoteAddr().String() == got.Conn.LocalAddr().String() {
					dropAll(conn)
				}
			}
		})
	}})
	_, err := c.Commit(ctx, client.Delete("ledger", key(2)))
	must.Equal(t, "the error", err, nil)
	must.Equal(t, "commits", cluster.Commits(), 2)
}

package listener

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

func TestClosedConnectionsAreForgotten(t *testing.T) {
	conns := newConnections(8, memory.Scale{})
	conn, other := net.Pipe()
	defer other.Close()
	conns.admit(t.Context(), conn)
	conns.open[conn].received(100)
	conns.track(conn, http.StateIdle)
	must.Equal(t, "connections and their bytes while one is open", []int{len(conns.open), conns.unauthenticatedBytes}, []int{1, 100})
	conns.track(conn, http.StateClosed)
	must.Equal(t, "connections and their bytes once it has closed", []int{len(conns.open), conns.unauthenticatedBytes}, []int{0, 0})
}

func TestAServerForgetsAConnectionThatItsClientCloses(t *testing.T) {
	seen := make(chan *connections, 1)
	web := httptest.NewUnstartedServer(nil)
	web.Config = NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { seen <- ConnOf(r).all }), slog.New(slog.DiscardHandler), 8, memory.Scale{})
	web.Start()
	defer web.Close()
	must.Do(must.Get(web.Client().Get(web.URL)).Body.Close()) //nolint:bodyclose // it is closed here
	conns := <-seen
	open := func() int {
		conns.mu.Lock()
		defer conns.mu.Unlock()
		return len(conns.open)
	}
	must.Equal(t, "connections while the client keeps one", open(), 1)
	web.Client().CloseIdleConnections()
	for deadline := time.Now().Add(20 * time.Second); open() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the closed connection is still counted")
		}
	}
}

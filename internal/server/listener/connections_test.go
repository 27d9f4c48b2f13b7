package listener

import (
	"net"
	"net/http"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

func TestClosedConnectionsAreForgotten(t *testing.T) {
	conns := newConnections(8, memory.Scale{})
	conn, other := net.Pipe()
	defer other.Close()
	conns.admit(t.Context(), conn)
	conns.open[conn].received(100)
	conns.forgetClosed(conn, http.StateIdle)
	must.Equal(t, "connections and their bytes while one is open", []int{len(conns.open), conns.unauthenticatedBytes}, []int{1, 100})
	conns.forgetClosed(conn, http.StateClosed)
	must.Equal(t, "connections and their bytes once it has closed", []int{len(conns.open), conns.unauthenticatedBytes}, []int{0, 0})
}

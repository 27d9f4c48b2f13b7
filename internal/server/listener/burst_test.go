package listener

import (
	"net"
	"net/http"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

func TestABurstOfRequestsWithKeysClosesNoConnection(t *testing.T) {
	const clients, firstRead = 8, 4 << 10
	conns := newConnections(2*clients, memory.Scale{})
	conns.unauthenticatedLimit = (clients - 1) * firstRead
	for range clients {
		conn, other := net.Pipe()
		defer other.Close()
		conns.admit(t.Context(), conn)
		c := conns.open[conn]
		c.MarkAuthenticated()
		conns.track(conn, http.StateIdle)
		c.received(firstRead) // a short header and the start of a body, whose handler has yet to run
	}
	known.Bug(t, "burst-resets-keyed-connections", func() error {
		if closed := clients - len(conns.open); closed > 0 {
			return known.Broken("%d of %d connections were closed", closed, clients)
		}
		return nil
	})
}

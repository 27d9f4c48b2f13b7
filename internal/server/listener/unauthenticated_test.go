package listener

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

func TestEachHeaderCountsUntilItHasShownAKey(t *testing.T) {
	conns := newConnections(8, memory.Scale{})
	pipe, other := net.Pipe()
	defer other.Close()
	conn := &probedConn{Conn: pipe} // as a node has it
	conns.admit(t.Context(), conn)
	c := conns.open[conn]
	c.MarkAuthenticated()
	c.received(5000)
	conns.track(conn, http.StateIdle)
	must.Equal(t, "after a call with a body", conns.unauthenticatedBytes, 0)
	c.received(300)
	must.Equal(t, "during the next header", conns.unauthenticatedBytes, 300)
	c.MarkAuthenticated()
	must.Equal(t, "during the next call", conns.unauthenticatedBytes, 0)
}

func TestAHeaderOfTooManyLinesIsRefused(t *testing.T) {
	server := NewServer(http.NotFoundHandler(), slog.New(slog.DiscardHandler), 8, memory.Scale{})
	for lines, want := range map[int]int{maxHeaderLines: http.StatusNotFound, maxHeaderLines + 1: http.StatusRequestHeaderFieldsTooLarge} {
		r, w := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		r.Header["A"] = make([]string, lines)
		server.Handler.ServeHTTP(w, r)
		must.Equal(t, "status", w.Code, want)
	}
}

func TestHeadersWaitUntilEvictedOnesHaveGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conns := newConnections(8, memory.Scale{})
		conns.unauthenticatedLimit = 100
		admit := func() *Conn {
			conn, _ := net.Pipe()
			conns.admit(t.Context(), conn)
			return conns.open[conn]
		}
		evicted, read := admit(), make(chan struct{}, 1)
		evicted.received(101)
		next := admit()
		go func() { next.received(10); read <- struct{}{} }()
		synctest.Wait()
		must.Equal(t, "reads while the evicted connection has its memory", len(read), 0)
		conns.track(evicted.Conn, http.StateClosed)
		<-read
		must.Equal(t, "the charges", []int{conns.unauthenticatedBytes, conns.closingBytes}, []int{10, 0})
	})
}

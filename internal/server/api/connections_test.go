package api

import (
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/server/listener"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

func TestIdleConnectionsMakeRoomAndWorkingOnesStay(t *testing.T) {
	t.Parallel()
	const limit = 8
	n := startNode(t, smallTable)
	n.web = httptest.NewUnstartedServer(n.server)
	capped := listener.NewServer(n.server, n.server.Logger, limit, memory.Scale{}) // without its timeouts, so that only the cap closes a connection
	n.web.Config.ConnContext, n.web.Config.ConnState = capped.ConnContext, capped.ConnState
	n.web.Start()
	t.Cleanup(n.web.Close)
	send := func(request string) net.Conn {
		conn, err := net.Dial("tcp", n.web.Listener.Addr().String())
		if err == nil {
			t.Cleanup(func() { conn.Close() })
			_, err = io.WriteString(conn, request)
		}
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}

	const body = `{"ops":[{"op":"delete","table":"ledger","key":{"id":1}}]}`
	working := send(fmt.Sprintf("POST /v1/txn HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", n.key, len(body)))
	eventually(t, "the call was admitted", func() bool { return n.server.calls.Used() == 1 })
	var stalled []net.Conn
	for range limit {
		stalled = append(stalled,
			send(""),
			send("GET /healthz HTTP/1.1\r\nHo"),
			send("GET /status.js HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n"),
			send("POST /v1/txn HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n"))
	}
	n.do("GET", "/v1/status", "").want(200)
	for i, conn := range stalled[:len(stalled)-limit] {
		_ = conn.SetReadDeadline(time.Now().Add(20 * time.Second))
		if got, err := io.ReadAll(conn); len(got) > 0 || os.IsTimeout(err) {
			t.Fatalf("stalled connection %d was not closed: %q, %v", i, got, err)
		}
	}
	_, _ = io.WriteString(working, body)
	if got, err := io.ReadAll(working); !strings.HasPrefix(string(got), "HTTP/1.0 200") {
		t.Errorf("the call in progress got %q, %v", got, err)
	}
}

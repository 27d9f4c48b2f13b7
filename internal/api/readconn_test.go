package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

type rawConn struct {
	net.Conn
	node *node
	in   *bufio.Reader
}

func (n *node) dialPlain() *rawConn {
	conn, err := net.Dial("tcp", n.web.Listener.Addr().String())
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	return &rawConn{conn, n, bufio.NewReader(conn)}
}

// dialForReads returns a connection that has said that it will send only reads.
func (n *node) dialForReads() *rawConn {
	c := n.dialPlain()
	c.send("GET /v1/tables/ledger/row?id=1", n.key, "Connection: "+readsOnly+"\r\n").answer().want(200)
	return c
}

func (c *rawConn) send(line, key, headers string) *rawConn {
	fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%s\r\n", line, key, headers)
	return c
}

func (c *rawConn) answer() response {
	t := c.node.t
	t.Helper()
	resp, err := http.ReadResponse(c.in, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response{t: t, status: resp.StatusCode, header: resp.Header, body: body}
}

func (c *rawConn) wantClosed() {
	c.node.t.Helper()
	if rest, err := io.ReadAll(c.in); len(rest) > 0 || os.IsTimeout(err) {
		c.node.t.Errorf("the connection was not closed: %q, %v", rest, err)
	}
}

func TestAReadConnectionAnswersAsAnyOther(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	monitor := n.withNewKey(`{"name":"m","role":"monitor"}`).key
	reads := []struct{ path, key string }{
		{"ledger/row?id=30", n.key}, {"ledger/row?id=1", n.key}, {"ledger/row?id=-1", n.key}, {"ledger/row?id=x", n.key},
		{"nope/row?id=1", n.key}, {"ledger/row?id=1", "wrong"}, {"ledger/row?id=1", monitor}, {"../row", n.key}, {"ledger/row?id=5", n.key},
	}
	conn := n.dialForReads()
	for _, read := range reads { // all before the first answer
		conn.send("GET /v1/tables/"+read.path, read.key, "")
	}
	plain := n.dialPlain()
	for _, read := range reads {
		want := plain.send("GET /v1/tables/"+read.path, read.key, "").answer()
		got := conn.answer().want(want.status).wantBody(want.body)
		for _, name := range []string{"Content-Type", "Tidemark-Error", "Tidemark-Leader", "WWW-Authenticate"} {
			got.wantHeader(name, want.header.Get(name))
		}
	}
}

// A proxy may use a connection for any request, whatever the first one said.
func TestAReadConnectionTakesOtherRequestsToo(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	const read, txn = "GET /v1/tables/ledger/row?id=1", `{"ops":[{"op":"delete","table":"ledger","key":{"id":1}}]}`
	long := txn + strings.Repeat(" ", 100_000)
	download := "GET " + strings.TrimPrefix(n.export("csv").URL, n.web.URL)
	for _, other := range []struct{ line, headers, body, want string }{
		{"POST /v1/txn", fmt.Sprintf("Content-Length: %d\r\n", len(txn)), txn, `{"ts":`},
		{"POST /v1/txn", fmt.Sprintf("Content-Length: %d\r\n", len(long)), long, `{"ts":`},
		{"POST /v1/txn", "Transfer-Encoding: chunked\r\n", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(txn), txn), `{"ts":`},
		{read, "Content-Length: 5\r\n", "12345", `{"row":`},
		{download, "", "", string(n.data.File(base.CSV))},
	} {
		conn := n.dialForReads()
		for range 2 { // all three requests go out before the first answer
			fmt.Fprint(conn.send(read, n.key, "Connection: "+readsOnly+"\r\n").send(other.line, n.key, other.headers), other.body)
			conn.send(read, n.key, "")
			for _, want := range []string{`{"row":`, other.want, `{"row":`} {
				if got := conn.answer().want(200).body; !strings.HasPrefix(string(got), want) {
					t.Errorf("around %s, got %.50q, want %.50q", other.line, got, want)
				}
			}
		}
	}
	n.dialForReads().send("GET /v1/tables/ledger/row?id=1", n.key, "Padding: "+strings.Repeat("x", 64<<10)+"\r\n").wantClosed()
}

func TestAReadConnectionEndsOnRequestOrShutdown(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	asked, idle := n.dialForReads(), n.dialForReads()
	asked.send("GET /v1/tables/ledger/row?id=1", n.key, "Connection: close\r\n").answer().want(200)
	asked.wantClosed()
	if err := n.web.Config.Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	idle.wantClosed()
}

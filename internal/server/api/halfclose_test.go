package api

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (c *rawConn) stopSending() *rawConn {
	must.Do(c.Conn.(*net.TCPConn).CloseWrite())
	return c
}

// slowCalls are requests that [node.holdCalls] holds.
var slowCalls = map[string]string{"GET /v1/tables": "", "GET /v1/tables/ledger/row?id=30": "", "POST /v1/txn": deleteOne}

func (n *node) begin(line, body string) *rawConn {
	c := n.dialPlain().send(line, n.key, fmt.Sprintf("Content-Length: %d\r\n", len(body)))
	fmt.Fprint(c, body)
	return c
}

func nextHeld(t *testing.T, held <-chan context.Context) context.Context {
	t.Helper()
	eventually(t, "the work begins", func() bool { return len(held) > 0 })
	return <-held
}

func TestAClientThatHasStoppedSendingGetsItsAnswer(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	for line, body := range slowCalls {
		held, release := n.holdCalls()
		c := n.begin(line, body).stopSending()
		work := nextHeld(t, held)
		must.Get(c.in.Peek(2)) // the node has seen the end, and has looked for a reset
		must.Equal(t, line, work.Err(), nil)
		release()
		c.answer().want(200)
	}
	n.begin("POST /v1/tables", otherTable).stopSending().answer().want(201)
	e := n.export("ndjson")
	n.begin("GET "+e.URL[len(n.web.URL):], "").stopSending().answer().want(200).wantBody(n.do("GET", e.URL, "").body)

	c := n.dialPlain().send("POST /v1/tables", n.key, fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d\r\n", len(otherTable)))
	fmt.Fprint(c, otherTable)
	c.send("GET /v1/tables/other", n.key, "").stopSending()
	for _, status := range []int{100, 200, 200} {
		c.answer().want(status)
	}
}

func TestWorkEndsWhenItsClientHasGone(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	held, release := n.holdCalls()
	defer release()
	for line, body := range slowCalls {
		for _, readFirst := range []int{0, 1} { // with nothing unread, closing sends no reset
			c := n.begin(line, body)
			work := nextHeld(t, held)
			if readFirst > 0 {
				must.Get(c.stopSending().in.Peek(readFirst))
			}
			must.Do(c.Close())
			eventually(t, "the work ends", func() bool { return work.Err() != nil })
		}
	}
}

func TestAStreamThatHasStoppedSendingGetsItsAnswers(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	s := n.dialStream()
	held, release := n.holdCalls()
	s.call(stream.Commit, 1, "", deleteOne).stopSending()
	work := nextHeld(t, held)
	var f stream.Frame
	must.Equal(t, "the first frame", []any{s.frames.Next(&f), f.Kind}, []any{nil, stream.Ping})
	time.Sleep(10 * time.Millisecond)
	must.Equal(t, "the transaction's context", work.Err(), nil)
	for release(); f.Kind == stream.Ping; {
		must.Do(s.frames.Next(&f))
	}
	status, _, err := stream.ParseHead(f.Head)
	must.Equal(t, "the answer", []any{f.ID, status, err}, []any{uint32(1), 200, nil})
	eventually(t, "the stream ends", func() bool { return n.server.streams.open.Used() == 0 })
}

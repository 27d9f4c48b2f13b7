package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const deleteOne = `{"ops":[{"op":"delete","table":"ledger","key":{"id":1}}]}`

type rawConn struct {
	net.Conn
	node *node
	in   *bufio.Reader
}

func (n *node) dialPlain() *rawConn {
	conn := must.Get(net.Dial("tcp", n.web.Listener.Addr().String()))
	n.t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	return &rawConn{conn, n, bufio.NewReader(conn)}
}

func (c *rawConn) send(line, key, headers string) *rawConn {
	fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%s\r\n", line, key, headers)
	return c
}

func (c *rawConn) answer() response {
	resp, err := http.ReadResponse(c.in, nil)
	if err != nil {
		c.node.t.Fatal(err)
	}
	defer resp.Body.Close()
	return response{t: c.node.t, status: resp.StatusCode, header: resp.Header, body: must.Get(io.ReadAll(resp.Body))}
}

func (c *rawConn) wantClosed() {
	c.node.t.Helper()
	if rest, err := io.ReadAll(c.in); len(rest) > 0 || os.IsTimeout(err) {
		c.node.t.Errorf("the connection was not closed: %q, %v", rest, err)
	}
}

type testStream struct {
	*rawConn
	frames *stream.Reader
}

func (n *node) askForStream() *rawConn {
	return n.dialPlain().send("GET "+stream.Path, n.key, "Connection: Upgrade\r\nUpgrade: "+stream.Protocol+"\r\n")
}

func (n *node) dialStream() testStream {
	c := n.askForStream()
	c.answer().want(http.StatusSwitchingProtocols).wantHeader("Upgrade", stream.Protocol)
	return testStream{c, stream.NewReader(c.in, 1<<20)}
}

func (s testStream) call(kind stream.Kind, id uint32, head, body string) testStream {
	_ = stream.NewWriter(s).Send(stream.Frame{Kind: kind, ID: id, Head: []byte(head), Body: []byte(body)})
	return s
}

// answerTo reads the next frame, which must answer that call.
func (s testStream) answerTo(id uint32) response {
	t := s.node.t
	t.Helper()
	var f stream.Frame
	if err := s.frames.Next(&f); err != nil || f.Kind != stream.Answer || f.ID != id {
		t.Fatalf("got %+v, %v; want the answer to %d", f, err, id)
	}
	status, header, err := stream.ParseHead(f.Head)
	if err != nil {
		t.Fatal(err)
	}
	return response{t: t, status: status, header: header, body: f.Body}
}

func (r response) wantSameAs(plain response) {
	r.t.Helper()
	r.asked = plain.asked
	r.want(plain.status).wantBody(plain.body)
	for _, name := range []string{"Tidemark-Error", "Tidemark-Leader", "Retry-After"} {
		r.wantHeader(name, plain.header.Get(name))
	}
}

// holdCalls has each commit, refresh and read of another node pass on its context, and wait until that ends or release is called.
func (n *node) holdCalls() (held <-chan context.Context, release func()) {
	all := make(chan context.Context, stream.MaxCalls+1)
	released, release := context.WithCancel(n.t.Context())
	n.cluster.set(func() {
		n.cluster.hold = func(ctx context.Context) {
			all <- ctx
			select {
			case <-ctx.Done():
			case <-released.Done():
			}
		}
	})
	return all, release
}

func TestAStreamAnswersAsPlainRequestsDo(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	s := n.dialStream()
	for _, read := range [][2]string{{"ledger", "id=30"}, {"ledger", "id=1"}, {"ledger", "id=-1"}, {"ledger", "id=x"}, {"nope", "id=1"}, {"ledger", "id=5"}} {
		s.call(stream.Read, 1, read[0], read[1]).answerTo(1).wantSameAs(n.do("GET", "/v1/tables/"+read[0]+"/row?"+read[1], ""))
	}
	for _, c := range []struct {
		key, body string
		failure   error
	}{
		{"k", deleteOne, nil}, {" k\t", deleteOne, nil}, {"", deleteOne, nil}, {" ", deleteOne, nil}, {"k", deleteOne + strings.Repeat(" ", 10_000), nil},
		{"k", `{"ops":`, nil}, {"k", "", nil}, {"k", deleteOne, base.Errorf(base.Busy, "not now")},
	} {
		n.cluster.set(func() { n.cluster.failure = c.failure })
		var header []string
		if c.key != "" {
			header = dated(c.key)
		}
		plain := n.do("POST", "/v1/txn", c.body, header...)
		want, _ := n.cluster.takeLast().(txn.Request)
		s.call(stream.Commit, 2, c.key+stream.SentMark+fakeNow.Header(), c.body).answerTo(2).wantSameAs(plain)
		if got, _ := n.cluster.takeLast().(txn.Request); got.Repeat != want.Repeat || len(got.Ops) != len(want.Ops) {
			t.Errorf("with the key %q the cluster got %+v, and by a plain request %+v", c.key, got, want)
		}
	}
}

func TestAStreamChecksItsKeyAtEveryCall(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("POST", "/v1/tables", otherTable).want(201)
	s := n.withNewKey(`{"name":"app","role":"writer","tables":["ledger"]}`).dialStream()
	s.call(stream.Read, 1, "ledger", "id=1").answerTo(1).want(200)
	s.call(stream.Read, 2, "other", "id=1").answerTo(2).wantError(403, base.Forbidden, "other")
	n.delete("/v1/keys/app").want(204)
	s.call(stream.Read, 3, "ledger", "id=1").answerTo(3).wantError(401, base.Unauthorized, "deleted")
	s.call(stream.Commit, 4, "", deleteOne).answerTo(4).wantError(401, base.Unauthorized, "deleted")
}

func TestASlowCallHoldsUpNoOtherAndEndsWhenItsClientGivesUp(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	held, _ := n.holdCalls()
	s := n.dialStream().call(stream.Commit, 1, "", deleteOne)
	<-held
	s.call(stream.Commit, 2, "", deleteOne)
	second := <-held
	s.call(stream.Read, 4, "ledger", "id=30")
	<-held
	s.call(stream.Read, 5, "nope", "id=1")
	<-held
	s.call(stream.Read, 3, "ledger", "id=1").answerTo(3).want(200)
	s.call(stream.Cancel, 1, "", "").answerTo(1)
	if second.Err() != nil {
		t.Error("cancelling one call ended another")
	}
	s.Close()
	eventually(t, "a hang-up ends the call, and frees the stream's place", func() bool {
		return second.Err() != nil && n.server.calls.Used()+n.server.otherCalls.Used() == 0 && n.server.streams.open.Used() == 0
	})
}

func TestAStreamRunsOnlySoManyCallsAtOnce(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	held, release := n.holdCalls()
	s := n.dialStream()
	for id := range uint32(stream.MaxCalls + 1) {
		s.call(stream.Commit, id, "", deleteOne)
	}
	eventually(t, "the calls have begun", func() bool { return len(held) >= stream.MaxCalls })
	time.Sleep(50 * time.Millisecond)
	if len(held) > stream.MaxCalls {
		t.Errorf("%d calls ran at once", len(held))
	}
	release()
	answered := map[uint32]bool{}
	for f := new(stream.Frame); len(answered) <= stream.MaxCalls; answered[f.ID] = true {
		if err := s.frames.Next(f); err != nil {
			t.Fatalf("after %d answers: %v", len(answered), err)
		}
	}
}

func TestAStoppingNodeAnswersTheCallsOnItsStreamsFirst(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	held, release := n.holdCalls()
	s := n.dialStream().call(stream.Commit, 1, "", deleteOne)
	<-held
	go n.server.CloseStreams(t.Context())
	eventually(t, "new calls are refused", func() bool { return s.call(stream.Read, 2, "ledger", "id=1").answerTo(2).status == 503 })
	release()
	s.answerTo(1).want(200)
	s.wantClosed()
}

func TestAStoppingNodeDoesNotWaitForEverForAStream(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	held, _ := n.holdCalls()
	n.dialStream().call(stream.Commit, 1, "", deleteOne)
	call := <-held
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	n.server.CloseStreams(ctx)
	eventually(t, "the call is cancelled", func() bool { return call.Err() != nil })
}

func TestStreamsAreRefusedOrClosedBeyondTheirLimits(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	n.do("GET", stream.Path, "").wantError(400, base.BadRequest, stream.Protocol)
	n.dialStream().call(stream.Commit, 1, "k", strings.Repeat(" ", stream.MaxCallBytes)).wantClosed()
	n.dialStream().call(stream.Answer, 1, "", "").wantClosed()

	s := n.dialStream().call(stream.Ping, 0, "", "")
	var pong stream.Frame
	if err := s.frames.Next(&pong); err != nil || pong.Kind != stream.Ping {
		t.Errorf("the answer to a ping is %+v, %v", pong, err)
	}
	n.server.streams.open.Give(-maxStreams) // unlike Take, this fills the quota while the streams above are still closing
	n.askForStream().answer().wantError(429, base.Busy, "streams")
}

// Release 0.1's Go client sends this option with its reads.
func TestAnUnknownConnectionOptionIsIgnored(t *testing.T) {
	t.Parallel()
	n := startNode(t, smallTable)
	conn := n.dialPlain()
	for range 2 {
		conn.send("GET /v1/tables/ledger/row?id=1", n.key, "Connection: tidemark-reads\r\n").answer().want(200)
	}
}

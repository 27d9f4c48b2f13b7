package api

import (
	"net"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/format/stream"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/rawconn"
)

// rawListener gives the connections that a node's own listener does.
type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return rawconn.Wrap(conn), err
}

func (f *fakeCluster) TryRead(key base.Key, done func(schema.Row, base.Timestamp, bool)) bool {
	row, version, leader := f.find(key)
	var tried chan func()
	f.set(func() { tried = f.tried })
	switch {
	case leader != f.Self():
		return false
	case tried != nil:
		tried <- func() { done(row, version, true) }
	default:
		done(row, version, true)
	}
	return true
}

// beginRead returns the ending of a read on a stream, for the test to run in the place of a peer's connection.
func (s testStream) beginRead() (end func()) {
	tried := make(chan func(), 1)
	s.node.cluster.set(func() { s.node.cluster.tried = tried })
	s.call(stream.Read, 1, "ledger", "id=1")
	return <-tried
}

func startWithStream(t *testing.T) (*node, testStream) {
	n := startNode(t, smallTable)
	n.do("GET", "/v1/tables/ledger/row?id=1", "").want(200) // so that its rows are known to be short
	return n, n.withNewKey(`{"name":"app","role":"writer"}`).dialStream()
}

func TestARowThatWasReadAheadGoesToNoKeyThatHasBeenDeletedSince(t *testing.T) {
	t.Parallel()
	n, s := startWithStream(t)
	s.beginRead()()
	s.answerTo(1).wantSameAs(n.do("GET", "/v1/tables/ledger/row?id=1", ""))
	end := s.beginRead()
	n.delete("/v1/keys/app").want(204)
	end()
	s.answerTo(1).want(401)
}

func TestAReadThatMustWaitForAFreshViewLeavesThePeersConnectionFree(t *testing.T) {
	t.Parallel()
	n, s := startWithStream(t)
	end := s.beginRead()
	n.delete("/v1/tables/ledger").want(204)
	held, release := n.holdCalls()
	end()
	<-held
	release()
	s.answerTo(1).want(404).wantHeader("Tidemark-Error", "table_not_found")
	must.Equal(t, "reads that were timed", n.reads.Load(), 2)
}

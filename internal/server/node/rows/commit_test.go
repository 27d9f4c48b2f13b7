package rows

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/admission"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// twoTables returns a service of five nodes, and a transaction on two tables. One is on nodes 1 to 3, and the other on nodes 3 to 5.
func twoTables(t *testing.T) (*Service, txn.Request) {
	links := must.Get(transport.New(transport.Config{Addr: "db1:1", Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }, Secret: make([]byte, 32)}))
	t.Cleanup(func() { links.Close() })
	s := New(Config{Book: route.NewBook(links), Ranges: new(route.Map)})
	s.cfg.Book.Learn(fiveNodes())
	var req txn.Request
	for i, first := range []base.NodeID{1, 3} {
		table := base.TableID(i + 1)
		d := base.Descriptor{ID: base.RangeID(i + 11), Span: base.TableSpan(table), Generation: 1}
		for node := first; node < first+3; node++ {
			d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(1, node)})
		}
		s.cfg.Ranges.Update(meta.Range{Descriptor: d, Leader: first, Term: 1})
		req.Ops = append(req.Ops, txn.Op{Key: base.RowKey(table, []byte("a"))})
	}
	req.Ops = append(req.Ops, txn.Op{Key: base.RowKey(1, []byte("b"))})
	return s, req
}

func fiveNodes() (nodes []meta.Node) {
	for id := range base.NodeID(5) {
		nodes = append(nodes, meta.Node{ID: id + 1, Addr: fmt.Sprintf("node%d:1", id+1)})
	}
	return nodes
}

func TestATransactionThatNeedsARangeThatIsDownCountsOnlyAgainstThat(t *testing.T) {
	s, req := twoTables(t)
	s.cfg.Book.SetDown([]base.NodeID{5})
	must.Equal(t, "with a majority of each", s.targetsOf(req), []admission.Target{{Leader: 1, Range: 11}, {Leader: 3, Range: 12}})
	s.cfg.Book.SetDown([]base.NodeID{4, 5})
	must.Equal(t, "without one", s.targetsOf(req), []admission.Target{{Range: 12}})
}

func TestDuplicatesOfATransactionShareAnID(t *testing.T) {
	a, b := txn.Op{Key: "a"}, txn.Op{Key: "b"}
	id := func(repeat string, ops ...txn.Op) uint64 { return identify(txn.Request{Repeat: repeat, Ops: ops}) }
	must.Equal(t, "the same rows", id("", a, b), id("", b, a))
	must.Equal(t, "the same idempotency key", id("k", a), id("k", b))
	must.Equal(t, "other rows, and another key", []bool{id("", a) == id("", b), id("k", a) == id("l", a)}, []bool{false, false})
}

package route

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// smallNodes returns the routers of five nodes with the least memory, by their ids. Table n has one range, on nodes n to n+2.
func smallNodes(t *testing.T) map[base.NodeID]*Router {
	plan, ranges, routers := must.Get(memory.NewPlan(memory.LeastLimit, memory.LeastLimit, 0)), new(Map), map[base.NodeID]*Router{}
	var all []meta.Node
	for id := base.NodeID(1); id <= 5; id++ {
		m := startMember(t, id, 0)
		all, routers[id] = append(all, m.Node), New(ranges, &replica.Host{Config: replica.Config{Node: id, Memory: plan.Scale}}, m.Book)
	}
	for _, r := range routers {
		r.book.Learn(all)
	}
	for first := base.NodeID(1); first <= 3; first++ {
		d := base.Descriptor{ID: base.RangeID(10 + first), Span: base.TableSpan(base.TableID(first)), Generation: 1}
		for node := first; node < first+3; node++ {
			d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(1, node)})
		}
		ranges.Update(meta.Range{Descriptor: d})
	}
	return routers
}

func putOf(table base.TableID, bytes int) []txn.Op {
	return []txn.Op{{Key: base.RowKey(table, []byte("k")), Table: new(schema.Table), Row: make([]byte, bytes)}}
}

func nothingStranded(base.Key) bool { return false }

func isFree(r *Router) bool {
	room := r.reserver.room
	free := room.tryTake(room.size)
	if free {
		room.give(room.size)
	}
	return free
}

func TestTwoOfTheLargestTransactionsDoNotMeetOnAFollower(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		nodes := smallNodes(t)
		first := must.Get(nodes[5].Reserve(putOf(3, 16<<20), 0, nothingStranded))
		_, err := nodes[1].Reserve(putOf(1, 16<<20), 0, nothingStranded)
		must.Equal(t, "a second on node 3", base.CodeOf(err), base.Busy)
		eventually(t, "it has left the nodes before that one", func() bool { return isFree(nodes[1]) && isFree(nodes[2]) })

		must.Equal(t, "the nodes of a small one", len(must.Get(nodes[1].Reserve(putOf(1, 1<<20), 0, nothingStranded)).nodes), 0)
		must.Equal(t, "those of a stranded one", len(must.Get(nodes[1].Reserve(putOf(1, 16<<20), 0, func(base.Key) bool { return true })).nodes), 0)

		time.AfterFunc(100*time.Millisecond, first.Release)
		next := must.Get(nodes[5].Reserve(putOf(1, 1), txn.MaxRowBytes, nothingStranded))
		must.Equal(t, "the nodes of a short one on long rows", next.nodes, []base.NodeID{1, 2, 3, 5})
		next.Release()
		time.Sleep(commandTime) // so that no claim outlives the simulation
	})
}

func TestANodeThatIsGoneKeepsNoRoomAndHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	nodes := smallNodes(t)
	must.Get(nodes[1].Reserve(putOf(1, 16<<20), 0, nothingStranded))
	nodes[1].book.Transport.Close()
	eventually(t, "its room is free", func() bool { return isFree(nodes[2]) && isFree(nodes[3]) })
	must.Get(nodes[2].Reserve(putOf(1, 16<<20), 0, nothingStranded))
	eventually(t, "room that is never released has lapsed", func() bool { return isFree(nodes[2]) && isFree(nodes[3]) })
}

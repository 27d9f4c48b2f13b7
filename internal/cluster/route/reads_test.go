package route

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestAProvisionalRowCountsOnlyWithAFollowersWord(t *testing.T) {
	for yes, want := range [][]any{{"confirmed by the leader", meta.CatalogVersion(3)}, {"provisional", meta.CatalogVersion(8)}} {
		self, leader, follower := startMember(t, 9, 0), startMember(t, 1, 0), startMember(t, 2, 0)
		leader.Transport.Handle(MethodRead, func(body []byte, reply func([]byte, error)) {
			var req request
			must.Get(req.UnmarshalMsg(body))
			got := Reading{Version: ranges.Version{TS: 5, Row: []byte("confirmed by the leader")}, Revoked: 3}
			got.provisional = len(req.Body) > 0
			if got.provisional {
				got.Row = []byte("provisional")
			}
			reply(statemachine.Encode(nil, &response{Body: got.encode()}), nil)
		})
		follower.Transport.Handle(MethodQuestion, func(_ []byte, reply func([]byte, error)) {
			reply(append(binary.BigEndian.AppendUint64(nil, 8), byte(yes)), nil)
		})
		self.Learn([]meta.Node{leader.Node, follower.Node})
		r := New(&Map{}, &replica.Host{Config: replica.Config{Node: self.ID}}, self.Book)
		r.Map.Update(meta.Range{Leader: 1, Term: 1, Descriptor: base.Descriptor{
			ID: 7, Span: base.TableSpan(1), Generation: 1, Replicas: []base.Replica{{ID: base.NewReplicaID(1, 1)}, {ID: base.NewReplicaID(1, 2)}},
		}})
		var got Reading
		// On a busy machine a yes can come so late that the leader is asked instead.
		eventually(t, "the follower's answer comes in time", func() bool {
			got = must.Get(r.Read(t.Context(), someKey))
			return got.provisional || yes == 0
		})
		must.Equal(t, "the row, and the version to catch up to", []any{string(got.Row), got.Revoked}, want)
	}
}

func TestTheReadsOfARowInDoubtPollTogether(t *testing.T) {
	const reads = 1000
	var asked atomic.Int32
	settled := time.Now().Add(500 * time.Millisecond)
	r := routerTo(t, func(respond func(response)) {
		asked.Add(1)
		if time.Now().Before(settled) {
			respond(response{Status: inDoubt})
		} else {
			respond(someRow)
		}
	})
	var all sync.WaitGroup
	for range reads {
		all.Go(func() {
			if got, err := r.Read(t.Context(), someKey); string(got.Row) != "row" {
				t.Errorf("a read gave %+v and %v", got, err)
			}
		})
	}
	all.Wait()
	if asked.Load() > reads+100 {
		t.Errorf("%d reads asked the leader %d times", reads, asked.Load())
	}
	t.Log("questions:", asked.Load())
}

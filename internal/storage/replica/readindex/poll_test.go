package readindex

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// nodes has each node's term. One that has none is silent.
type nodes struct {
	terms     map[base.NodeID]uint64
	self      base.NodeID
	questions atomic.Int32
}

func (n *nodes) Alive(base.NodeID) bool { return true }
func (n *nodes) Revoked() uint64        { return uint64(n.self) }

func (n *nodes) Question(to base.NodeID, question []byte, timeout time.Duration, done func([]byte, error)) {
	if n.questions.Add(1); n.terms[to] == 0 {
		time.AfterFunc(timeout, func() { done(nil, context.DeadlineExceeded) })
		return
	}
	done(NewPoller(&nodes{self: to}).Answer(question, func(_ base.RangeID, _ base.ReplicaID, term uint64) bool { return term == n.terms[to] }), nil)
}

func TestAPollNeedsAMajorityOfVotersInTheTerm(t *testing.T) {
	d := &base.Descriptor{ID: 7, Generation: 3}
	for node := range base.NodeID(4) {
		d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(1, node+1), Learner: node == 3})
	}
	for name, c := range map[string]struct {
		terms     map[base.NodeID]uint64
		agreed    base.NodeID
		want      Confirmation
		questions int32
	}{
		"all are in the term":   {map[base.NodeID]uint64{2: 5, 3: 5}, 0, Confirmation{3, 2}, 1},
		"the first is silent":   {map[base.NodeID]uint64{3: 5}, 0, Confirmation{3, 3}, 2},
		"they have moved on":    {map[base.NodeID]uint64{2: 6, 3: 6}, 0, Confirmation{}, 1},
		"only a learner agrees": {map[base.NodeID]uint64{4: 5}, 4, Confirmation{}, 2},
		"this node is a voter":  {nil, 3, Confirmation{3, 3}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			peers, result := &nodes{terms: c.terms, self: c.agreed}, make(chan Confirmation, 1)
			NewPoller(peers).AskQuickest(Request{Descriptor: d, Term: 5, Leader: 1, Agreed: c.agreed, Done: Into(result)})
			time.Sleep(2 * questionTime)
			must.Equal(t, name, []any{<-result, peers.questions.Load()}, []any{c.want, c.questions})
		})
	}
}

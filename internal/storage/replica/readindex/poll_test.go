package readindex

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/combiner"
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
	n.questions.Add(1)
	if n.terms[to] == 0 {
		time.AfterFunc(timeout, func() { done(nil, context.DeadlineExceeded) })
		return
	}
	done(NewPoller(&nodes{self: to}).Answer(question, func(_ base.RangeID, _ base.ReplicaID, claim uint64) bool {
		return claim == n.terms[to] || claim == OfGeneration|3 && n.terms[to] == 5
	}), nil)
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

// everyReplica agrees with anything.
type everyReplica struct{}

func (everyReplica) Agrees(base.RangeID, base.ReplicaID, uint64) bool { return true }

func votersOn(id base.RangeID, on ...base.NodeID) base.Descriptor {
	d := base.Descriptor{ID: id, Generation: 3}
	for _, node := range on {
		d.Replicas = append(d.Replicas, base.Replica{ID: base.NewReplicaID(1, node)})
	}
	return d
}

// Node 1 leads a range on the nodes 1 to 3. A voter of the meta group agrees if its node's term is 5.
func TestAPollHearsFromAMajorityOfTheMetaGroupOrSaysThatItHasNot(t *testing.T) {
	for name, c := range map[string]struct {
		meta      []base.NodeID
		terms     map[base.NodeID]uint64
		revoked   uint64
		questions int32
	}{
		"it has the same voters":  {[]base.NodeID{3, 2, 1}, map[base.NodeID]uint64{2: 5, 3: 5}, 2, 1},
		"it has two more":         {[]base.NodeID{4, 5, 1, 2, 3}, map[base.NodeID]uint64{2: 5, 4: 5}, 4, 2},
		"it has none of them":     {[]base.NodeID{4, 5, 6}, map[base.NodeID]uint64{2: 5, 4: 5, 5: 5}, 5, 3},
		"one of those is silent":  {[]base.NodeID{4, 5, 6}, map[base.NodeID]uint64{2: 5, 5: 5, 6: 5}, 6, 4},
		"one of those refuses":    {[]base.NodeID{4, 5, 6}, map[base.NodeID]uint64{2: 5, 4: 6, 5: 5, 6: 5}, 6, 4},
		"two of those are silent": {[]base.NodeID{4, 5, 6}, map[base.NodeID]uint64{2: 5, 6: 5}, UnknownRevoked, 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			peers, result := &nodes{terms: c.terms, self: 1}, make(chan Confirmation, 1)
			poller := NewPoller(peers)
			poller.SetMetaGroup(votersOn(base.MetaRange, c.meta...), 0)
			poller.AskQuickest(Request{Descriptor: new(votersOn(7, 1, 2, 3)), Term: 5, Leader: 1, Self: 1, Replicas: everyReplica{}, Done: Into(result)})
			time.Sleep(2 * questionTime)
			must.Equal(t, name, []any{<-result, peers.questions.Load()}, []any{Confirmation{3, c.revoked}, c.questions})
		})
	}
}

func TestReadsShareTheQuestionsThatAreSpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, gap = 100, 3 * time.Millisecond
		peers, confirmed := &nodes{terms: map[base.NodeID]uint64{4: 5}, self: 1}, new(atomic.Int32)
		poller := NewPoller(peers)
		poller.SetMetaGroup(votersOn(base.MetaRange, 4), gap)
		for range reads {
			poller.AskQuickest(Request{Descriptor: new(votersOn(7, 1)), Term: 5, Leader: 1, Self: 1, Done: func(c Confirmation, _ bool) {
				if c.Revoked == 4 {
					confirmed.Add(1)
				}
			}})
		}
		time.Sleep(2 * questionTime)
		must.Equal(t, "reads and questions", []int32{confirmed.Load(), peers.questions.Load()}, []int32{reads, 2})
	})
}

func TestPacedReadsShareOneQuestionABeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, confirmed := &nodes{terms: map[base.NodeID]uint64{2: 5}, self: 1}, new(atomic.Int32)
		poller, beats := NewPoller(peers), new(combiner.Combiner)
		poller.FollowBeats(beats)
		beats.SetPace(3 * time.Millisecond)
		go beats.Beat(t.Context(), time.Sleep)
		for range 81 { // the first leaves at once, and the last after 8.8 ms
			poller.AskQuickest(Request{Descriptor: new(votersOn(7, 1, 2)), Term: 5, Leader: 1, Self: 1, Done: func(_ Confirmation, ok bool) {
				if ok {
					confirmed.Add(1)
				}
			}})
			time.Sleep(110 * time.Microsecond)
		}
		time.Sleep(2 * questionTime)
		must.Equal(t, "reads and questions", []int32{confirmed.Load(), peers.questions.Load()}, []int32{81, 4})
	})
}

package route

import (
	"context"
	"errors"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

var errStuck = errors.New("the newcomer does not answer")

// stuckLeader can give node 4 no vote.
type stuckLeader struct {
	looked    func() // is called at each look at its members
	handovers int
}

func (l *stuckLeader) Descriptor() base.Descriptor {
	l.looked()
	return base.Descriptor{Replicas: []base.Replica{{ID: base.NewReplicaID(2, 4), Learner: true}}}
}

func (l *stuckLeader) AddVoter(context.Context, base.NodeID, base.NodeID) error { return errStuck }

func (l *stuckLeader) HandOver(context.Context, base.NodeID) error {
	l.handovers++
	return nil
}

func TestALeaderThatIsCutOffFromAReplacementHandsOver(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		leaver    base.NodeID
		dies      bool
		handovers int
	}{
		"the link is cut":                   {3, false, 1},
		"the newcomer turns out to be down": {3, true, 0},
		"the move replaces nobody":          {0, false, 0},
	} {
		wire := must.Get(transport.New(transport.Config{Secret: []byte("sixteen bytes or more")}))
		wire.Identify(transport.Identity{Cluster: "test", Node: 1}, nil)
		book := NewBook(wire)
		book.Learn([]meta.Node{{ID: 4, Addr: "no port"}})
		_, err := wire.Call(t.Context(), book.Addr(4), MethodPoke, nil)
		must.Equal(t, "the node is unreachable", errors.Is(err, transport.ErrNotSent), true)
		looks := 0
		leader := &stuckLeader{looked: func() {
			looks++
			if c.dies && looks == 2 {
				book.SetDown([]base.NodeID{4})
			}
		}}
		must.Equal(t, name+": the move fails", errors.Is(book.addVoter(t.Context(), leader, 4, c.leaver), errStuck), true)
		must.Equal(t, name+": the handovers", leader.handovers, c.handovers)
		must.Do(wire.Close())
	}
}

package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// trickle keeps a range awake, with a write every second.
func (r *rig) trickle(leader *Replica, seconds int) {
	for range seconds {
		r.check(propose(leader, "p ."))
		time.Sleep(time.Second + time.Millisecond)
	}
}

func TestASteadyRangeSendsFewHeartbeatsAndKeepsItsLeader(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		var heartbeats, campaigns atomic.Int32
		r.lose(func(_, to base.NodeID, m *wire.Message) bool {
			if m.Type == raftpb.MsgPreVote {
				campaigns.Add(1)
			}
			return m.Type == raftpb.MsgHeartbeat && to == 2 && heartbeats.Add(1)%5 == 0
		})
		r.trickle(leader, 20)
		must.Equal(t, "the campaigns", campaigns.Load(), 0)
		if got, want := heartbeats.Load(), int32(20*time.Second/(steadyTicks*tick)); got < want || got > want+2 {
			t.Errorf("a follower was sent %d heartbeats, and not about %d", got, want)
		}
	})
}

func TestASteadyRangeReplacesASilentLeaderAsSoonAsAnyOther(t *testing.T) {
	for phase := range time.Duration(2 * steadyTicks) {
		withRig(t, 3, 3, func(t *testing.T, r *rig) {
			leader := r.leader("k", 1)
			r.trickle(leader, 2)
			time.Sleep(phase * tick / 2)
			r.check(propose(leader, "p ."))
			var campaigned [4]atomic.Bool
			r.lose(func(from, to base.NodeID, m *wire.Message) bool {
				if m.Type == raftpb.MsgPreVote {
					campaigned[from].Store(true)
				}
				return from == 1 || to == 1 || m.Type == raftpb.MsgPreVote
			})
			time.Sleep((2*electionTicks + 1) * tick)
			must.Equal(t, "whether both followers have campaigned", campaigned[2].Load() && campaigned[3].Load(), true)
			time.Sleep(tick)
			must.Equal(t, "whether the leader still leads", leader.Leads(), false)
		})
	}
}

func TestARangeIsNotLeftWithoutALeaderByANodeThatIsHealthy(t *testing.T) {
	withRig(t, 3, 3, func(t *testing.T, r *rig) {
		r.trickle(r.leader("k", 1), 2)
		r.lose(func(from, _ base.NodeID, m *wire.Message) bool { return from == 1 && m.Kind != wire.NodeHeartbeat })
		time.Sleep((2*electionTicks + steadyTicks + 1) * tick)
		must.Equal(t, "whether a follower still follows", r.host(2).Holding("k").Leadership().Node == 1, false)
		r.check(propose(r.leader("k", 2, 3), "k a"))
	})
}

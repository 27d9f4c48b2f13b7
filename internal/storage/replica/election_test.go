package replica

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// slowLogs restarts some nodes on logs each of whose writes takes the time that is stored in the result.
func (r *rig) slowLogs(ids ...base.NodeID) *atomic.Int64 {
	delay := new(atomic.Int64)
	for _, id := range ids {
		r.onLogWrites(id, func() error {
			for began := time.Now(); time.Since(began) < time.Duration(delay.Load()); {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
		r.await("its confirmation", r.host(id).Replica(firstRange).Confirmed)
	}
	if leader := r.leader("k", 1, 2, 3); leader.host.Node != 1 {
		r.check(leader.HandOver(r.t.Context(), 1))
	}
	r.check(propose(r.leader("k", 1), "k a"))
	time.Sleep(tick)
	return delay
}

// awaitTermAfter waits until one of some nodes leads a later term, and can answer a read.
func (r *rig) awaitTermAfter(before uint64, among ...base.NodeID) {
	r.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(tick) {
		for _, id := range among {
			rep := r.host(id).Replica(firstRange)
			if rep.Leadership().Term > before && rep.Leads() && confirm(rep) == nil {
				return
			}
		}
	}
	r.t.Fatal("no new leader has committed anything in three minutes")
}

func TestAnElectionWaitsForTheVotesOfSlowDisks(t *testing.T) {
	for _, slow := range [][]base.NodeID{{2}, {1, 2, 3}} {
		for _, sync := range []time.Duration{1500 * time.Millisecond, 4 * time.Second} {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprint(slow, sync, restarts), func(t *testing.T) {
					withRig(t, 3, 3, func(_ *testing.T, r *rig) {
						delay, running := r.slowLogs(slow...), []base.NodeID{3, 2}
						before := r.leader("k", 1).Leadership().Term
						delay.Store(int64(sync))
						defer delay.Store(0)
						submit(r.leader("k", 1), "j b")
						time.Sleep(tick)
						r.crash(1)
						if restarts {
							r.start(1)
							running = append(running, 1)
						}
						r.awaitTermAfter(before, running...)
						r.awaitValue(3, "k", "a")
					})
				})
			}
		}
	}
}

func TestAVoteThatIsNeverSavedHoldsUpNoLaterElection(t *testing.T) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		delay, leader := r.slowLogs(2), r.leader("k", 1)
		delay.Store(int64(time.Hour))
		defer delay.Store(0)
		term := leader.Leadership().Term
		r.lose(func(from, _ base.NodeID, m *wire.Message) bool {
			return from == 3 && m.Term == term+2 && m.Type == raftpb.MsgVoteResp
		})
		must.Do(leader.Resign(term))
		r.awaitTermAfter(term+2, 1, 3)
		must.Do(propose(r.leader("k", 1, 3), "k b"))
	})
}

func TestAnElectionEndsOverLinksThatAreSlowerThanItsTimeout(t *testing.T) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		const oneWay = 800 * time.Millisecond
		r.lose(func(from, to base.NodeID, m *wire.Message) bool {
			if m.Type == raftpb.MsgReadIndex || m.Type == raftpb.MsgReadIndexResp {
				return false
			}
			frame, receiver := frameOf(from, 0, *m), r.hosts[to]
			time.AfterFunc(oneWay, func() { receiver.Receive(frame) })
			return true
		})
		before := r.leader("k", 1).Leadership().Term
		r.crash(1)
		r.awaitTermAfter(before, 2, 3)
		must.Do(propose(r.leader("k", 2, 3), "k a"))
		r.heal()
		time.Sleep(oneWay)
	})
}

package replica

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/confchange"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func TestAHandoverToAStoppingNodeHoldsUpNoWrite(t *testing.T) {
	for name, leads := range map[string]bool{"a follower": false, "the last leader": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 3, func(t *testing.T, r *rig) {
				if leads {
					r.check(r.leader("b", 1).HandOver(t.Context(), 3))
					time.Sleep(2 * tick)
				}
				r.host(3).Leave(t.Context())
				leader, handed := r.leader("b", 1, 2), make(chan error, 1)
				go func() { handed <- leader.HandOver(t.Context(), 3) }()
				for range 2 * electionTicks {
					time.Sleep(tick / 2)
					r.check(propose(leader, "b ."))
				}
				must.Equal(t, "whether the handover failed", <-handed != nil, true)
			})
		})
	}
}

// The newcomer fails for good after each change of members in turn. The two nodes that never failed must go on.
func TestNoStepOfARepairNeedsTheNewcomer(t *testing.T) {
	for changes := range uint32(3) {
		withRig(t, 4, 3, func(t *testing.T, r *rig) {
			leader := r.leader("k", 1)
			r.check(propose(leader, "k 1"))
			r.crash(3)
			r.lose(func(from, to base.NodeID, _ *wire.Message) bool {
				return (from == 4 || to == 4) && leader.Descriptor().Generation > base.FirstGeneration+changes
			})
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if err := leader.AddVoter(ctx, 4, 3); changes == 2 {
				r.check(err)
				must.Equal(t, "the number of members", len(leader.Descriptor().Replicas), 3)
			}
			r.crash(4)
			r.check(propose(r.leader("k", 1, 2), "k 2"))
			r.awaitValue(2, "k", "12")
		})
	}
}

// Node 3 is down and is being replaced. Node 2 is lost after each change of members in turn, and node 3 then returns.
func TestNoStepOfARepairNeedsBothVotersThatStay(t *testing.T) {
	for changes := range uint32(3) {
		for _, powerCut := range []bool{false, true} {
			withRig(t, 4, 3, func(t *testing.T, r *rig) {
				leader := r.leader("k", 1)
				r.check(propose(leader, "k 1"))
				r.crash(3)
				r.lose(func(from, to base.NodeID, _ *wire.Message) bool {
					return (from == 2 || to == 2) && leader.Descriptor().Generation > base.FirstGeneration+changes
				})
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				_ = leader.AddVoter(ctx, 4, 3)
				r.crash(2)
				if powerCut {
					r.host(1).Checkpoint()
					r.crash(1, 4)
					r.start(1)
					r.start(4)
				}
				r.start(3)
				if changes < 2 || powerCut { // otherwise nodes 1 and 4 are a confirmed majority
					r.vouch(1, 3, 4)
				}
				r.check(propose(r.leader("k", 1, 3, 4), "k 2"))
				r.awaitValue(4, "k", "12")
			})
		}
	}
}

func TestALeaverThatLeadsDoesNotEndItsOwnJointChange(t *testing.T) {
	withRig(t, 4, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		newcomer := base.NewReplicaID(base.FirstGeneration+1, 4)
		r.check(leader.change(t.Context(), leader.Descriptor(), raftpb.ConfChangeAddLearnerNode, newcomer))
		r.await("the copy", func() bool { return len(leader.CaughtUp()) == 4 })
		r.check(leader.beginJoint(t.Context(), leader.Descriptor(), confchange.Promotion(newcomer), confchange.Removal(leader.ID())))
		must.Equal(t, "whether it declines", errors.Is(leader.AddVoter(t.Context(), 4, 1), ErrNotLeader), true)
		next := r.leader("k", 2, 3, 4)
		r.check(propose(next, "k 1"))
		r.check(next.AddVoter(t.Context(), 4, 1))
		_, present := next.Descriptor().On(1)
		must.Equal(t, "whether the leaver is a member", present, false)
	})
}

func TestANewcomerStaysALearnerWhileAVoterThatStaysIsDown(t *testing.T) {
	withRig(t, 4, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.crash(3)
		err := leader.AddVoter(t.Context(), 4, 2)
		if member, _ := leader.Descriptor().On(4); err == nil || !member.Learner || len(leader.Descriptor().Replicas) != 4 {
			t.Fatalf("it gave %v, with the members %v", err, leader.Descriptor().Replicas)
		}
		r.start(3)
		r.await("the promotion", func() bool { return leader.AddVoter(t.Context(), 4, 2) == nil })
		_, stays := leader.Descriptor().On(2)
		must.Equal(t, "the number of voters, and whether the leaver is one", []any{leader.Descriptor().Voters(), stays}, []any{3, false})
	})
}

func TestADamagedLeaderThatCannotSendItsCopyLetsAnotherDamagedVoterTry(t *testing.T) {
	withRig(t, 4, 3, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "k 1"))
		r.crash(3)
		for _, h := range []*Host{r.host(2), r.host(1)} {
			r.check(h.inRaft(func() { h.Damaged = true; h.leaving.Store(true) }))
			r.check(propose(leader, "k ."))
			time.Sleep(2 * tick)
		}
		badBlock := make(chan struct{})
		defer close(badBlock)
		r.mu.Lock()
		r.shipping = func() {
			if leader.Leads() {
				<-badBlock
			}
		}
		r.mu.Unlock()
		ctx, cancel := context.WithTimeout(t.Context(), 2*snapshot.StallTime)
		defer cancel()
		// The move may fail on the bad block just before the handover ends. The planner then asks again.
		answer := leader.AddVoter(ctx, 4, 3)
		for errors.Is(answer, errUncopyable) && wait.For(ctx, pollEvery) == nil {
			answer = leader.AddVoter(ctx, 4, 3)
		}
		must.Equal(t, "the first leader's answer", answer, ErrNotLeader)
		second := r.leader("k", 2)
		r.await("the copy", func() bool { _ = second.AddVoter(ctx, 4, 3); return r.host(4).Holding("k") != nil })
		r.awaitValue(4, "k", "1..")
	})
}

func TestALeaverIsReplacedBesideAVoterThatIsUpAndNeverCatchesUp(t *testing.T) {
	for leaver := base.NodeID(1); leaver <= 2; leaver++ {
		withRig(t, 4, 3, func(t *testing.T, r *rig) {
			leader := r.leader("k", 1)
			r.lose(func(_, to base.NodeID, m *wire.Message) bool { return to == 3 && m.Type == raftpb.MsgApp }) // as on a full disk
			for range closeEnough + 1 {
				r.check(propose(leader, "k ."))
			}
			r.await("the promotion", func() bool { return r.leader("k", 1, 2, 4).AddVoter(t.Context(), 4, leaver) == nil })
			d := r.leader("k", 3-leaver, 4).Descriptor()
			if _, present := d.On(leaver); present || len(d.Settled()) != 3 {
				t.Fatalf("the members are %v", d.Replicas)
			}
			r.heal()
			r.crash(leaver, 4)
			r.check(propose(r.leader("k", 3-leaver, 3), "k ."))
		})
	}
}

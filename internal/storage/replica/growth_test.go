package replica

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/confchange"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func addVoter(leader *Replica, node base.NodeID) error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return leader.AddVoter(ctx, node, 0)
}

func TestAGroupOfOneDoesNotNeedItsFirstNewcomer(t *testing.T) {
	withRig(t, 2, 1, func(_ *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "k 1"))
		r.check(addVoter(leader, 2))
		r.awaitValue(2, "k", "1")
		r.crash(2)
		r.check(propose(leader, "k 2"))
	})
}

// Either newcomer is cut off after each of the four changes in turn: two learners, and both entries of the joint change.
func TestNoStepOfGrowthNeedsOneNewcomer(t *testing.T) {
	for changes := range uint32(4) {
		for failing := base.NodeID(2); failing <= 3; failing++ {
			withRig(t, 3, 1, func(_ *testing.T, r *rig) {
				leader := r.leader("k", 1)
				r.check(propose(leader, "k 1"))
				r.lose(func(from, to base.NodeID, _ *wire.Message) bool {
					return (from == failing || to == failing) && leader.Descriptor().Generation > base.FirstGeneration+changes
				})
				_, _ = addVoter(leader, 2), addVoter(leader, 3)
				r.crash(failing)
				r.check(propose(r.leader("k", 1, 5-failing), "k 2"))
				r.awaitValue(5-failing, "k", "12")
			})
		}
	}
}

// withJointRig stops a group's growth between the two entries of the joint change.
func withJointRig(t *testing.T, test func(*rig, *Replica)) {
	withRig(t, 3, 1, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(propose(leader, "b 1"))
		r.check(addVoter(leader, 2))
		r.crash(2)
		r.check(addVoter(leader, 3))
		r.start(2)
		r.await("both learners", func() bool { return len(leader.CaughtUp()) == 3 })
		d := leader.Descriptor()
		r.check(leader.beginJoint(t.Context(), d, confchange.Promotion(d.Replicas[1].ID), confchange.Promotion(d.Replicas[2].ID)))
		r.check(propose(leader, "b 2"))
		r.awaitValue(2, "b", "12")
		r.awaitValue(3, "b", "12")
		test(r, leader)
	})
}

func TestAJointChangeOutlivesASplitAndAPowerCut(t *testing.T) {
	withJointRig(t, func(r *rig, leader *Replica) {
		r.check(propose(leader, "split m"))
		r.check(propose(r.leader("x", 1, 2, 3), "x 1"))
		for id := base.NodeID(1); id <= 3; id++ {
			r.awaitValue(id, "x", "1")
			r.checkpoint(id)
		}
		r.crash(1, 2, 3)
		r.start(2)
		r.start(3)
		time.Sleep(10 * electionTicks * tick)
		for _, rep := range append(r.host(2).Replicas(), r.host(3).Replicas()...) {
			must.Equal(r.t, "whether a newcomer leads without the first voter", rep.Leads(), false)
		}

		r.start(1)
		for _, key := range []base.Key{"b", "x"} {
			r.check(addVoter(r.leader(key, 1, 2, 3), 2))
			must.Equal(r.t, "the settled members", len(r.leader(key, 1, 2, 3).Descriptor().Settled()), 3)
		}
		time.Sleep(2 * tick)
		r.crash(1)
		r.reads(r.leader("b", 2, 3), "b", "12")
		r.check(propose(r.leader("x", 2, 3), "x 2"))
	})
}

func TestAJointChangeThatWasOvertakenChangesNothing(t *testing.T) {
	withJointRig(t, func(r *rig, leader *Replica) {
		stale := leader.Descriptor()
		r.check(propose(leader, "split m"))
		must.Equal(r.t, "the answer", leader.endJoint(r.t.Context(), stale), errChanged)
		must.Equal(r.t, "whether it is joint", leader.Descriptor().IsJoint(), true)
		r.check(addVoter(leader, 3))
		r.check(leader.RemoveMember(r.t.Context(), 3))
	})
}

// A second vote would make the range need both nodes from then on.
func TestADamagedLoneVoterServesFromItsLearnersCopyAndKeepsTheOnlyVote(t *testing.T) {
	withLoneVoter(t, nil, func(r *rig) {
		r.check(addVoter(r.leader("b", 1), 2))
		key, want := wideRow(50)
		r.await("the row in the bad block", func() bool { _, err := r.leader(key, 1).Get(statemachine.RowSpace + string(key)); return err == nil })
		r.crash(2)
		r.check(propose(r.leader(key, 1), string(key)+" !"))
		r.reads(r.leader(key, 1), key, want+"!")
	})
}

func TestGrowthDoesNotWaitForALearnerThatIsBehind(t *testing.T) {
	withRig(t, 4, 1, func(t *testing.T, r *rig) {
		leader := r.leader("k", 1)
		r.check(addVoter(leader, 2))
		r.isolate(2)
		for range closeEnough + 1 {
			r.check(propose(leader, "k ."))
		}
		if err := addVoter(leader, 3); err == nil || errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("beside a learner that is behind, it gave %v", err)
		}
		r.check(addVoter(leader, 4))
		must.Equal(t, "the voters", leader.Descriptor().Voters(), 3)
	})
}

func TestAFullFirstVoterTakesEntriesUntilItsJointChangeEnds(t *testing.T) {
	withJointRig(t, func(r *rig, leader *Replica) {
		r.host(1).SetFull([]base.NodeID{1})
		r.check(leader.HandOver(r.t.Context(), 2))
		next := r.leader("b", 2)
		r.reads(next, "b", "12")
		r.check(addVoter(next, 3))
		must.Equal(r.t, "whether it is joint", next.Descriptor().IsJoint(), false)
	})
}

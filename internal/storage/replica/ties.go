package replica

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/confchange"
)

// The meta group may stay in a joint change that swaps two silent members, so that those can break a tie when they return. See [base.Descriptor.Tied].
// Its machine sets that, by a command which was proposed once the change had been applied. Package quorum has the model.

var errTieNeeded = errors.New("the group has no quorum without its tie-breakers, which have yet to be confirmed")

// KeepSpare gives a node a learner that waits for no vote.
func (r *Replica) KeepSpare(ctx context.Context, node base.NodeID) error {
	switch d := r.Descriptor(); {
	case d.IsJoint():
		return errChanged
	case slices.ContainsFunc(d.Replicas, func(m base.Replica) bool { return m.ID.Node() == node && !m.Learner }):
		return errChanged
	default:
		member, present := d.On(node)
		if !present {
			member.ID = base.NewReplicaID(d.Generation+1, node)
		}
		return r.change(ctx, d, raftpb.ConfChangeAddLearnerNode, member.ID)
	}
}

// BeginTie begins to swap a voter for a learner, if the other voters can do without both. It returns the generation of the joint change.
func (r *Replica) BeginTie(ctx context.Context, voter, learner base.NodeID) (generation uint32, _ error) {
	d := r.Descriptor()
	leaving, votes := d.On(voter)
	joining, _ := d.On(learner)
	if voters, working := countWorking(d, r.CaughtUp(), leaving); d.IsJoint() || !votes || leaving.Learner || !joining.Learner || working < voters {
		return 0, errChanged
	}
	return d.Generation + 1, r.beginJoint(ctx, d, confchange.Promotion(joining.ID), confchange.Demotion(leaving.ID))
}

// mayEndTie keeps a leader from proposing an entry that only the tie could commit, since that entry suspends it.
func (r *Replica) mayEndTie(d base.Descriptor) bool {
	caughtUp := r.CaughtUp()
	return d.HasQuorum(func(node base.NodeID) bool { member, _ := d.On(node); return slices.Contains(caughtUp, member.ID) })
}

// countsTie reports whether the log has no change of members that has yet to be applied. That might be the one which ends a tie.
func (g *group) countsTie() bool {
	change := g.stepper.metaChange.Load()
	return change != 0 && g.appliedIndex >= change
}

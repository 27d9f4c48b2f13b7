package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// A group of two voters needs both, so no change of members passes through one. A lone voter gives two learners
// their votes at once, and a voter that is down is swapped for a learner. Each is a joint change, of two entries.

// partnerOf returns another learner whose node is alive, and if it can, one that has caught up.
func (r *Replica) partnerOf(learner base.Replica, d base.Descriptor, caughtUp []base.ReplicaID) (partner base.ReplicaID, found bool) {
	for _, other := range d.Replicas {
		if other != learner && other.Learner && r.host.Network.Alive(other.ID.Node()) && !slices.Contains(caughtUp, partner) {
			partner, found = other.ID, true
		}
	}
	return partner, found
}

func promotion(learner base.ReplicaID) raftpb.ConfChangeSingle {
	return raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode, NodeID: uint64(learner)}
}

func (r *Replica) beginJoint(ctx context.Context, d base.Descriptor, changes ...raftpb.ConfChangeSingle) error {
	return r.proposeJoint(ctx, d, raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit, Changes: changes})
}

// endJoint is not for a leader that is leaving, which hands over. Its replica could be deleted while the others still needed its vote.
func (r *Replica) endJoint(ctx context.Context, d base.Descriptor) error {
	if self, _ := d.On(r.host.Node); self.Leaving {
		return errors.Join(r.HandOver(ctx, 0), ErrNotLeader)
	}
	return r.proposeJoint(ctx, d, raftpb.ConfChangeV2{})
}

// proposeJoint adds the proposal's id to the context, since this kind of entry has no field for it.
func (r *Replica) proposeJoint(ctx context.Context, d base.Descriptor, change raftpb.ConfChangeV2) error {
	proposal := r.host.proposals.Add(1)
	change.Context = binary.BigEndian.AppendUint64(changeContext(d, d.Observer), proposal)
	return r.proposeAs(ctx, proposal, change)
}

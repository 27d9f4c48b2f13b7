package replica

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
)

// A group of two voters needs both. So a lone voter gives two learners their votes at once, in a joint change.
// Between that change's two entries a quorum is the first voter and either newcomer.

// partnerOf returns another learner whose node is alive, and if it can, one that has caught up.
func (r *Replica) partnerOf(learner base.Replica, d base.Descriptor, caughtUp []base.ReplicaID) (partner base.ReplicaID, found bool) {
	for _, other := range d.Replicas {
		if other != learner && other.Learner && r.host.Network.Alive(other.ID.Node()) && !slices.Contains(caughtUp, partner) {
			partner, found = other.ID, true
		}
	}
	return partner, found
}

func (r *Replica) beginJoint(ctx context.Context, d base.Descriptor, learners ...base.ReplicaID) error {
	change := raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit}
	for _, id := range learners {
		change.Changes = append(change.Changes, raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode, NodeID: uint64(id)})
	}
	return r.proposeJoint(ctx, d, change)
}

func (r *Replica) endJoint(ctx context.Context, d base.Descriptor) error {
	return r.proposeJoint(ctx, d, raftpb.ConfChangeV2{})
}

// proposeJoint adds the proposal's id to the context, since this kind of entry has no field for it.
func (r *Replica) proposeJoint(ctx context.Context, d base.Descriptor, change raftpb.ConfChangeV2) error {
	proposal := r.host.proposals.Add(1)
	change.Context = binary.BigEndian.AppendUint64(changeContext(d, d.Observer), proposal)
	return r.proposeAs(ctx, proposal, change)
}

package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/confchange"
)

// Every change of voters is a joint change, of two entries. After a simple one, a replica that had yet to apply it could share
// only one voter with the others' majority, and that voter's disk might have gone back. No step of growth or repair
// needs one particular node: a lone voter gives two learners their votes at once, and a voter that is down is swapped for a learner.

// settleTicks is how long a leader leaves a joint change to whoever began it.
const settleTicks = 10

// settleMembers ends a joint change that was broken off, and has a meta group that was a pair remove the member that was given up.
func (g *group) settleMembers() {
	d := g.Descriptor()
	pair, partner := g.pair()
	if d.Tied || !d.IsJoint() && (partner == nil || g.rangeID != base.MetaRange) {
		g.ticksUnsettled = 0
		return
	}
	g.ticksUnsettled++
	if g.ticksUnsettled%settleTicks != 0 {
		return
	}
	g.host.running.Go(func() { // if it fails, a later tick tries again
		ctx, cancel := context.WithTimeout(g.host.ctx, settleTicks*tick)
		defer cancel()
		if d.IsJoint() {
			_ = g.endJoint(ctx, d)
		} else {
			_ = g.RemoveMember(ctx, pair.Expelled)
		}
	})
}

// partnerOf returns another learner whose node is alive, and if it can, one that has caught up.
func (r *Replica) partnerOf(learner base.Replica, d base.Descriptor, caughtUp []base.ReplicaID) (partner base.ReplicaID, found bool) {
	for _, other := range d.Replicas {
		if other != learner && other.Learner && r.host.Network.Alive(other.ID.Node()) && !slices.Contains(caughtUp, partner) {
			partner, found = other.ID, true
		}
	}
	return partner, found
}

func (r *Replica) beginJoint(ctx context.Context, d base.Descriptor, changes ...raftpb.ConfChangeSingle) error {
	return r.proposeJoint(ctx, d, raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit, Changes: changes})
}

// endJoint is not for a leader that is leaving, which hands over. Its replica could be deleted while the others still needed its vote.
func (r *Replica) endJoint(ctx context.Context, d base.Descriptor) error {
	if self, _ := d.On(r.host.Node); self.Leaving {
		return errors.Join(r.HandOver(ctx, 0), ErrNotLeader)
	}
	if d.Tied && !r.mayEndTie(d) {
		return errTieNeeded
	}
	return r.proposeJoint(ctx, d, raftpb.ConfChangeV2{})
}

// proposeJoint adds the proposal's id to the context, since this kind of entry has no field for it.
func (r *Replica) proposeJoint(ctx context.Context, d base.Descriptor, change raftpb.ConfChangeV2) error {
	proposal := r.host.proposals.Add(1)
	change.Context = binary.BigEndian.AppendUint64(confchange.Context(d, d.Observers()), proposal)
	return r.proposeAs(ctx, proposal, change)
}

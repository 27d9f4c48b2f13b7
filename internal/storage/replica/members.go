package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/confchange"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// closeEnough is how many entries behind a follower may be and still count as caught up.
	closeEnough = 1000
	changeTime  = 5 * time.Second
	pollEvery   = 10 * time.Millisecond
)

var (
	errChanged    = errors.New("the range changed meanwhile")
	errFrozen     = errors.New("the range is being retired")
	errLastPair   = errors.New("a range keeps at least two voters")
	errUncopyable = errors.New("a bad block keeps the range from being copied")
)

// AddVoter gives the range a replica on a node. It returns once that has caught up and may vote.
//
// No quorum may need the newcomer, or one more failure of that machine would end the range. So a leaver
// is swapped for it in a joint change, once it has its copy, and it stays a learner while too few of the others work.
// One that is alive and only stays behind, as on a full disk, would catch up if it were needed, so it does not hold up a swap.
// A lone voter's newcomer stays a learner too, and that is no error, until there is a second one, unless the range has a demoted member.
// The survivor of a pair swaps the newcomer for its expelled partner.
func (r *Replica) AddVoter(ctx context.Context, node, leaver base.NodeID) error {
	for waited := time.Duration(0); ; {
		d, caughtUp := r.Descriptor(), r.CaughtUp()
		member, present := d.On(node)
		leaving, toLeave := d.On(leaver)
		voters, working := countWorking(d, caughtUp, member)
		var err error
		switch expelled := r.expelledPartner(); {
		case !r.Leads():
			return ErrNotLeader
		case d.IsJoint():
			err = r.endJoint(ctx, d)
		case !present:
			err = r.change(ctx, d, raftpb.ConfChangeAddLearnerNode, base.NewReplicaID(d.Generation+1, node))
		case !member.Learner:
			return nil
		case !r.host.Network.Alive(node) && member.Demoted && working >= 4: // four are a quorum of five even if all restart, and its vote may decide between their zones
			err = r.beginJoint(ctx, d, confchange.Promotion(member.ID))
		case !r.host.Network.Alive(node):
			return fmt.Errorf("node %d is not answering", node)
		case !slices.Contains(caughtUp, member.ID) && r.uncopyable.Load(): // snapshots are still tried, but other ranges wait for this move to end
			return errUncopyable
		case !slices.Contains(caughtUp, member.ID):
			err = wait.For(ctx, pollEvery)
		case expelled != 0:
			err = r.beginJoint(ctx, d, confchange.Promotion(member.ID), confchange.Removal(expelled))
		case voters == 1 && slices.ContainsFunc(d.Replicas, func(m base.Replica) bool { return m.Demoted }): // its writes should be on two disks again
			err = r.beginJoint(ctx, d, confchange.Promotion(member.ID))
		case voters == 1:
			switch partner, found := r.partnerOf(member, d, caughtUp); {
			case !found:
				return nil
			case slices.Contains(caughtUp, partner):
				err = r.beginJoint(ctx, d, confchange.Promotion(member.ID), confchange.Promotion(partner))
			default: // it may never catch up, and other ranges wait for this move to end
				return fmt.Errorf("the learner on node %d is behind", partner.Node())
			}
		case working > (voters+1)/2 && toLeave && !leaving.Learner: // in between, their zone would have two voters of four
			err = r.beginJoint(ctx, d, confchange.Promotion(member.ID), confchange.Removal(leaving.ID))
		case working > (voters+1)/2:
			err = r.beginJoint(ctx, d, confchange.Promotion(member.ID))
		case working > voters/2 && toLeave && !leaving.Learner && (!slices.Contains(caughtUp, leaving.ID) || waited >= changeTime && r.allAlive(d)):
			err = r.beginJoint(ctx, d, confchange.Promotion(member.ID), confchange.Removal(leaving.ID))
		case waited < changeTime: // a voter that lags for a moment must not waste the copy
			waited += pollEvery
			err = wait.For(ctx, pollEvery)
		default:
			return fmt.Errorf("only %d of %d voters are working, so a quorum would need node %d", working, voters, node)
		}
		if err != nil && !errors.Is(err, errChanged) {
			return err
		}
	}
}

func (r *Replica) allAlive(d base.Descriptor) bool {
	return !slices.ContainsFunc(d.Replicas, func(m base.Replica) bool { return m.ID != r.id && !r.host.Network.Alive(m.ID.Node()) })
}

// countWorking returns how many voters a range has besides one member, and how many of those have caught up.
func countWorking(d base.Descriptor, caughtUp []base.ReplicaID, besides base.Replica) (voters, working int) {
	for _, other := range d.Replicas {
		if other != besides && !other.Learner {
			voters++
			if slices.Contains(caughtUp, other.ID) {
				working++
			}
		}
	}
	return voters, working
}

// RemoveMember takes a node's replica out of the range, if enough working voters would remain.
// Asked to remove itself, a leader hands over and returns [ErrNotLeader].
func (r *Replica) RemoveMember(ctx context.Context, node base.NodeID) error {
	return r.takeVote(ctx, node, false)
}

// Demote makes a learner of a node's voter, so that the others can confirm one another after a restart without it.
// It is like [Replica.RemoveMember], but never leaves fewer than two voters. [Replica.AddVoter] undoes it.
func (r *Replica) Demote(ctx context.Context, node base.NodeID) error {
	return r.takeVote(ctx, node, true)
}

func (r *Replica) takeVote(ctx context.Context, node base.NodeID, stays bool) error {
	for {
		d := r.Descriptor()
		member, present := d.On(node)
		voters, working := countWorking(d, r.CaughtUp(), member)
		var err error
		switch {
		case !r.Leads():
			return ErrNotLeader
		case d.IsJoint():
			err = r.endJoint(ctx, d)
		case !present || stays && member.Learner:
			return nil
		case node == r.host.Node:
			return errors.Join(r.HandOver(ctx, 0), ErrNotLeader)
		case working <= voters/2 && (!member.Learner || r.expelledPartner() == 0):
			return fmt.Errorf("only %d of the other %d voters are working", working, voters)
		case member.Learner:
			err = r.change(ctx, d, raftpb.ConfChangeRemoveNode, member.ID)
		case !stays:
			err = r.beginJoint(ctx, d, confchange.Removal(member.ID))
		case voters < 2:
			return errLastPair
		default:
			err = r.beginJoint(ctx, d, confchange.Demotion(member.ID))
		}
		if err != nil && !errors.Is(err, errChanged) {
			return err
		}
	}
}

// change adds or removes a learner, provided that the range is still as d describes it.
func (r *Replica) change(ctx context.Context, d base.Descriptor, kind raftpb.ConfChangeType, id base.ReplicaID) error {
	return r.propose(ctx, raftpb.ConfChange{Type: kind, NodeID: uint64(id), Context: confchange.Context(d, d.Observers())})
}

// propose proposes a change of one member.
func (r *Replica) propose(ctx context.Context, change raftpb.ConfChange) error {
	change.ID = r.host.proposals.Add(1)
	return r.proposeAs(ctx, change.ID, change)
}

func (r *Replica) proposeAs(ctx context.Context, proposal uint64, change raftpb.ConfChangeI) error {
	// Raft drops a change without a word if another is under way, or if the leader has yet to apply the earlier terms.
	ctx, cancel := context.WithTimeout(ctx, changeTime)
	defer cancel()
	for r.Leads() && r.appliedTerm() < r.Leadership().Term {
		if err := wait.For(ctx, pollEvery); err != nil {
			return err
		}
	}
	result := make(chan error, 1)
	r.host.steps.Push(func() {
		r.submit(proposal, changeOfMembers, func(_ []byte, err error) { result <- err },
			func(g *group) error { return g.raft.ProposeConfChange(change) })
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		r.claim(proposal)
		return ctx.Err()
	}
}

func (r *Replica) appliedTerm() uint64 {
	term, _ := r.host.Log.Group(r.rangeID).Term(r.loggedProgress()) // the log always reaches back to what is applied
	return term
}

// recordChanges must come before some committed entries are applied. If they have a change of members, it syncs the commit index, which otherwise waits for
// the next entries. Members that forgot a change in a power cut would wait for the vote of a replica that has since been deleted.
//
// It waits without r.mu, since on a slow disk that would stop the meta leader's heartbeats. It asks with r.mu, so that the write comes before the log is dropped.
func (r *Replica) recordChanges(committed []raftpb.Entry) {
	var last uint64
	for i := range committed {
		if committed[i].Type != raftpb.EntryNormal {
			last = committed[i].Index
		}
	}
	if last == 0 || r.Observes() {
		return
	}
	await := func() error { return nil }
	r.mu.Lock()
	if !r.stopped {
		await = r.host.writer.RecordCommit(r.rangeID, r.id, last)
	}
	r.mu.Unlock()
	_ = await() // fails only when the host stops
}

// applyChange applies a change of members to the machine. It returns the change for Raft to make, or nil if that
// has been overtaken, and a function that answers the proposer once Raft is ready for the next.
func (r *Replica) applyChange(e *raftpb.Entry) (change raftpb.ConfChangeI, announce func()) {
	decoded, proposal, err := confchange.Decode(e)
	if err != nil {
		r.host.Fail(fmt.Errorf("range %d: undecodable change of members: %w", r.rangeID, err))
	}
	outcome := errChanged
	if d := r.machine.Descriptor(); d.Frozen { // its successor's generation must stay the higher
		outcome = errFrozen
	} else if d.Generation == binary.BigEndian.Uint32(decoded.Context) {
		r.machine.SetMembers(confchange.Apply(d.Replicas, decoded), confchange.ObserversAfter(d, decoded))
		r.publish()
		change, outcome = decoded, nil
	}
	r.noteIfAloneAt(e.Index)
	done := r.claim(proposal)
	return change, func() {
		if done != nil {
			done(nil, outcome)
			r.host.Changed()
		}
	}
}

const leaverAskTime = time.Second

// HaveReached reports whether a quorum of a range's members have applied a descriptor of it, or a later one.
//
// A member that has left must keep its replica until then. The others go by the old members until they hear that
// the change is committed, so if they lost their leader first, they could elect no other without the leaver's vote.
func (h *Host) HaveReached(d base.Descriptor) bool {
	question := wire.Append(h.sender.NewFrame(nil), d.ID, wire.Tail, &raftpb.Message{Index: math.MaxUint64})
	return d.HasQuorum(func(node base.NodeID) bool {
		if node == h.Node || !h.Network.Alive(node) {
			return false
		}
		answers, _ := h.ask(node, question, leaverAskTime)
		return len(answers) == 1 && answers[0].Index >= uint64(d.Generation)
	})
}

package replica

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Resign ends a term, if this replica still leads it, and calls an election.
func (r *Replica) Resign(term uint64) error {
	return r.withGroup(func(g *group) {
		if g.leading && g.raft.BasicStatus().Term == term {
			g.resign()
		}
	})
}

func (g *group) resign() {
	g.stepDown()
	g.step(raftpb.Message{Type: raftpb.MsgTimeoutNow, From: uint64(g.id), To: uint64(g.id), Term: g.raft.BasicStatus().Term})
}

// HandOver passes leadership to the replica on a node or, given zero, to the best one.
func (r *Replica) HandOver(ctx context.Context, to base.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, 2*electionTicks*tick)
	defer cancel()
	for started := false; !started && r.Leads(); {
		if err := r.withGroup(func(g *group) { started = g.leading && g.handOver(to) }); err != nil {
			return err
		}
		if !started && wait.For(ctx, pollEvery) != nil {
			return errors.New("no other replica is ready to lead")
		}
	}
	for r.Leads() {
		if err := wait.For(ctx, pollEvery); err != nil {
			return err
		}
	}
	return nil
}

func (g *group) handOver(to base.NodeID) bool {
	if g.raft.BasicStatus().LeadTransferee != raft.None {
		return true
	}
	if g.leadsDespiteLog() {
		return false
	}
	var best base.ReplicaID
	var furthest uint64
	g.eachCaughtUp(func(id base.ReplicaID, p tracker.Progress) {
		if id != g.id && !p.IsLearner && g.ready[id] && (to == 0 || id.Node() == to) && p.Match > furthest {
			best, furthest = id, p.Match
		}
	})
	g.wake()
	if best == 0 {
		return false
	}
	g.proposeGathered()
	g.raft.TransferLeader(uint64(best))
	return true
}

// leadsDespiteLog reports whether this node's only fault is a log that takes seconds to sync, and the range has no quorum without it.
// A successor would wait for that log too, and its election would stop the range for three more syncs.
// It goes by the meta leader's word, since a successor may reach a voter that this node does not.
func (g *group) leadsDespiteLog() bool {
	h := g.host
	if h.Down == nil || !h.writer.Crawls() || h.writer.Hangs() || g.stepper.storeHangs || g.sitsOut() || h.Damaged || h.leaving.Load() {
		return false
	}
	return !g.Descriptor().HasQuorum(func(node base.NodeID) bool { return node != h.Node && !slices.Contains(h.Down(), node) })
}

// passToAnyVoter hands over even to a voter that would rather not lead. It is for a leader whose copy cannot be read whole:
// another damaged node most likely has its bad block in another range. It runs on the Raft goroutine.
func (r *Replica) passToAnyVoter() {
	if g := r.group; g != nil && g.leading {
		g.eachCaughtUp(func(id base.ReplicaID, _ tracker.Progress) { g.ready[id] = true })
		g.handOver(0)
	}
}

// Leave gives away every leadership, now and from now on.
// It returns when the successors have been elected, or when ctx ends.
func (h *Host) Leave(ctx context.Context) {
	h.leaving.Store(true)
	h.steps.Push(func() {
		for _, g := range h.raft.groups {
			g.declineToLead()
		}
	})
	for handing := true; handing && wait.For(ctx, pollEvery) == nil; {
		handing = false
		err := h.inRaft(func() {
			for _, g := range h.raft.groups {
				if g.leading && g.hasLivePeer() {
					g.handOver(0)
					handing = true
				} else if g.deposed != 0 && g.Leadership().Node == 0 {
					handing = true // its successor may need its vote
				}
			}
		})
		if err != nil {
			return
		}
	}
}

// declineToLead tells the leader now what the answer to its next heartbeat would. The planner is about to
// find this node idle, and a handover that the follower ignores keeps the range from writing for an election's time.
func (g *group) declineToLead() {
	// Raft itself is asked, since g.leading does not show an election that an earlier step of this round has won.
	if status := g.raft.BasicStatus(); status.Lead != raft.None && status.Lead != status.ID {
		g.stepper.out.Add(g.rangeID, wire.Lagging, g.stamp(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: status.ID, To: status.Lead, Term: status.Term}))
	}
}

func (g *group) hasLivePeer() bool {
	return slices.ContainsFunc(g.Descriptor().Replicas, func(r base.Replica) bool {
		return r.ID != g.id && !r.Learner && g.host.Network.Alive(r.ID.Node())
	})
}

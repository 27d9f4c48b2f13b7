package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A snapshot for a repair is sent by whichever of the leader and a current follower is sending fewer, so that all of a dead node's peers share the work.
const (
	// delegateWait is how long a follower may take to apply what its leader had applied when it asked.
	delegateWait = 500 * time.Millisecond
	// delegateCheck is how often the leader asks whether the follower is still at work.
	delegateCheck = 2 * time.Second
)

var errDeclined = errors.New("the leader is better placed to send it")

// repairs reports whether a member's snapshot makes up for a copy that its range lacks, rather than moving one.
func (h *Host) repairs(d base.Descriptor, to base.ReplicaID) bool {
	const enough = 3
	others := slices.DeleteFunc(slices.Clone(d.Replicas), func(m base.Replica) bool {
		return m.ID == to || m.Learner || m.ID.Node() != h.Node && !h.Network.Alive(m.ID.Node())
	})
	return !isObserver(to) && (len(others) < enough || d.ID == base.MetaRange)
}

// paceOf returns the pace of one end of a snapshot, and a function to call when that has ended.
func (h *Host) paceOf(d base.Descriptor, to base.ReplicaID, sending bool) (pace func(context.Context, int) error, end func()) {
	c := Copy{Repairs: h.repairs(d, to), Sending: sending}
	end = func() {}
	if c.Repairs {
		h.repairsUnderWay.Add(1)
		end = func() { h.repairsUnderWay.Add(-1) }
	}
	if isObserver(to) || h.PaceCopy == nil {
		return h.Network.Pace, end
	}
	return func(ctx context.Context, bytes int) error { return h.PaceCopy(ctx, c, bytes) }, end
}

// Copy describes one end of a snapshot for a member.
type Copy struct {
	Repairs bool // its range lacks a copy
	Sending bool
}

// sentSnapshots counts the snapshots that a node sends to members.
type sentSnapshots struct {
	repairs   snapshot.Load
	delegated sync.Map // the ranges whose snapshots it is sending for their leaders
	bytes     atomic.Uint64
}

// SnapshotBytes returns how much the host has sent in snapshots for members.
func (h *Host) SnapshotBytes() uint64 { return h.sent.bytes.Load() }

// shipToMember is [Replica.ship] at the pace that the snapshot's purpose allows.
func (r *Replica) shipToMember(to base.ReplicaID) (uint64, error) {
	pace, end := r.host.paceOf(r.Descriptor(), to, true)
	defer end()
	return r.ship(to, func(ctx context.Context, bytes int) error {
		r.host.sent.bytes.Add(uint64(bytes))
		return pace(ctx, bytes)
	})
}

// delegate asks a follower to send a snapshot that has at least some entry, and reports whether the member has taken it.
func (r *Replica) delegate(to base.ReplicaID, index uint64) bool {
	h := r.host
	followers := slices.DeleteFunc(r.CaughtUp(), func(id base.ReplicaID) bool { return id == r.id || id == to })
	if len(followers) == 0 {
		return false
	}
	follower := followers[rand.IntN(len(followers))]
	question := &raftpb.Message{From: uint64(follower), To: uint64(to), Index: index, Commit: h.sent.repairs.Rank(h.now())}
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	h.running.Go(func() {
		defer cancel()
		for wait.For(ctx, delegateCheck) == nil && r.isStillSending(follower) {
			continue
		}
	})
	_, err := h.Network.Ask(ctx, follower.Node(), wire.Append(h.sender.NewFrame(nil), r.rangeID, wire.Delegate, question))
	return err == nil
}

// isStillSending asks a follower whether it is at work, since a copy may take minutes, and the request or its answer may have been lost.
func (r *Replica) isStillSending(follower base.ReplicaID) bool {
	_, err := r.host.ask(follower.Node(), wire.Append(r.host.sender.NewFrame(nil), r.rangeID, wire.Delegate, &raftpb.Message{From: uint64(follower)}), delegateCheck)
	return err == nil
}

// sendForLeader sends a snapshot in the leader's place. Given no addressee, it only fails unless it is doing so.
func (h *Host) sendForLeader(id base.RangeID, q *raftpb.Message) error {
	r, to := h.Replica(id), base.ReplicaID(q.To)
	if _, sending := h.sent.delegated.Load(id); sending && to == 0 {
		return nil
	}
	if r == nil || to == 0 || r.id != base.ReplicaID(q.From) || h.leaving.Load() || h.sent.repairs.Rank(h.now()) >= q.Commit {
		return errDeclined
	}
	defer h.sent.repairs.Begin(h.now())()
	h.sent.delegated.Store(id, nil)
	defer h.sent.delegated.Delete(id)
	ctx, cancel := context.WithTimeout(h.ctx, delegateWait)
	defer cancel()
	for r.Progress() < q.Index {
		if wait.For(ctx, pollEvery) != nil {
			return errDeclined
		}
	}
	release, err := h.sendSlots.Take(ctx, to.Node())
	if err != nil {
		return errDeclined
	}
	defer release()
	_, err = r.shipToMember(to)
	return err
}

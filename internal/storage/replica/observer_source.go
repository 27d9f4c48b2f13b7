package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// This file is a voter's side of observing. It keeps nothing about any one observer, and takes no part of the Raft goroutine's
// time, so a slow or dead observer can delay no commit, wake no range, and hold no log.

const (
	// An answer has about rangeBatchBytes of one range's entries at most, and batchBytes in all.
	rangeBatchBytes = 1 << 20
	batchBytes      = 4 << 20
	// yieldEvery is how often a seed that has given way to repairs looks whether they have ended.
	yieldEvery = 50 * time.Millisecond
)

var errBusy = errors.New("the node is sending or receiving other snapshots")

// tail says how far the replica here has applied, with its generation, and, if there is room, gives the entries after the observer's last.
func (h *Host) tail(q *wire.Message, room bool) (wire.Kind, raftpb.Message) {
	r := h.Replica(q.Range)
	if r == nil || r.Observes() {
		return wire.NoReplica, raftpb.Message{}
	}
	m := raftpb.Message{Commit: r.loggedProgress(), Index: uint64(r.Descriptor().Generation)}
	if m.Commit > q.Index && room {
		log := h.Log.Group(q.Range) // the replica may not have started
		term, err := log.Term(q.Index)
		if err == nil {
			m.Entries, err = r.entries(log, q.Index+1, m.Commit+1, rangeBatchBytes)
		}
		switch {
		case h.Replica(q.Range) != r: // the log may now be another replica's, with entries that are not committed
			return wire.NoReplica, raftpb.Message{}
		case err != nil || term != q.LogTerm:
			return wire.TooOld, raftpb.Message{}
		}
	}
	if q.Commit != 0 && h.Version() >= effectsSince {
		r.offerEffects(&q.Message, &m, room)
	}
	return wire.Tail, m
}

// appendMarks ends an answer with the marks of the voters of the ranges for which they were asked.
// So an export node can show that a majority has gone back, however briefly those had the entries that it was given.
func (h *Host) appendMarks(answer []byte, questions []wire.Message) []byte {
	var told []base.NodeID
	for i := range questions {
		r := h.Replica(questions[i].Range)
		if r == nil || !questions[i].Reject {
			continue
		}
		for _, member := range r.Descriptor().Replicas {
			node := member.ID.Node()
			if member.Learner || slices.Contains(told, node) {
				continue
			}
			mark := h.Log.HighestMark(node)
			if node == h.Node {
				mark = base.Mark{Run: h.Log.NotedRun(node), Seq: h.Log.Seq()}
			}
			told, answer = append(told, node), wire.Append(answer, 0, wire.Marks, &raftpb.Message{From: uint64(node), Index: mark.Seq, Term: mark.Run})
		}
	}
	return answer
}

// sendSeed sends a range's state to its observer. A node sends one at a time, and only while it takes part in no repair.
func (h *Host) sendSeed(id base.RangeID, to base.NodeID) error {
	r := h.Replica(id)
	if r == nil || r.Observes() {
		return errors.New("the node has no such replica")
	}
	if h.repairing() || !h.seeding.TryLock() {
		return errBusy
	}
	defer h.seeding.Unlock()
	_, err := r.ship(observerID(to), func(ctx context.Context, bytes int) error {
		for began := h.now(); h.repairing(); {
			if wait.For(ctx, yieldEvery) != nil || h.now()-began > snapshot.StallTime {
				return errBusy
			}
		}
		return h.Network.Pace(ctx, bytes)
	})
	return err
}

func (h *Host) repairing() bool { return h.repairsUnderWay.Load() > 0 }

package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// This file is a voter's side of observing. It keeps nothing about an observer, and takes no part of the Raft goroutine's
// time, so a slow or dead observer can delay no commit, wake no range, and hold no log.

const (
	// An answer has about rangeBatchBytes of one range's entries at most, and batchBytes in all.
	rangeBatchBytes = 1 << 20
	batchBytes      = 4 << 20
	// yieldEvery is how often a seed that has given way to repairs looks whether they have ended.
	yieldEvery = 50 * time.Millisecond
)

var errBusy = errors.New("the node is sending or receiving other snapshots")

// Answer serves the frame that a peer passed to [Network.Ask]. It may block.
func (h *Host) Answer(frame []byte) ([]byte, error) {
	from, _, questions, err := decodeFrame(nil, frame)
	if err != nil {
		return nil, err
	}
	answer := h.newFrame(nil)
	for i := range questions {
		switch q := &questions[i]; q.kind {
		case seed:
			return nil, h.sendSeed(q.rangeID, from)
		case tail:
			if kind, m := h.tail(q, len(answer) < batchBytes); kind != tail || m.Commit != q.Index {
				answer = appendMessage(answer, q.rangeID, kind, &m)
			}
		case tile:
			m, err := h.tile(q.rangeID, &q.Message)
			return appendMessage(answer, q.rangeID, tile, &m), err
		case renewStill, dropStill:
			h.tendStill(q.rangeID, q.kind, &q.Message)
		case lendStill:
			m, err := h.lendStill(q.rangeID, &q.Message)
			return appendMessage(answer, q.rangeID, lendStill, &m), err
		case changes:
			m, err := h.changes(q.rangeID, &q.Message)
			return appendMessage(answer, q.rangeID, changes, &m), err
		case deputise:
			return nil, h.deputise(q.rangeID, &q.Message)
		case vacancy:
			return appendMessage(answer, q.rangeID, vacancy, &raftpb.Message{Reject: !h.hasVacancy(&q.Message)}), nil
		case clues:
			m, err := h.clues(q.rangeID, &q.Message)
			return appendMessage(answer, q.rangeID, clues, &m), err
		case roster:
			return appendMessage(answer, q.rangeID, roster, new(h.roster(from, &q.Message))), nil
		default:
			return nil, fmt.Errorf("a question of kind %d", q.kind)
		}
	}
	return answer, nil
}

// tail says how far the replica here has applied, with its generation, and, if there is room, gives the entries after the observer's last.
func (h *Host) tail(q *message, room bool) (kind, raftpb.Message) {
	r := h.Replica(q.rangeID)
	if r == nil || r.Observes() {
		return noReplica, raftpb.Message{}
	}
	m := raftpb.Message{Commit: r.Progress(), Index: uint64(r.Descriptor().Generation)}
	if m.Commit <= q.Index || !room {
		return tail, m
	}
	log := h.Log.Group(q.rangeID) // the replica may not have started
	term, err := log.Term(q.Index)
	if err == nil {
		m.Entries, err = r.entries(log, q.Index+1, m.Commit+1, rangeBatchBytes)
	}
	switch {
	case h.Replica(q.rangeID) != r: // the log may now be another replica's, with entries that are not committed
		return noReplica, raftpb.Message{}
	case err != nil || term != q.LogTerm:
		return tooOld, raftpb.Message{}
	}
	return tail, m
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
			if wait.For(ctx, yieldEvery) != nil || h.now()-began > snapshotStall {
				return errBusy
			}
		}
		return h.Network.Pace(ctx, bytes)
	})
	return err
}

func (h *Host) repairing() bool { return h.repairsUnderWay.Load() > 0 }

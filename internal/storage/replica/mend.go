package replica

import (
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/replica/machinestore"
	"github.com/quarrytide/tidemark/internal/storage/replica/mend"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/snapshot"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A replica on a damaged store cannot apply a command that needs a record in a bad block, and half of a command must never be saved.
// So it starts again from what it has saved, as after a crash, and stalls just before that entry. It goes on voting and logging.
// It then mends itself: it takes over the state of a member that has come at least as far. Package mend finds what differs.

// stallAtBadBlock is deferred by whoever runs the machine, and holds r.mu.
func (r *Replica) stallAtBadBlock(inCommand bool) {
	switch cause := recover().(type) {
	case nil:
	case machinestore.BadBlock:
		r.stopped = true
		r.store.ReleaseTurn()
		stopAt := r.applied.Index
		if !inCommand {
			stopAt++
		}
		r.host.Logger.Error("a replica has met a bad block, and waits to be mended from its peers", "range", r.rangeID, "entry", stopAt, "error", cause.Err)
		r.host.running.Go(func() { r.rewind(0, stopAt) })
	default:
		panic(cause)
	}
}

// rewind replaces a replica with one that starts from the saved record. That knows that the log is committed
// up to some entry, and as far as it has been applied. It stalls before stopAt, unless that is zero.
func (r *Replica) rewind(committed, stopAt uint64) {
	h := r.host
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if h.Replica(r.rangeID) != r || r.halt() != nil {
		return
	}
	_ = h.writer.RecordCommit(r.rangeID, r.id, max(committed, r.applied.Index))() // so that it needs no leader to come back here; fails only when the host stops
	r.withdraw()
	r.buffer.Discard()
	for id, rec := range h.disk().Records(r.rangeID, r.rangeID+1) {
		next := h.open(id, rec)
		if next.stopAt == 0 {
			next.stopAt = stopAt
		}
		h.enter(next).start(0)
	}
}

// stalled reports whether the replica has come to the entry that it must not apply. The caller holds r.mu.
func (r *Replica) stalled() bool { return r.stopAt == r.applied.Index+1 }

// mend runs until a replica that is to stall has been replaced or removed.
func (r *Replica) mend() {
	h := r.host
	for pause := mend.FirstPause; wait.For(h.ctx, pause) == nil && h.Replica(r.rangeID) == r; {
		if r.Progress()+1 < r.stopAt {
			continue
		}
		h.steps.Push(r.passToAnyVoter)
		err := r.mendFromAnyMember()
		if err == nil {
			h.Logger.Info("mended a replica from its peers", "range", r.rangeID)
			return
		}
		pause = min(2*pause, mend.LongestPause)
		if pause == mend.LongestPause {
			h.Logger.Error("cannot mend a replica yet", "range", r.rangeID, "error", err)
		}
	}
}

// MendWithin has the replicas that hold some intervals mend themselves now, although no command has needed the bad blocks there.
// Each applies nothing meanwhile, and goes on as it was if no other member can supply what it lacks.
func (h *Host) MendWithin(intervals []statemachine.Interval) {
	for _, r := range h.Replicas() {
		var stopAt uint64
		r.Inspect(func(m statemachine.Machine) {
			if holds := !slices.Equal(statemachine.Without(intervals, m.Intervals()), intervals); holds && r.stopAt == 0 {
				r.save()
				r.stopped, stopAt = true, r.applied.Index+1
			}
		})
		if stopAt == 0 {
			continue
		}
		r.rewind(0, stopAt)
		if stalled := h.Replica(r.rangeID); stalled != nil && stalled.stopAt == stopAt {
			if err := stalled.mendFromAnyMember(); err != nil {
				h.Logger.Warn("cannot mend a replica yet", "range", r.rangeID, "error", err)
				stalled.rewind(0, 0)
			}
		}
	}
}

// NoteUnmended records all the intervals that bad blocks still hide after a try at mending.
func (h *Host) NoteUnmended(hidden []statemachine.Interval) {
	var ids []base.RangeID
	for _, r := range h.Replicas() {
		span := r.Descriptor().Span
		if slices.ContainsFunc(hidden, func(in statemachine.Interval) bool {
			return in.Start < statemachine.RowSpace+string(span.End) && statemachine.RowSpace+string(span.Start) < in.End
		}) && r.rangeID != base.MetaRange {
			ids = append(ids, r.rangeID)
		}
	}
	h.unmended.Store(&ids)
}

// Unmended returns the ranges that have rows in those.
func (h *Host) Unmended() []base.RangeID {
	if ids := h.unmended.Load(); ids != nil {
		return *ids
	}
	return nil
}

func (r *Replica) mendFromAnyMember() error {
	h := r.host
	select {
	case h.mendTurn <- struct{}{}:
		defer func() { <-h.mendTurn }()
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
	err := r.patch()
	if err == nil || r.rangeID != base.MetaRange {
		return err
	}
	if failure := r.Restore(); failure != nil {
		return errors.Join(err, failure)
	}
	r.rewind(0, 0)
	return nil
}

// patch replaces a stalled replica with the ranges that hold its keys on the members that have come furthest.
func (r *Replica) patch() error {
	h := r.host
	own, changes := mend.Stalled{Range: r.rangeID, ID: r.id, Nodes: []base.NodeID{h.Node}, Open: h.Open, Committed: h.committedAfter}, h.Store.NewBuffer()
	defer changes.Discard()
	r.Inspect(func(m statemachine.Machine) {
		r.save()
		own.Records, own.Span, own.Intervals, own.Index = h.Store.View(), m.Descriptor().Span, m.Intervals(), r.applied.Index
	})
	if own.Records == nil {
		return errChanged
	}
	defer own.Records.Close()
	for _, member := range r.Descriptor().Replicas {
		if node := member.ID.Node(); node != h.Node && h.Network.Alive(node) {
			own.Nodes = append(own.Nodes, node)
		}
	}
	own.Again = h.mendedAt[r.rangeID] == own.Index
	parts, err := mend.From(services{h}, own, changes)
	if err != nil {
		return err
	}
	h.mendedAt[r.rangeID] = parts[0].Record.Applied.Index
	return r.replaceWith(parts, changes)
}

// committedAfter is [mend.Stalled.Committed].
func (h *Host) committedAfter(node base.NodeID, id base.RangeID, after raftlog.Position) (entries []raftpb.Entry) {
	if r := h.Replica(id); r != nil {
		log := h.Log.Group(id)
		if term, err := log.Term(after.Index); err == nil && term == after.Term && after.Index < log.HardState().Commit {
			entries, _ = r.entries(log, after.Index+1, log.HardState().Commit+1, sliceBytes)
		}
	}
	if len(entries) > 0 || node == h.Node {
		return entries
	}
	answer, _ := services{h}.Query(node, id, wire.Tail, &raftpb.Message{Index: after.Index, LogTerm: after.Term})
	return answer.Entries
}

// replaceWith commits some changes, and puts the ranges that they lead to in the replica's place.
func (r *Replica) replaceWith(parts []snapshot.Snapshot, changes *store.Buffer) error {
	h := r.host
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if h.Replica(r.rangeID) != r {
		return errChanged
	}
	if err := r.halt(); err != nil {
		return err
	}
	r.withdraw()
	r.deleteRecord(changes)
	for _, part := range parts {
		record.Set(changes, part.Descriptor.ID, part.Record)
	}
	changes.Commit()
	h.Store.Flush() // before a log is made to go on from there
	var replicas []*Replica
	for _, part := range parts { // all before any runs, and may split
		replicas = append(replicas, h.add(part.Descriptor.ID, part.Record))
	}
	for _, next := range replicas {
		next.start(0)
	}
	return nil
}

// DeleteUnowned deletes the parts of some intervals that no replica needs, and returns the rest.
// A bad block has keys of several replicas, or of several epochs, and hides whatever lies between those too.
func (h *Host) DeleteUnowned(intervals []statemachine.Interval) (needed []statemachine.Interval) {
	h.tendSpares(true)
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	replicas := h.Replicas()
	for _, r := range replicas { // so that none saves records where it has had none
		r.mu.Lock()
		defer r.mu.Unlock()
	}
	if !slices.Equal(replicas, h.Replicas()) { // one has split meanwhile
		return intervals
	}
	owned := []statemachine.Interval{record.WholeSpace(statemachine.StateSpace), record.WholeSpace(statemachine.SpareSpace), record.WholeSpace(statemachine.TombstoneSpace)}
	owned = slices.AppendSeq(owned, h.savedIntervals)
	unowned, buffer := statemachine.Without(intervals, owned), h.Store.NewBuffer()
	for _, in := range unowned {
		h.droppedKeys.Store(true)
		buffer.DeleteRange(in.Start, in.End)
	}
	buffer.Commit()
	return statemachine.Without(intervals, unowned)
}

// savedIntervals yields the parts of the store that the saved states own, whether or not their replicas run.
func (h *Host) savedIntervals(yield func(statemachine.Interval) bool) {
	for id, rec := range h.disk().Records(0, math.MaxUint64) {
		for _, in := range h.open(id, rec).machine.Intervals() {
			if !yield(in) {
				return
			}
		}
	}
}

package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Retire stops a replica whose range is being recovered, and keeps its data. It reports false if the host no longer has it.
func (h *Host) Retire(r *Replica) bool {
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if h.Replica(r.rangeID) != r {
		return false
	}
	if r.Observes() {
		r.Inspect(func(statemachine.Machine) { r.save(); r.stopped = true })
	}
	return r.halt() == nil
}

// Overlapping returns the replicas that hold some keys of a span.
func (h *Host) Overlapping(span base.Span) []*Replica {
	return slices.DeleteFunc(h.Replicas(), func(r *Replica) bool { return !r.Descriptor().Span.Overlaps(span) })
}

// HasHad reports whether this node has, or has had, its replica of a range.
func (h *Host) HasHad(d base.Descriptor) bool {
	member, _ := d.On(h.Node)
	removed, _ := h.disk().LastRemoved(d.ID) // if that is in a bad block, the range has still to be made, or its leader says so
	return h.Replica(d.ID) != nil || removed >= member.ID
}

// HasLaterCopy reports whether another member of a range holds its first key in a replica that is beyond some generation. That may be one which has yet to split.
func (h *Host) HasLaterCopy(d base.Descriptor, generation uint32) bool {
	question := wire.Append(h.sender.NewFrame(nil), d.ID, wire.Holder, &raftpb.Message{Context: []byte(d.Span.Start)})
	return slices.ContainsFunc(d.Replicas, func(member base.Replica) bool {
		node := member.ID.Node()
		if node == h.Node || !h.Network.Alive(node) {
			return false
		}
		answers, _ := h.ask(node, question, leaverAskTime)
		return len(answers) == 1 && answers[0].Index > uint64(generation)
	})
}

// generationAt returns that of the replica which holds a key, or zero.
func (h *Host) generationAt(key base.Key) uint32 {
	if r := h.Holding(key); r != nil {
		return r.Descriptor().Generation
	}
	return 0
}

// Found makes the only replica of a recovered range. fill gives it its records in key order, and returns its state.
// It takes the place of some retired replicas, which may be the only copies. So they go in the same atomic step in which it comes.
func (h *Host) Found(d base.Descriptor, retired []*Replica, fill func(set func(key string, value []byte) error) (state []byte, _ error)) error {
	var cleared []statemachine.Interval
	for _, r := range retired {
		for id, rec := range h.disk().Records(r.rangeID, r.rangeID+1) {
			cleared = append(cleared, h.open(id, rec).machine.Intervals()...)
		}
		founding := record.FoundingKey(r.rangeID)
		cleared = append(cleared, record.Interval(r.rangeID), statemachine.Interval{Start: founding, End: founding + "\x00"})
	}
	files := h.Store.NewReplacement(cleared)
	defer files.Discard()
	set := func(key string, value []byte) error { return files.Set([]byte(key), value) }
	state, err := fill(set)
	if err != nil {
		return err
	}
	rec := record.Record{ID: d.Replicas[0].ID, Applied: record.Origin, State: state}
	for key, value := range rec.Values(d.ID) {
		err = errors.Join(err, set(key, value))
	}
	if err := errors.Join(err, files.Finish()); err != nil {
		return err
	}

	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if !h.isInPlaceOf(d, retired) {
		return errChanged
	}
	for _, r := range retired {
		h.disk().WriteTombstone(r.rangeID, r.id)
		r.withdraw()
		r.buffer.Discard()
	}
	h.Store.Flush()
	files.Commit()
	for _, r := range retired {
		h.dropLog(r.rangeID, r.id)
	}
	h.add(d.ID, rec).start(h.Node)
	h.Logger.Info("founded a recovered range", "range", d.ID)
	return nil
}

// isInPlaceOf reports whether a recovered range has yet to be founded here, and just some replicas are in its way. The meta group keeps its id.
func (h *Host) isInPlaceOf(d base.Descriptor, retired []*Replica) bool {
	if d.ID == base.MetaRange {
		return slices.Equal(retired, []*Replica{h.Replica(d.ID)})
	}
	return slices.Equal(retired, h.Overlapping(d.Span)) && !h.HasHad(d)
}

// Abandon drops the log of a range that has been recovered, if its replica here is missing. Nothing would ever cut that log.
func (h *Host) Abandon(id base.RangeID) {
	h.lifecycle.Lock()
	defer h.lifecycle.Unlock()
	if h.Replica(id) == nil && slices.Contains(h.Log.Groups(), id) {
		h.dropLog(id, h.Log.Group(id).Replica())
	}
}

// Stalled reports whether a bad block keeps the replica from applying its next entry.
func (r *Replica) Stalled() bool { return r.stopAt != 0 && r.Progress()+1 >= r.stopAt }

package record

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

// Disk is a node's log and store. Between them they say which replicas it has, and has had.
type Disk struct {
	Log   *raftlog.Log
	Store *store.Store
}

// Records yields the stored replicas of some ranges one at a time. Each has its table's definition, so together they may not fit in memory.
func (d Disk) Records(from, before base.RangeID) iter.Seq2[base.RangeID, Record] {
	return func(yield func(base.RangeID, Record) bool) { d.scanRecords(from, before, yield) }
}

func (d Disk) scanRecords(from, before base.RangeID, yield func(base.RangeID, Record) bool) {
	view := d.Store.View()
	defer view.Close()
	var id base.RangeID
	var rec *Record
	view.Scan(rangeKey(statemachine.StateSpace, from), rangeKey(statemachine.StateSpace, before), func(key, value []byte) bool {
		next := base.RangeID(binary.BigEndian.Uint64(key[len(statemachine.StateSpace):]))
		switch string(key) {
		case ReleasedKey(next): // its replica reads it
		case PartKey(next, 0):
			if rec != nil && !yield(id, *rec) {
				rec = nil
				return false
			}
			id, rec = next, new(Decode(bytes.Clone(value)))
		default: // a later part, or the settled layer
			rec.State = append(rec.State, value...)
		}
		return true
	})
	if rec != nil {
		yield(id, *rec)
	}
}

// WasRemoved reports whether this node has removed a replica, or a later one of its range.
// If that is in a bad block, only a replica that still has its log, and so its vote, counts as not removed.
func (d Disk) WasRemoved(id base.RangeID, replica base.ReplicaID) bool {
	last, err := d.LastRemoved(id)
	return last >= replica || err != nil && d.Log.Group(id).Replica() != replica
}

// LastRemoved returns the last replica of a range that this node has removed, or zero.
func (d Disk) LastRemoved(id base.RangeID) (base.ReplicaID, error) {
	tombstone, err := d.Store.NewBuffer().TryGet(rangeKey(statemachine.TombstoneSpace, id))
	if tombstone == nil {
		return 0, err
	}
	return base.ReplicaID(binary.BigEndian.Uint64(tombstone)), nil
}

// WriteTombstone writes a replica's tombstone. It is durable after the next flush.
func (d Disk) WriteTombstone(id base.RangeID, replica base.ReplicaID) {
	buffer := d.Store.NewBuffer()
	SetTombstone(buffer, id, replica)
	buffer.Commit()
}

// LogReaches reports whether the log has not been cut beyond where a record would resume.
func (d Disk) LogReaches(id base.RangeID, rec Record) bool {
	log := d.Log.Group(id)
	first, _ := log.FirstIndex()
	return log.Replica() != rec.ID || first <= rec.Applied.Index+1
}

// LogsWithout returns the ranges that have a log here, and should have a replica, but for those that do.
func (d Disk) LogsWithout(hasReplica func(base.RangeID) bool) []base.RangeID {
	return slices.DeleteFunc(d.Log.Groups(), func(id base.RangeID) bool { return hasReplica(id) || d.WasRemoved(id, d.Log.Group(id).Replica()) })
}

// Indexes has a place in the log for each range.
type Indexes map[base.RangeID]uint64

// Of returns a range's index, or zero.
func (x Indexes) Of(id base.RangeID) uint64 { return x[id] }

// Durable returns the indexes from which the replicas would resume after a crash.
func (d Disk) Durable() Indexes {
	durable := Indexes{}
	view := d.Store.DurableView()
	defer view.Close()
	view.Scan(rangeKey(statemachine.StateSpace, 0), rangeKey(statemachine.StateSpace, math.MaxUint64), func(key, value []byte) bool {
		id := base.RangeID(binary.BigEndian.Uint64(key[len(statemachine.StateSpace):]))
		if string(key) == PartKey(id, 0) {
			if rec := Decode(value); rec.ID == d.Log.Group(id).Replica() {
				durable[id] = rec.Applied.Index
			}
		}
		return true
	})
	return durable
}

package replica

import (
	"encoding/binary"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/replica/record"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// A replica's writes wait in its buffer until there are saveBytes of them, or for saveEvery.
// Nothing is at risk meanwhile, since the log has them.
const (
	saveBytes = 512 << 10
	saveEvery = 5 * time.Second
)

// save writes the buffer, the state and the applied index in one batch. The caller holds r.mu.
func (r *Replica) save() {
	if r.Observes() {
		r.host.SaveMarks()
	}
	state, settled := statemachine.Layers(r.machine)
	r.deleteParts(r.buffer, record.PartsOf(len(state)))
	record.Set(r.buffer, r.rangeID, record.Record{ID: r.id, Applied: r.applied, State: state})
	r.stateBytes = len(state)
	if settled != nil {
		r.buffer.Set(record.SettledKey(r.rangeID), settled)
	}
	if r.releasedAt != 0 && r.whole() {
		r.buffer.Delete(record.ReleasedKey(r.rangeID))
		r.releasedAt = 0
	}
	r.buffer.Commit()
	r.saved, r.savedAt, r.saveBeforeScan = r.applied.Index, r.host.now(), false
	r.host.stateBytes.Add(uint64(len(state) + len(settled)))
}

// saveIfRoom saves, unless the store has no room for the buffer's history. The history then waits in memory for an instant
// to end, and writes go on. The deletions of an instant that has ended do not wait. The caller holds r.mu.
func (r *Replica) saveIfRoom() {
	at := max(r.releasedAt, r.applied.Index)
	if r.buffer.Admit() {
		r.save()
	} else if r.buffer.CommitReleases(record.ReleasedKey(r.rangeID), binary.BigEndian.AppendUint64(nil, at)) {
		r.releasedAt = at
		r.saveIfRoom() // for what is left
	}
}

// whole reports whether the store has all the records that the machine counts on. After a crash it may lack
// the history of an instant that had ended, until the replica has applied that end again. The caller holds r.mu.
func (r *Replica) whole() bool { return r.applied.Index >= r.releasedAt }

// deleteParts deletes the parts of the saved record, from one on.
func (r *Replica) deleteParts(buffer *store.Buffer, from int) {
	for part := from; part < record.PartsOf(r.stateBytes); part++ {
		buffer.Delete(record.PartKey(r.rangeID, part))
	}
}

// InspectForScan is [Replica.Inspect] for a caller that will read the machine's records from a view of the store.
// It does not call f while some of them are missing.
func (r *Replica) InspectForScan(f func(statemachine.Machine)) {
	r.Inspect(func(m statemachine.Machine) {
		if r.saveBeforeScan {
			r.saveForReader((*Replica).save)
		}
		if r.whole() {
			f(m)
		}
	})
}

// InspectSaved is [Replica.InspectForScan] for a caller whose view must have every write so far. It does not call f while the store has no room for those.
func (r *Replica) InspectSaved(f func(statemachine.Machine)) {
	r.InspectForScan(func(m statemachine.Machine) {
		if r.saved != r.applied.Index {
			r.saveForReader((*Replica).saveIfRoom)
		}
		if r.saved == r.applied.Index {
			f(m)
		}
	})
}

// saveForReader is for a caller that may survive a panic. The replica must not go on from half of a save.
func (r *Replica) saveForReader(save func(*Replica)) {
	if err := contain.Call(func() error { save(r); return nil }); err != nil {
		r.host.Fail(err)
	}
}

// SavedStateBytes returns how much of their state the replicas have written to the store since the host started.
func (h *Host) SavedStateBytes() uint64 { return h.stateBytes.Load() }

// saveIfLarge saves a buffer that has reached saveBytes. The caller holds r.mu.
func (r *Replica) saveIfLarge() {
	if r.bufferIsLarge() {
		r.saveIfRoom()
	}
}

// bufferIsLarge waits for more while the state is large, or each wide row would cost a copy of all the rows that are prepared.
func (r *Replica) bufferIsLarge() bool {
	return r.buffer.Bytes() >= max(r.host.Memory.Count(saveBytes), r.stateBytes/2)
}

// saveIfOlder calls save if something has waited for longer than age, and returns the index that is saved.
func (r *Replica) saveIfOlder(age time.Duration, save func(*Replica)) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stopped && r.saved != r.applied.Index && r.host.now()-r.savedAt >= age {
		save(r)
	}
	return r.saved
}

// saveAll calls save for the replicas that have waited for longer than age, and returns how far each is saved.
func (h *Host) saveAll(age time.Duration, save func(*Replica)) record.Indexes {
	saved := record.Indexes{}
	for _, r := range h.Replicas() {
		saved[r.rangeID] = r.saveIfOlder(age, save)
	}
	return saved
}

// Checkpoint makes all that is applied durable in the store, but for replicas whose history has no room there.
// Observers have no log, so they first apply what they have fetched.
func (h *Host) Checkpoint() {
	if feed := h.feed.Load(); feed != nil {
		feed.ApplyAll()
	}
	h.checkpoint((*Replica).saveIfRoom)
}

func (h *Host) checkpoint(save func(*Replica)) (durable record.Indexes) {
	durable = h.saveAll(0, save)
	h.Store.Flush()
	return durable
}

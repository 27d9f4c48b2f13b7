package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/machine"
	"github.com/quarrytide/tidemark/internal/raftlog"
)

// A replica's writes wait in its buffer until there are saveBytes of them, or for saveEvery.
// Nothing is at risk meanwhile, since the log has them.
const (
	saveBytes = 512 << 10
	saveEvery = 5 * time.Second
)

// record is what the store holds for each replica:
//
//	replica id (8 bytes), applied index (8), its term (8), the machine's state
type record struct {
	id      base.ReplicaID
	applied raftlog.Position
	state   []byte
}

const recordHeaderLen = 24

func (r record) encode() []byte {
	b := make([]byte, 0, recordHeaderLen+len(r.state))
	for _, n := range []uint64{uint64(r.id), r.applied.Index, r.applied.Term} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return append(b, r.state...)
}

func decodeRecord(b []byte) record {
	at := func(i int) uint64 { return binary.BigEndian.Uint64(b[8*i:]) }
	return record{base.ReplicaID(at(0)), raftlog.Position{Index: at(1), Term: at(2)}, b[recordHeaderLen:]}
}

func rangeKey(space string, id base.RangeID) string {
	return string(binary.BigEndian.AppendUint64([]byte(space), uint64(id)))
}

// save writes the buffer, the state and the applied index in one batch. The caller holds r.mu.
func (r *Replica) save() {
	r.buffer.Set(rangeKey(machine.StateSpace, r.rangeID), record{r.id, r.applied, r.machine.AppendState(nil)}.encode())
	r.buffer.Commit()
	r.saved, r.savedAt = r.applied.Index, r.host.now()
}

// saveIfOlder saves what has waited for longer than age, and returns the index that is saved.
func (r *Replica) saveIfOlder(age time.Duration) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stopped && r.saved != r.applied.Index && r.host.now()-r.savedAt >= age {
		r.save()
	}
	return r.saved
}

func (h *Host) checkpointLoop() {
	ticker := time.NewTicker(saveEvery / 10)
	defer ticker.Stop()
	for grown := h.writer.grown; ; {
		select {
		case <-h.ctx.Done():
			return
		case <-grown:
		case <-ticker.C:
			for _, r := range h.Replicas() {
				r.saveIfOlder(saveEvery)
			}
		}
		if grown = h.writer.grown; h.logIsLong() && !h.trimLog() {
			grown = nil // it cannot be cut yet, so do not flush again for every append
		}
	}
}

func (h *Host) logIsLong() bool { return h.Log.Size() > 2*h.LogBytes }

// Checkpoint makes all that is applied durable, and returns how far that is for each replica.
func (h *Host) Checkpoint() map[base.RangeID]uint64 {
	durable := map[base.RangeID]uint64{}
	for _, r := range h.Replicas() {
		durable[r.rangeID] = r.saveIfOlder(0)
	}
	h.Store.Flush()
	return durable
}

// trimLog reports whether it made the log shorter.
func (h *Host) trimLog() bool {
	durable := h.Checkpoint()
	var shorter atomic.Bool
	_ = h.writer.exclusively(func() { // fails only when the host stops
		before := h.Log.Size()
		err := h.Log.Trim(h.LogBytes, func(id base.RangeID) uint64 { return durable[id] })
		if err != nil && !errors.Is(err, syscall.ENOSPC) {
			h.Fail(fmt.Errorf("trim the log: %w", err))
		}
		shorter.Store(h.Log.Size() < before)
	})
	return shorter.Load()
}

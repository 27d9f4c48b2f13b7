package replica

import (
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrytide/tidemark/internal/base"
)

// indexes has a place in the log for each range.
type indexes map[base.RangeID]uint64

func (x indexes) of(id base.RangeID) uint64 { return x[id] }

// upkeep saves replicas, and keeps the log short. It sheds one segment at a time, behind the flushes that the
// store makes anyway. Only if the log outgrows that does it force a flush and cut much, which live traffic notices.
func (h *Host) upkeep() {
	ticker := time.NewTicker(saveEvery / 10)
	defer ticker.Stop()
	var flushing, durable indexes // the latter is nil while it is of no use
	flushed := func() bool { return true }
	for grown := h.writer.grown; ; {
		select {
		case <-h.ctx.Done():
			return
		case <-grown:
		case <-ticker.C:
			if saved := h.saveAll(saveEvery); flushed() {
				durable, flushing, flushed = flushing, saved, h.Store.Mark()
			}
			if durable != nil && h.Log.Size() > h.LogBytes+h.LogBytes/8 && !h.shedLog(durable) {
				durable = nil
			}
		}
		if grown = h.writer.grown; h.logIsLong() && !h.trimLog() {
			grown = nil // it cannot be cut yet, so do not flush again for every append
		}
	}
}

func (h *Host) logIsLong() bool { return h.Log.Size() > 2*h.LogBytes }

func (h *Host) shedLog(durable indexes) bool {
	spent := h.spent(durable)
	return h.cutLog(func() error { return h.Log.Shed(spent.of) })
}

// trimLog keeps what followers still need, unless the log would then stay too long.
func (h *Host) trimLog() bool {
	trim := func(upTo indexes) bool { return h.cutLog(func() error { return h.Log.Trim(h.LogBytes, upTo.of) }) }
	durable := h.checkpoint()
	shorter := trim(h.spent(durable))
	return h.logIsLong() && trim(durable) || shorter
}

// spent returns how far each range's log is of no more use: neither to this node's store, nor to a live member
// that is catching up. Under a heavy load, the log would otherwise move on while each snapshot is on its way.
func (h *Host) spent(durable indexes) indexes {
	spent := maps.Clone(durable)
	err := h.inRaft(func() {
		for id, g := range h.raft.groups {
			if g.leading {
				spent[id] = min(spent[id], g.neededAfter())
			}
		}
	})
	if err != nil {
		return nil
	}
	return spent
}

// neededAfter returns the index after which the leader's log serves the live member that is furthest behind.
func (g *group) neededAfter() uint64 {
	index := g.appliedIndex
	first, _ := g.log.FirstIndex()
	g.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, p tracker.Progress) {
		id, has := base.ReplicaID(raftID), p.Next-1
		if s := g.snapshots[id]; s != nil && s.from != 0 {
			has = s.from
		} else if p.State == tracker.StateReplicate {
			has = p.Match
		} else if p.State == tracker.StateSnapshot {
			return // its snapshot has yet to be taken
		}
		if has+1 >= first && g.host.Network.Alive(id.Node()) {
			index = min(index, has)
		}
	})
	return index
}

// cutLog gives cut the log to itself, and reports whether that made it shorter.
func (h *Host) cutLog(cut func() error) bool {
	var shorter atomic.Bool
	_ = h.writer.exclusively(func() { // fails only when the host stops
		before := h.Log.Size()
		if err := cut(); err != nil && !errors.Is(err, syscall.ENOSPC) {
			h.Fail(fmt.Errorf("trim the log: %w", err))
		}
		shorter.Store(h.Log.Size() < before)
	})
	return shorter.Load()
}

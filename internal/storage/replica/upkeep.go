package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/replica/record"
)

// upkeep saves replicas, and keeps the log short. It sheds one segment at a time, behind the flushes that the
// store makes anyway. Only if the log outgrows that does it force a flush and cut much, which live traffic notices.
func (h *Host) upkeep() {
	ticker := time.NewTicker(saveEvery / 10)
	defer ticker.Stop()
	var flushing, durable record.Indexes // the latter is nil while it is of no use
	flushed := func() bool { return true }
	for grown := h.writer.grown; ; {
		select {
		case <-h.ctx.Done():
			return
		case <-grown:
		case <-ticker.C:
			h.reviewSpill()
			if saved := h.saveAll(saveEvery, (*Replica).saveIfRoom); flushed() {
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

func (h *Host) shedLog(durable record.Indexes) bool {
	h.spillBefore(1, durable)
	spent := shortOf(durable, h.holds(durable))
	return h.cutLog(func() error { return h.Log.Shed(spent.Of) })
}

// trimLog keeps what members still need. If that is so much that the log cannot be cut, it gives up those furthest behind.
func (h *Host) trimLog() bool {
	durable := h.checkpoint((*Replica).save)
	excess := h.Log.Size() - h.LogBytes
	h.spillBefore(excess, durable)
	for holds := h.holds(durable); ; holds = holds[:len(holds)/2] {
		spent := shortOf(durable, holds)
		if shorter := h.cutLog(func() error { return h.Log.Trim(h.Log.Size()-excess, spent.Of) }); shorter || len(holds) == 0 {
			return shorter
		}
	}
}

// logHold is the part of a range's log that a live member has yet to get. Without it, a heavy load would
// move the log on while each snapshot is on its way, and the member would need another.
type logHold struct {
	rangeID base.RangeID
	after   uint64
	bytes   int64
}

// holds returns those that begin before what is durable, the smallest first.
func (h *Host) holds(durable record.Indexes) []logHold {
	var holds []logHold
	err := h.inRaft(func() {
		for id, g := range h.raft.groups {
			if g.leading && g.neededAfter() < durable[id] {
				holds = append(holds, logHold{rangeID: id, after: g.neededAfter()})
			}
		}
	})
	if err != nil {
		return nil
	}
	for i, hold := range holds {
		holds[i].bytes = h.Log.Group(hold.rangeID).BytesAfter(hold.after)
	}
	slices.SortFunc(holds, func(a, b logHold) int { return cmp.Compare(a.bytes, b.bytes) })
	return holds
}

// shortOf returns indexes that stop short of some holds.
func shortOf(x record.Indexes, holds []logHold) record.Indexes {
	short := maps.Clone(x)
	for _, hold := range holds {
		short[hold.rangeID] = hold.after
	}
	return short
}

// neededAfter returns the index after which the leader's log serves the live member that is furthest behind.
func (g *group) neededAfter() uint64 {
	index := uint64(math.MaxUint64)
	first, _ := g.log.FirstIndex()
	g.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, p tracker.Progress) {
		id, has := base.ReplicaID(raftID), p.Next-1
		if s := g.snapshots[id]; s != nil && s.from != 0 {
			has = s.from
		} else if p.State == tracker.StateSnapshot {
			return // its snapshot has yet to be taken
		}
		if has+1 >= first && g.host.Network.Alive(id.Node()) {
			index = min(index, has)
		}
	})
	return index
}

// cutLog runs cut while no append can, and reports whether that made the log shorter.
func (h *Host) cutLog(cut func() error) bool {
	var shorter atomic.Bool
	_ = h.writer.exclusively(func() { shorter.Store(h.writer.cut(cut)) }) // fails only when the host stops
	return shorter.Load()
}

package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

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
			if durable != nil && h.Log.Size() > h.LogBytes+h.LogBytes/8 && !h.cutLog(func() error { return h.Log.Shed(durable.of) }) {
				durable = nil
			}
		}
		if grown = h.writer.grown; h.logIsLong() && !h.trimLog() {
			grown = nil // it cannot be cut yet, so do not flush again for every append
		}
	}
}

func (h *Host) logIsLong() bool { return h.Log.Size() > 2*h.LogBytes }

func (h *Host) trimLog() bool {
	durable := h.checkpoint()
	return h.cutLog(func() error { return h.Log.Trim(h.LogBytes, durable.of) })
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

package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Reads of a table larger than memory share the cores and the disk with this work, which no pace of exports lessens.
func TestAPinAddsAtMostAHalfToWhatTheStoreWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyTable(t)
		written := func(spaces ...string) float64 {
			flushed := b.Metrics().Levels[0].TableBytesFlushed
			compacted := b.serve(time.Minute, spaces...)
			compacted += b.serve(time.Minute) // what was put off
			return float64(compacted + b.Metrics().Levels[0].TableBytesFlushed - flushed)
		}
		usual := written(statemachine.RowSpace)
		known.Bug(t, "read-latency", func() error {
			if times := written(statemachine.RowSpace, statemachine.HistorySpace) / usual; times > 1.5 {
				return known.Broken("under a pin, the store writes %.2f times as much", times)
			}
			return nil
		})
	})
}

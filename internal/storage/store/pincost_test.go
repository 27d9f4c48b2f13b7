package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Reads of a table larger than memory share the cores and the disk with this work, which no pace of exports lessens.
func TestAPinAddsAtMostAHalfToWhatTheStoreWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyTable(t)
		written := func(spaces ...string) (all, compacted uint64) {
			before := b.Metrics()
			b.serve(time.Minute, spaces...)
			b.serve(time.Minute)
			b.compactRows(t) // or a compaction of the whole table would count for one minute or the next, by chance
			after := b.Metrics()
			compacted = after.Total().TableBytesCompacted - before.Total().TableBytesCompacted
			return compacted + after.Levels[0].TableBytesFlushed - before.Levels[0].TableBytesFlushed + uint64(b.runs.Bytes()), compacted
		}
		usual, usuallyCompacted := written(statemachine.RowSpace)
		pinned, compacted := written(statemachine.RowSpace, modelBucket(0))
		t.Logf("the store wrote %d MiB without history, and %d MiB with it, of which compactions wrote %d and %d", usual>>20, pinned>>20, usuallyCompacted>>20, compacted>>20)
		must.Equal(t, "it wrote at most half as much again", 2*pinned <= 3*usual, true)
		must.Equal(t, "compactions wrote at most a tenth more", 10*compacted <= 11*usuallyCompacted, true)
	})
}

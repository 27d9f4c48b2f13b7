package export_test

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
)

// The time here is virtual, so only waits count.
func TestASmallSliceDoesNotWaitForEachBatchBehindStalledScans(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 2000, RowsPerPiece: 20, CacheBytes: 1 << 30})
		prepare(t, c, share(0, 20))
		defer c.Nodes[0].HoldCores(t.Context())()
		id := c.Slice(base.NDJSON, share(1, 20))
		known.Bug(t, "small-slice-stalls", func() error {
			if time.Sleep(20 * time.Second); !c.Prepared(id) {
				return known.Broken("a slice of %d cached batches is not measured after 20 s", len(c.Sections))
			}
			return nil
		})
	})
}

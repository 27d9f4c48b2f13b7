package export_test

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// slowToScan is a table of a hundred pieces. In these tests, each takes a second of virtual time to scan.
var slowToScan = exporttest.Options{Nodes: 1, Replicas: 1, Rows: 2000, RowsPerPiece: 20, CacheBytes: 1 << 30}

func TestASliceBeginsBeforeItsWholeTableHasBeenScanned(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, slowToScan)
		c.Nodes[0].ScanDelay.Store(int64(time.Second))
		id := c.Slice(base.NDJSON, share(0, 20))
		known.Bug(t, "late-slices", func() error {
			time.Sleep(time.Minute)
			if !c.Prepared(id) {
				return known.Broken("the slice has no first byte, though %d of %d rows have been scanned", scanned(c), len(c.Rows))
			}
			return nil
		})
		time.Sleep(2 * time.Minute)
		must.Equal(t, "it is prepared in the end", c.Prepared(id), true)
	})
}

func TestASmallSliceIsServedAtOnceThoughItsBatchesWereLost(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, slowToScan)
		f := open(t, c.Nodes[0], prepare(t, c, share(0, 20)))
		c.Nodes[0].ScanDelay.Store(int64(time.Second))
		c.Nodes[0].DropCache()
		known.Bug(t, "small-slice-stalls", func() error {
			_, err := read(t, f, 0, f.Size(), false)
			if base.CodeOf(err) == base.Unavailable {
				return known.Broken("its partner is told to come back: %v", err)
			}
			return err
		})
		time.Sleep(3 * time.Minute)
		wantSlice(t, c, f, share(0, 20))
	})
}

func TestADownloadGoesOnThoughOneExportNodeIsFullAndTheOtherHasNoPaceLeft(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, ExportNodes: 2, Rows: 2000, RowsPerPiece: 200, CacheBytes: 1 << 30})
		f, full, paced := open(t, c.Nodes[0], c.Export(base.NDJSON, 1)), c.Nodes[1], c.Nodes[2]
		full.SetCacheLimit(0)
		paced.Governor.Shut.Store(true)
		known.Bug(t, "starved-suite", func() error {
			_, err := read(t, f, 0, f.Size(), false)
			if base.CodeOf(err) == base.Unavailable {
				return known.Broken("the download stopped, though the storage node is idle: %v", err)
			}
			return err
		})
		paced.Governor.Shut.Store(false)
		must.Get(read(t, f, 0, f.Size(), false))
	})
}

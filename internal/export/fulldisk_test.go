package export_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAClientThatComesBackFindsItsPieceThoughTheDiskIsFull(t *testing.T) {
	testAClientThatComesBack(t, true, 2)
	testAClientThatComesBack(t, false, 1) // a storage node has taken the piece over
}

func testAClientThatComesBack(t *testing.T, ownCores bool, scans int) {
	memnet.Simulate(t, func(t *testing.T) {
		o := exporttest.Options{Nodes: 1, Replicas: 1, ExportNodes: 1, Rows: 2000, RowsPerPiece: 200}
		c := exporttest.Start(t, o)
		e, want, home := c.Export(base.NDJSON, 1), c.File(base.NDJSON), c.Nodes[1]
		home.Governor.OwnCores.Store(ownCores)
		take := func(from int64) {
			t.Helper()
			got := must.Get(read(t, open(t, home, e), from, from+100, false))
			must.Equal(t, "the bytes are right", bytes.Equal(got, want[from:from+100]), true)
		}
		for i := range int64(5) {
			take(100 * i)
		}
		must.Equal(t, "the rows scanned for five requests within one piece", scanned(c), o.RowsPerPiece)
		home.DropCache()
		take(0)
		must.Equal(t, "and for one more, after the cache was dropped", scanned(c), scans*o.RowsPerPiece)
	})
}

func TestStorageNodesTakeOverFromAPacedExportNodeWhoseDiskIsFull(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, ExportNodes: 1, Rows: 2000, RowsPerPiece: 200, CacheBytes: 1 << 30})
		e, want, storage, exporter := c.Export(base.NDJSON, 1), c.File(base.NDJSON), c.Nodes[0], c.Nodes[1]
		homeAfterReading := func(through *exporttest.Node, from int64) base.NodeID {
			t.Helper()
			file := open(t, through, e)
			must.Equal(t, "the bytes are right", bytes.Equal(must.Get(read(t, file, from, from+100, false)), want[from:from+100]), true)
			return must.Get(file.Pieces(t.Context(), from))[0].Sender.ID
		}
		exporter.SetCacheLimit(0)
		must.Equal(t, "the home while the disk is full", homeAfterReading(storage, 0), storage.Self())
		must.Equal(t, "and by its own account", homeAfterReading(exporter, 0), storage.Self())
		exporter.SetCacheLimit(1 << 30)
		time.Sleep(5 * time.Second)
		must.Equal(t, "the home once there is room", homeAfterReading(storage, int64(len(want)/2)), exporter.Self())
	})
}

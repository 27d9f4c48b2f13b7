package export_test

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The time in these tests is virtual, so only waits count.

func TestASmallSliceDoesNotWaitBehindStalledScans(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 2000, RowsPerPiece: 20, CacheBytes: 1 << 30})
		prepare(t, c, share(0, 20))
		defer c.Nodes[0].HoldCores(t.Context())()
		id := c.Slice(base.NDJSON, share(1, 20))
		time.Sleep(time.Second / 2)
		if !c.Prepared(id) {
			t.Fatalf("a slice of %d cached batches is not measured", len(c.Sections))
		}
		wantSlice(t, c, open(t, c.Nodes[0], meta.Export{ID: id}), share(1, 20))
	})
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestSlicesThatWaitForALostBatchHoldNoMemoryForIt(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		const waiting = 16
		c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, Rows: 60_000, RowsPerPiece: 25_000, CacheBytes: 1 << 30})
		n := c.Nodes[0]
		prepare(t, c, share(0, 1))
		batchBytes, release := n.CacheBytes(), n.HoldCores(t.Context())
		for i := range int64(waiting) {
			c.Slice(base.NDJSON, between("balance", 1+i, 1<<63-1))
		}
		time.Sleep(time.Second) // each has found the batch in the cache, and waits for a core
		before := liveHeap()
		n.DropCache()
		n.ScanDelay.Store(int64(time.Minute))
		release()
		time.Sleep(time.Second)
		must.Equal(t, "the slices that wait for the batch", n.Fillers(), waiting)
		if grown := liveHeap() - before; grown > waiting/2*batchBytes {
			t.Errorf("they hold %d bytes for a batch of %d", grown, batchBytes)
		}
		n.ScanDelay.Store(0)
		time.Sleep(time.Minute)
	})
}

func TestAWholeCopyGoesOnWhileSlicesWaitForLostBatches(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, exporttest.Options{Nodes: 2, Replicas: 1, Rows: 100_000, RowsPerPiece: 1000, CacheBytes: 1 << 30})
		slice, whole := prepare(t, c, share(0, 1)), c.Export(base.NDJSON, 1)
		ctx, cancel := context.WithCancel(t.Context())
		var partners sync.WaitGroup
		for _, n := range c.Nodes {
			n.DropCache()
			n.ScanDelay.Store(int64(time.Second))
		}
		for i := range 400 {
			f := open(t, c.Nodes[i%2], slice)
			partners.Go(func() {
				for ctx.Err() == nil && f.Send(ctx, new(eagerClient), 0, 1, false) != nil {
					time.Sleep(time.Second)
				}
			})
		}
		time.Sleep(time.Second)
		want := c.File(base.NDJSON)[:500_000]
		for _, n := range c.Nodes {
			if got, err := read(t, open(t, n, whole), 0, int64(len(want)), false); err != nil || !bytes.Equal(got, want) {
				t.Errorf("the whole copy got %d bytes and the error %v", len(got), err)
			}
		}
		cancel()
		partners.Wait()
		for _, n := range c.Nodes {
			n.ScanDelay.Store(0)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestADownloadThatIsUnderWayBeginsAndCeasesToYield(t *testing.T) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, standard)
		e, n := c.Export(base.NDJSON, 1), c.Nodes[0]
		consumerAfter := func(yielding ...meta.ExportID) governor.Consumer {
			stalled, result := stall(t, open(t, n, e))
			n.SetYielding(yielding)
			close(stalled.resume)
			must.Do(<-result)
			return *n.Governor.Consumer.Load()
		}
		must.Equal(t, "its consumer", consumerAfter("z", e.ID), governor.Consumer(e.ID).Yielding())
		must.Equal(t, "its consumer afterwards", consumerAfter("z"), governor.Consumer(e.ID))
	})
}

package export_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// The time in these tests is virtual, so only waits count.

func TestAnObserverThatHasRestartedLeavesAnEarlierInstantsSlicesToTheOther(t *testing.T) {
	withTwoObservers(t, func(c observedTwice) {
		c.first.Restart()
		prepare(c.t, c.Cluster, share(0, 20)) // by the end of which every node has heard of the restart
		for i := range int64(3) {
			wantSlice(c.t, c.Cluster, open(c.t, c.Nodes[3+i], prepare(c.t, c.Cluster, share(1+i, 20))), share(1+i, 20))
		}
		time.Sleep(time.Second)
		c.first.DropCache()
		c.first.Scanned.Store(0)
		for i := range int64(6) {
			wantSlice(c.t, c.Cluster, open(c.t, c.Nodes[3+i%3], prepare(c.t, c.Cluster, share(4+i, 20))), share(4+i, 20))
		}
		release := c.second.HoldCores(c.t.Context())
		c.second.DropCache()
		id := c.Slice(base.NDJSON, share(0, 1))
		time.Sleep(time.Minute) // in which it is idle, and the other is busy
		release()
		eventually(c.t, "the slice has been measured", func() bool { return c.Prepared(id) })
		must.Equal(c.t, "rows that it scanned", c.first.Scanned.Load(), 0)
		must.Equal(c.t, "rows that the other scanned", c.second.Scanned.Load(), int64(2*len(c.Rows)))
	})
}

func TestAnObserverWithAQueueOfItsOwnIsNotAskedToHelp(t *testing.T) {
	withTwoObservers(t, func(c observedTwice) {
		releaseFirst, releaseSecond := c.first.HoldCores(c.t.Context()), c.second.HoldCores(c.t.Context())
		var queue sync.WaitGroup
		queue.Go(func() { c.second.HoldCores(wait.WithRank(c.t.Context(), 0))() })
		var ids []meta.ExportID
		for i := range int64(20) {
			ids = append(ids, c.Slice(base.NDJSON, share(i, 20)))
		}
		time.Sleep(time.Minute)
		must.Equal(c.t, "batches that it has begun", c.second.Fillers(), 0)
		releaseSecond()
		queue.Wait()
		time.Sleep(time.Minute)
		for _, id := range ids {
			must.Equal(c.t, "a slice is prepared once it has time", c.Prepared(id), true)
		}
		releaseFirst()
		time.Sleep(time.Minute)
	})
}

// awayFromHome has the first node ask for a table's only piece, which the second, an export node, is slow to make.
func awayFromHome(t *testing.T, test func(t *testing.T, asker, home *exporttest.Node, send func(context.Context) error)) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, exporttest.Options{Nodes: 1, Replicas: 1, ExportNodes: 1, Rows: 10, RowsPerPiece: 20, CacheBytes: 1 << 30})
		d := &c.Ranges()[0].Descriptor
		d.SetMembers(d.Replicas, base.Observers{First: 2})
		c.Nodes[1].ScanDelay.Store(int64(10 * time.Second))
		f := open(t, c.Nodes[0], c.Export(base.NDJSON, 1))
		test(t, c.Nodes[0], c.Nodes[1], func(ctx context.Context) error { return f.Send(ctx, new(eagerClient), 0, f.Size(), false) })
		must.Equal(t, "rows that were scanned in its home", c.Nodes[1].Scanned.Load(), 10)
		must.Equal(t, "and elsewhere", c.Nodes[0].Scanned.Load(), 0)
	})
}

func TestARequestThatWaitsLongIsSeldomToldSo(t *testing.T) {
	awayFromHome(t, func(t *testing.T, _, home *exporttest.Node, send func(context.Context) error) {
		must.Do(send(t.Context()))
		must.Equal(t, "requests", home.Asked.Load(), 1)
		if parts := home.Written.Load(); parts > 20 {
			t.Errorf("an answer that took 10 s had %d parts", parts)
		}
	})
}

func TestANodeStopsWaitingForAHomeWhenItsClientHasLeft(t *testing.T) {
	awayFromHome(t, func(t *testing.T, asker, home *exporttest.Node, send func(context.Context) error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		must.Equal(t, "the client has left", send(ctx) != nil, true)
		time.Sleep(time.Second)
		must.Equal(t, "pieces that the node waits for", asker.Fillers(), 0)
		must.Equal(t, "pieces that their home is making", home.Fillers(), 1)
		must.Do(send(t.Context()))
	})
}

func TestASectionStaysWithAHomeThatWasSilentForAMoment(t *testing.T) {
	withTwoObservers(t, func(c observedTwice) {
		var slices []meta.Export
		for i := range int64(10) {
			slices = append(slices, prepare(c.t, c.Cluster, share(i, 20)))
		}
		whole := open(c.t, c.third, c.Export(base.NDJSON, 1))
		c.first.Paused.Store(true)
		must.Get(read(c.t, whole, 0, whole.Size(), false))
		c.first.Paused.Store(false)
		c.second.Scanned.Store(0)
		for i, slice := range slices {
			wantSlice(c.t, c.Cluster, open(c.t, c.third, slice), share(int64(i), 20))
		}
		must.Equal(c.t, "rows that the other observer scanned for the slices", c.second.Scanned.Load(), 0)
	})
}

func TestEachSurvivorSortsOnlyTheSectionsThatItObserves(t *testing.T) {
	withTwoObservers(t, func(c observedTwice) {
		const inStep = 6 // so many ranges end where a section does
		for i := range c.Ranges() {
			if d := &c.Ranges()[i].Descriptor; i/inStep%2 == 1 {
				d.SetMembers(d.Replicas, base.Observers{First: 4, Second: 6})
			}
		}
		slices := []meta.Export{prepare(c.t, c.Cluster, share(0, 20)), prepare(c.t, c.Cluster, share(1, 20))}
		c.first.Kill() // so the first request lists the sections of both survivors
		for i, slice := range slices {
			wantSlice(c.t, c.Cluster, open(c.t, c.third, slice), share(int64(i), 20))
		}
		must.Equal(c.t, "rows that the survivors scanned", c.second.Scanned.Load()+c.third.Scanned.Load(), int64(len(c.Rows)))
	})
}

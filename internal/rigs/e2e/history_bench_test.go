package e2e

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// BenchmarkHistory takes one node through a night's churn, and reports what its history costs.
// The instants are spread over the first 0.2 writes for each row, of 1.08 in all.
// Then all but the oldest end at once, and then that one. Run it with -benchtime 1x.
func BenchmarkHistory(b *testing.B) {
	for _, width := range []int{256, 1667} {
		for _, skew := range []float64{0, 0.99} {
			for _, instants := range []int{0, 1, 40, 160} {
				b.Run(fmt.Sprintf("width=%d/skew=%v/instants=%d", width, skew, instants), func(b *testing.B) {
					const tableBytes, ranges = 256_000_000, 24 // a node of the reference cluster has about that many
					measureHistory(b, newChurn(b, startCluster(b, 1), tableBytes/width, width, ranges, skew), instants)
				})
			}
		}
	}
}

func measureHistory(b *testing.B, c *churn, count int) {
	const mb = 1e6
	b.ReportMetric(0, "ns/op")
	began, writes := c.settledCPU(), 0
	var instants []instant
	for i := range max(count, 1) {
		if i < count {
			instants = append(instants, c.export(client.ExportRequest{}))
		}
		writes += c.write(0.2 / float64(max(count, 1)))
	}
	pinned, later := c.settledCPU(), c.write(0.88)
	written := c.settledCPU()
	b.ReportMetric(1e6*(written-began)/float64(writes+later), "cpu-µs/write")
	b.ReportMetric(1e6*(written-pinned)/float64(later), "cpu-µs/later-write")
	b.ReportMetric(float64(c.storeBytes())/mb, "store-MB")
	if count == 0 {
		return
	}
	c.untilKept(instants...)
	b.ReportMetric(float64(c.status().HistoryBytes)/mb, "held-MB")
	b.ReportMetric(c.historyFileBytes()/mb, "files-MB")

	for name, in := range map[string]instant{"oldest": instants[0], "middle": instants[count/2]} {
		if name == "oldest" || count > 1 { // a second download would come from the cache
			before := c.settledCPU()
			noError(c, c.client.Download(c.Context(), in.Export, io.Discard, client.DownloadOptions{}))
			b.ReportMetric(float64(in.Bytes)/mb/(c.settledCPU()-before), name+"-MB/cpu-s")
		}
	}

	release := func(name string, ending, staying []instant) {
		want, before, slowest := c.need(staying...), c.settledCPU(), c.probe()
		began := time.Now()
		c.end(ending...)
		c.until("the release", func() bool { return c.status().HistoryBytes <= want+want/100 })
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
		time.Sleep(time.Until(began.Add(10 * time.Second)))
		b.ReportMetric(float64(c.storeBytes())/mb, name+"-store-MB")
		b.ReportMetric(c.historyFileBytes()/mb, name+"-files-MB")
		b.ReportMetric(slowest().Seconds()*1000, name+"-worst-write-ms")
		b.ReportMetric(c.settledCPU()-before, name+"-cpu-s")
	}
	if count > 1 {
		release("others", instants[1:], instants[:1])
	}
	release("last", instants[:1], nil)
}

// settledCPU returns the nodes' CPU seconds, once they have written out their buffers and gone quiet.
func (c *churn) settledCPU() float64 {
	var recent []float64
	c.until("the nodes to go quiet", func() bool {
		time.Sleep(500 * time.Millisecond)
		var total float64
		for _, n := range c.status().Nodes {
			total += n.CPUSeconds
		}
		recent = slices.Insert(recent, 0, total)
		return len(recent) > 3 && total-recent[3] < 0.15
	})
	return recent[0]
}

// probe writes to one row again and again. stop returns the longest that a write took.
func (c *churn) probe() (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(c.Context())
	slowest := make(chan time.Duration)
	go func() {
		var worst time.Duration
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			if _, err := c.client.Commit(c.Context(), client.Add(churnTable, c.key(c.ranked[0]), ledger.BalanceColumn, 0)); err != nil {
				c.Error(err)
			}
			worst = max(worst, time.Since(began))
		}
		slowest <- worst
	}()
	return func() time.Duration {
		cancel()
		return <-slowest
	}
}

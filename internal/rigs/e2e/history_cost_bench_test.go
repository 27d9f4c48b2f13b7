package e2e

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// BenchmarkHistoryOnDisk reports the files of some rows' versions from before an add, against what the same rows took in the table. Run it with -benchtime 1x.
func BenchmarkHistoryOnDisk(b *testing.B) {
	for _, width := range []int{256, 1667} {
		for _, every := range []int{1, 10} {
			b.Run(fmt.Sprint("width=", width, "/every=", every), func(b *testing.B) {
				rows, cluster := 64e6/width, startCluster(b, 1)
				c := newChurn(b, cluster, rows, width, 4, 0)
				flush := func() { noError(b, cluster.Nodes()[0].Stop()); noError(b, cluster.Nodes()[0].Restart(b.Context())) }
				flush()
				table := float64(c.storeBytes())
				c.export(client.ExportRequest{})
				c.commit(rows/every, 500, func(i int) client.Op { return client.Add(churnTable, c.key(i*every), ledger.BalanceColumn, 1) })
				flush()
				b.ReportMetric(table/float64(rows), "table-B/row")
				b.ReportMetric(c.historyFileBytes()/float64(rows/every), "history-B/row")
			})
		}
	}
}

// BenchmarkOneInstant reports what two partners cost who take one instant of 400 MB, the second once the
// first has ended and all that the cache keeps only in case has timed out. Run it with -benchtime 1x.
func BenchmarkOneInstant(b *testing.B) {
	for _, cache := range []string{"1GiB", "32MiB"} {
		b.Run("cache="+cache, func(b *testing.B) {
			cluster := startWatched(b, localcluster.Config{Nodes: 1, ExportNodes: 1, NodeFlags: []string{"--cache-bytes", cache}})
			c := newChurn(b, cluster, 240_000, 1667, 16, 0)
			c.until("the observers", func() bool { return c.status().Nodes[1].Replicas == c.status().Ranges })
			_, err := c.client.CreateSnapshot(b.Context(), client.SnapshotRequest{Name: "nightly", Tables: []string{churnTable}})
			noError(b, err)
			for _, partner := range []string{"first", "second"} {
				in, began := c.export(client.ExportRequest{Snapshot: "nightly"}), time.Now()
				noError(b, c.client.Download(b.Context(), in.Export, io.Discard, client.DownloadOptions{}))
				b.ReportMetric(time.Since(began).Seconds(), partner+"-s")
				time.Sleep(time.Second)
				b.ReportMetric(float64(c.status().CacheBytes)/1e6, partner+"-cache-MB")
				rendered, err := metricOf(b.Context(), cluster, cluster.ExportNodes()[0], "tidemark_export_rendered_bytes_total")
				noError(b, err)
				b.ReportMetric(rendered/float64(in.Bytes), partner+"-scans")
				c.end(in)
				if partner == "first" {
					time.Sleep(30 * time.Second)
				}
			}
		})
	}
}

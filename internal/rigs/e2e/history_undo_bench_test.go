package e2e

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// BenchmarkOldInstant holds an instant on one node through 1.08 uniform writes a row, of two of the bench's mixes. It reports what those cost,
// and then the exports of that instant, and of the changes since. Run it with -benchtime 1x.
func BenchmarkOldInstant(b *testing.B) {
	for _, width := range []int{1667, ledger.MinWidth} {
		for _, mix := range []string{"default", "update"} {
			b.Run(fmt.Sprint("width=", width, "/mix=", mix), func(b *testing.B) {
				rows := min(400_000_000/width, 600_000)
				measureOldInstant(b, newChurn(b, startCluster(b, 1), rows, width, 24, 0), mix)
			})
		}
	}
}

func measureOldInstant(b *testing.B, c *churn, mix string) {
	pin := func(name string) {
		_, err := c.client.CreateSnapshot(b.Context(), client.SnapshotRequest{Name: name, Tables: []string{churnTable}})
		noError(b, err)
	}
	pin("old")
	before, writes := c.settledCPU(), len(c.added)*108/100
	c.commit(writes, 100, func(i int) client.Op { return c.opOfMix(mix, uint32(1+i)) })
	time.Sleep(6 * time.Second) // for the buffers to be saved
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1e6*(c.settledCPU()-before)/float64(writes), "cpu-µs/write")
	b.ReportMetric(float64(c.status().HistoryBytes)/float64(writes), "held-B/write")
	b.ReportMetric(c.flushedHistoryBytes()/float64(writes), "history-B/write")

	pin("new")
	for _, req := range []client.ExportRequest{{Snapshot: "old"}, {Snapshot: "new", Since: "old"}} {
		name := map[string]string{"": "export", "old": "changes"}[req.Since]
		before, began := c.settledCPU(), time.Now()
		noError(b, c.client.Download(b.Context(), c.export(req).Export, io.Discard, client.DownloadOptions{}))
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
		b.ReportMetric(c.settledCPU()-before, name+"-cpu-s")
	}
}

// opOfMix puts a whole new row, or by default makes nine adds for each insert or delete.
func (c *churn) opOfMix(mix string, revision uint32) client.Op {
	account, transient := c.ledger.Account(c.rng.Int64N(c.ledger.Accounts())), c.ledger.Transient(c.rng.Int64N(c.ledger.Transients()))
	switch choice := c.rng.IntN(20); {
	case mix == "update":
		return client.Put(churnTable, c.ledger.AppendJSON(nil, c.ledger.Row(account, revision)))
	case choice == 0:
		return client.Put(churnTable, c.ledger.AppendJSON(nil, c.ledger.Row(transient, revision)))
	case choice == 1:
		return client.Delete(churnTable, c.ledger.AppendKey(nil, transient))
	}
	return client.Add(churnTable, c.ledger.AppendKey(nil, account), ledger.BalanceColumn, 1+c.rng.Int64N(10_000))
}

// flushedHistoryBytes stops and starts the storage nodes, which leaves all of their history in files.
// A node on a slow disk may stop without its checkpoint, and is then stopped again.
func (c *churn) flushedHistoryBytes() float64 {
	c.Helper()
	for _, n := range c.cluster.Nodes() {
		skipped := func() int { return strings.Count(n.LogTail(math.MaxInt32), "too slow for a last checkpoint") }
		c.until("a stop with a checkpoint", func() bool {
			before := skipped()
			noError(c, errors.Join(n.Stop(), n.Restart(c.Context())))
			return skipped() == before
		})
	}
	return c.historyFileBytes()
}

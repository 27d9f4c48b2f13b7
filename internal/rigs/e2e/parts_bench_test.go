package e2e

import (
	"io"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// BenchmarkParts gives an export node's CPU for each GB of NDJSON that it makes into parts, beside that for a cold download by the Go client. Run it with -benchtime 1x.
func BenchmarkParts(b *testing.B) {
	const instants = 3
	for _, shape := range []ledger.Shape{ledger.Accounts, ledger.Tickets, ledger.Events, ledger.Orders, ledger.Features, ledger.Articles} {
		b.Run(string(shape), func(b *testing.B) {
			c := newClient(b, startWatched(b, localcluster.Config{Nodes: 1, ExportNodes: 1}), client.Config{RetryFor: 10 * time.Minute})
			gigabytes := float64(fillShape(b, c, shape, 500e6)) / 1e9
			before := settledExportCPU(b, c)
			for _, format := range []string{"parquet", "ndjson.zst", "ndjson"} {
				var e client.Export
				for range instants {
					e = must.Get(c.CreateExport(b.Context(), client.ExportRequest{Table: "t", Format: format}))
					if e.Encoder == "" {
						noError(b, c.Download(b.Context(), e, io.Discard, client.DownloadOptions{}))
					}
					noError(b, c.DeleteExport(b.Context(), e.ID))
					if e.Encoder == "" {
						time.Sleep(5 * time.Second) // or the next instant would build on this one's pieces
					}
				}
				after := exportCPU(b, c)
				b.ReportMetric((after-before)/instants/gigabytes, format+"-cpu-s/GB")
				before = after
				if e.Encoder != "" {
					b.ReportMetric(float64(e.Bytes)/1e6/gigabytes, format+"-MB/GB")
				}
			}
		})
	}
}

// fillShape makes the table "t" with about so much NDJSON, and returns how much it has.
func fillShape(b *testing.B, c *client.Client, shape ledger.Shape, bytes int) (filled int) {
	l := must.Get(ledger.New(ledger.Spec{Seed: 2, Rows: int64(bytes / 256), Width: 256, Key: ledger.IntKey, Shape: shape}))
	noError(b, c.CreateTable(b.Context(), l.Table("t")))
	var writers errgroup.Group
	writers.SetLimit(4)
	for n := int64(0); filled < bytes; {
		var ops []client.Op
		for end := filled + 200_000; filled < end; n++ {
			row := l.AppendJSON(nil, l.Row(l.ID(n), 0))
			ops, filled = append(ops, client.Put("t", row)), filled+len(row)+1
		}
		writers.Go(func() error { _, err := c.Commit(b.Context(), ops...); return err })
	}
	noError(b, writers.Wait())
	return filled
}

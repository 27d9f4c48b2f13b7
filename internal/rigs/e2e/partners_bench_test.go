package e2e

import (
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// BenchmarkSixHundredPartners has that many keys hold slices of two small tables at once, with the default settings, so it shows what the exports cost apart from their rows.
// In its second night an export node and the meta leader are killed while the slices are preparing. Run it with -benchtime 1x.
func BenchmarkSixHundredPartners(b *testing.B) {
	const partners, rows = 600, 100_000
	cluster := startWatched(b, localcluster.Config{Nodes: 3, ExportNodes: 2})
	admin, tables := newClient(b, cluster, client.Config{}), []string{"entries", "accounts"}
	for _, table := range tables {
		fillBanks(b, admin, table, rows)
	}
	var refusals atomic.Int64
	noteRefusal := func(err error, _ time.Duration) {
		if client.CodeOf(err) == client.Busy && refusals.Add(1) == 1 {
			b.Log(err)
		}
	}
	clients := make([]*client.Client, partners)
	for bank := range clients {
		where := []client.Condition{{Column: "bank", Op: "=", Value: fmt.Append(nil, bank)}}
		key := client.Key{Name: fmt.Sprint("bank", bank), Role: "partner", Grants: []client.Grant{{Table: tables[0], Where: where}, {Table: tables[1], Where: where}}}
		clients[bank] = newClient(b, cluster, client.Config{Key: must.Get(admin.CreateKey(b.Context(), key)).Key, RetryFor: 5 * time.Minute, OnRetry: noteRefusal})
	}
	all := func(name string, do func(bank int, c *client.Client) error) {
		began := time.Now()
		var group errgroup.Group
		for bank, c := range clients {
			group.Go(func() error { return do(bank, c) })
		}
		noError(b, group.Wait())
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
	}
	night := func(name string, fault func()) {
		must.Get(admin.CreateSnapshot(b.Context(), client.SnapshotRequest{Name: name, Tables: tables}))
		exports := make([][]client.Export, partners)
		all(name+"-start", func(bank int, c *client.Client) (err error) {
			exports[bank], err = c.StartExports(b.Context(), name, client.ExportRequest{Table: tables[0], Snapshot: name}, client.ExportRequest{Table: tables[1], Snapshot: name})
			return err
		})
		fault()
		all(name+"-fetch", func(bank int, c *client.Client) (err error) {
			for i := 0; i < len(tables) && err == nil; i++ {
				if err = c.Download(b.Context(), exports[bank][i], io.Discard, client.DownloadOptions{}); err == nil {
					err = c.FinishExport(b.Context(), exports[bank][i].ID, "")
				}
			}
			return err
		})
		began, delivered := time.Now(), [2]int64{}
		for _, d := range must.Get(admin.Deliveries(b.Context(), client.DeliveryFilter{Snapshot: name, Latest: true})) {
			if d.Verified {
				delivered = [2]int64{delivered[0] + 1, delivered[1] + *d.Rows}
			}
		}
		b.ReportMetric(time.Since(began).Seconds(), name+"-list-s")
		must.Equal(b, "verified copies, and their rows", delivered, [2]int64{2 * partners, 2 * rows})
	}
	night("calm", func() {})
	b.ReportMetric(float64(refusals.Load()), "refusals")
	night("faults", func() {
		for _, n := range must.Get(admin.Status(b.Context())).Nodes {
			if n.Oracle {
				cluster.NodeAt(n.URL).Kill()
			}
		}
		cluster.AllNodes()[4].Kill()
	})
}

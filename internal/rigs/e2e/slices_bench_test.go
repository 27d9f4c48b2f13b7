package e2e

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const banks = 560

// BenchmarkSlices compares the export nodes' CPU for one whole copy with that for a slice for each bank, of which the largest has a quarter of the rows.
// Run it with -benchtime 1x. TIDEMARK_ROWS sets the size.
func BenchmarkSlices(b *testing.B) {
	_, c := startBanks(b)
	settledExportCPU(b, c)

	// night exports a new instant whole, or else by bank, to so many partners at a time.
	night := func(name string, parts, atOnce int) (checksum uint64) {
		time.Sleep(5 * time.Second) // for the caches to empty
		must.Get(c.CreateSnapshot(b.Context(), client.SnapshotRequest{Name: name, Tables: []string{"entries"}}))
		before, began := exportCPU(b, c), time.Now()
		var sum, bytes atomic.Uint64
		var partners errgroup.Group
		partners.SetLimit(atOnce)
		for bank := range parts {
			partners.Go(func() error {
				req := client.ExportRequest{Table: "entries", Snapshot: name}
				if parts > 1 {
					req.Where = []client.Condition{{Column: "bank", Op: "=", Value: fmt.Append(nil, bank)}}
				}
				e, err := pullAndDelete(b.Context(), c, req)
				if err == nil {
					sum.Add(must.Get(client.ParseChecksum(e.Checksum)))
					bytes.Add(uint64(e.Bytes))
				}
				return err
			})
		}
		noError(b, partners.Wait())
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
		b.ReportMetric((exportCPU(b, c)-before)/float64(bytes.Load())*1e9, name+"-cpu-s/GB")
		noError(b, c.DeleteSnapshot(b.Context(), name))
		return sum.Load()
	}
	whole := night("whole", 1, 1)
	must.Equal(b, "the checksum of all slices, taken together", night("together", banks, banks), whole)
	must.Equal(b, "the checksum of all slices, taken in turn", night("in-turn", banks, 4), whole)
}

// BenchmarkSmallSlices times a few keys on cold caches, a small bank's slice alone and behind large ones, and a slice whose export nodes are all killed while it is preparing.
func BenchmarkSmallSlices(b *testing.B) {
	cluster, c := startBanks(b)
	must.Get(c.CreateSnapshot(b.Context(), client.SnapshotRequest{Name: "night", Tables: []string{"entries"}}))
	where := func(column string, op client.Operator, value int) client.ExportRequest {
		return client.ExportRequest{Table: "entries", Snapshot: "night", Where: []client.Condition{{Column: column, Op: op, Value: fmt.Append(nil, value)}}}
	}
	timed := func(name string, req client.ExportRequest, started func()) {
		began := time.Now()
		e := must.Get(c.StartExport(b.Context(), name, req))
		started()
		noError(b, c.Download(b.Context(), e, io.Discard, client.DownloadOptions{}))
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
		b.ReportMetric(float64(must.Get(c.Export(b.Context(), e.ID)).Rows), name+"-rows")
		b.ReportMetric(float64(len(must.Get(c.Pieces(b.Context(), e.ID, 0)))), name+"-pieces")
	}
	timed("keys", where("id", "<", 10_000), func() {})
	timed("first", where("bank", "=", 500), func() {})
	timed("alone", where("bank", "=", 501), func() {})
	var large errgroup.Group
	for bank := range 6 {
		large.Go(func() error { _, err := pullAndDelete(b.Context(), c, where("bank", "<=", bank)); return err })
	}
	for i := range 3 {
		time.Sleep(time.Second)
		timed(fmt.Sprint("behind", i), where("bank", "=", 502+i), func() {})
	}
	began := time.Now()
	noError(b, large.Wait())
	b.ReportMetric(time.Since(began).Seconds(), "large-went-on-s")
	timed("killed", where("id", ">", 0), func() {
		for _, n := range cluster.AllNodes()[1:] {
			n.Kill()
		}
	})
}

func startBanks(b *testing.B) (*localcluster.Cluster, *client.Client) {
	cluster := startWatched(b, localcluster.Config{Nodes: 1, ExportNodes: 2})
	c := newClient(b, cluster, client.Config{RetryFor: 10 * time.Minute})
	fillBanks(b, c, "entries", must.Get(strconv.ParseInt(cmp.Or(os.Getenv("TIDEMARK_ROWS"), "4000000"), 10, 64)))
	return cluster, c
}

func pullAndDelete(ctx context.Context, c *client.Client, req client.ExportRequest) (client.Export, error) {
	e, err := c.CreateExport(ctx, req)
	if err == nil {
		err = c.Download(ctx, e, io.Discard, client.DownloadOptions{})
	}
	if err == nil {
		err = c.DeleteExport(ctx, e.ID)
	}
	return e, err
}

// fillBanks loads the bench's ledger, with a bank for each row.
func fillBanks(b *testing.B, c *client.Client, table string, rows int64) {
	const batch = 1000
	l := must.Get(ledger.New(ledger.Spec{Seed: 1, Rows: rows, Width: 256, Key: ledger.IntKey}))
	def := l.Table(table)
	def.Columns = append(def.Columns, client.Column{Name: "bank", Type: "int64"})
	noError(b, c.CreateTable(b.Context(), def))
	var writers errgroup.Group
	writers.SetLimit(4)
	for first := int64(0); first < rows; first += batch {
		writers.Go(func() error {
			bank := rand.NewZipf(rand.New(rand.NewPCG(uint64(first), 0)), 1.2, 1, banks-1)
			var ops []client.Op
			for n := first; n < min(first+batch, rows); n++ {
				row := l.AppendJSON(nil, l.Row(l.ID(n), 0))
				ops = append(ops, client.Put(table, fmt.Appendf(row[:len(row)-1], `,"bank":%d}`, bank.Uint64())))
			}
			_, err := c.Commit(b.Context(), ops...)
			return err
		})
	}
	noError(b, writers.Wait())
}

package e2e

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

var backupBytes = flag.Int64("backup-bytes", 1e9, "the NDJSON in BenchmarkBackup's large tables")

// BenchmarkBackup backs up three storage nodes and an export node, and restores four new ones. Run it with -benchtime 1x.
func BenchmarkBackup(b *testing.B) {
	for _, c := range []struct {
		name   string
		shape  ledger.Shape
		tables int
		rows   int64
	}{
		{"ledger", ledger.Accounts, 1, *backupBytes / 256}, {"orders", ledger.Orders, 1, *backupBytes / 512},
		{"tiny", ledger.Accounts, 3, 100}, {"thousand", ledger.Accounts, 1000, 100},
	} {
		b.Run(c.name, func(b *testing.B) {
			rows := must.Get(ledger.New(ledger.Spec{Seed: 39, Rows: c.rows, Width: 256, Key: ledger.IntKey, Shape: c.shape}))
			nodes, dir := localcluster.Config{Nodes: 3, ExportNodes: 1}, b.TempDir()
			first := startWatched(b, nodes)
			loadCopies(b, newClient(b, first, client.Config{}), rows, c.tables)
			reportCommand(b, "backup", first, "backup", dir)
			first.Kill()
			for _, n := range first.AllNodes() {
				must.Do(os.RemoveAll(n.Dir))
			}
			second := startWatched(b, nodes)
			reportCommand(b, "restore", second, "restore", dir)
			if c.tables > 1 {
				reportCommand(b, "replace", second, "restore", dir, "--replace")
			}
		})
	}
}

// loadCopies creates some tables that have the same rows.
func loadCopies(b *testing.B, c *client.Client, rows *ledger.Ledger, tables int) {
	req := client.RestoreRequest{ID: "copies"}
	for i := range tables {
		req.Tables = append(req.Tables, rows.Table(fmt.Sprint("t", i)))
	}
	restore, count := must.Get(c.BeginRestore(b.Context(), req)), 1+rows.Rows/100_000
	var parts []client.LoadPart
	for _, l := range restore.Loads {
		for i := range count {
			from, to := rows.Rows*i/count, rows.Rows*(i+1)/count
			parts = append(parts, client.LoadPart{Load: l.Load.ID, From: rows.AppendKey(nil, rows.ID(from)), To: rows.AppendKey(nil, rows.ID(to)), Write: func(w io.Writer) error {
				text := bufio.NewWriter(w)
				for n := from; n < to; n++ {
					_, _ = text.Write(append(rows.AppendJSON(text.AvailableBuffer(), rows.Row(rows.ID(n), 0)), '\n')) // Flush reports a failure
				}
				return text.Flush()
			}})
		}
		parts[len(parts)-int(count)].From, parts[len(parts)-1].To = nil, nil
	}
	must.Do(c.SendParts(b.Context(), restore.Loads[0].Load, parts, nil), c.FinishRestore(b.Context(), restore, client.Settings{}))
}

// reportCommand reports the time that a backup or a restore takes, and its CPU seconds for each GB of NDJSON.
func reportCommand(b *testing.B, name string, cluster *localcluster.Cluster, args ...string) {
	nodesCPU := func() (seconds float64) {
		for _, n := range cluster.AllNodes() {
			seconds += must.Get(must.Get(procfs.NewProc(n.PID())).Stat()).CPUTime()
		}
		return seconds
	}
	cmd, before, began := command(b, cluster, append(args, "--json")...), nodesCPU(), time.Now()
	cmd.Stderr = b.Output()
	summary := gjson.ParseBytes(must.Get(cmd.Output()))
	b.ReportMetric(time.Since(began).Seconds(), name+"-s")
	if gigabytes := summary.Get("bytes").Float() / 1e9; gigabytes > 0.1 {
		b.ReportMetric((nodesCPU()-before)/gigabytes, name+"-nodes-cpu-s/GB")
		b.ReportMetric((cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()).Seconds()/gigabytes, name+"-own-cpu-s/GB")
		b.ReportMetric(gigabytes, "GB")
		b.ReportMetric(summary.Get("file_bytes").Float()/1e9, "file-GB")
	}
}

package e2e

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// BenchmarkChanges times each way to a second night, with shares of the rows changed that are spread evenly over the table.
// It logs the seconds that pull took, its CPU, and the export node's. Run it with -benchtime 1x -v. TIDEMARK_ROWS and TIDEMARK_SHAPE set the table.
func BenchmarkChanges(b *testing.B) {
	cluster := startWatched(b, localcluster.Config{Nodes: 1, ExportNodes: 1})
	c, dir := newClient(b, cluster, client.Config{RetryFor: 10 * time.Minute}), b.TempDir()
	rows := must.Get(strconv.Atoi(cmp.Or(os.Getenv("TIDEMARK_ROWS"), "2000000")))
	l := must.Get(ledger.New(ledger.Spec{Seed: 1, Rows: int64(rows), Width: 256, Key: ledger.IntKey, Shape: ledger.Shape(os.Getenv("TIDEMARK_SHAPE"))}))
	noError(b, c.CreateTable(b.Context(), l.Table("t")))
	// One write in ten is a delete, and a later write of that row is an insert.
	write := func(day uint32, share float64) {
		random := rand.New(rand.NewPCG(uint64(day), 0))
		numbers := random.Perm(rows)[:int(share*float64(rows))]
		slices.Sort(numbers)
		var writers errgroup.Group
		writers.SetLimit(4)
		for some := range slices.Chunk(numbers, 1000) {
			var ops []client.Op
			for _, n := range some {
				if id := l.ID(int64(n)); random.IntN(10) == 0 {
					ops = append(ops, client.Delete("t", l.AppendKey(nil, id)))
				} else {
					ops = append(ops, client.Put("t", l.AppendJSON(nil, l.Row(id, day))))
				}
			}
			writers.Go(func() error { _, err := c.Commit(b.Context(), ops...); return err })
		}
		noError(b, writers.Wait())
		takeSnapshotOf(b, c, "t", fmt.Sprint(day))
	}
	pull := func(file string, day uint32, flags ...string) string {
		before := settledExportCPU(b, c)
		cmd, began := command(b, cluster, append([]string{"pull", "t", "-o", file, "--snapshot", fmt.Sprint(day)}, flags...)...), time.Now()
		cmd.Dir, cmd.Stderr = dir, b.Output()
		noError(b, cmd.Run())
		took, size := time.Since(began), must.Get(os.Stat(filepath.Join(dir, file))).Size()
		return fmt.Sprintf("%.1f MB in %.2f s, CPU %.2f and %.2f", float64(size)/1e6, took.Seconds(),
			(cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), exportCPU(b, c)-before)
	}
	write(0, 1)
	pull("copy", 0)
	for i, share := range []float64{0, 0.001, 0.01, 0.1, 1} {
		day := uint32(i + 1)
		write(day, share)
		b.Logf("%g --since:   %s", share, pull("since", day, "--since", fmt.Sprint(i)))
		b.Logf("%g whole:     %s", share, pull("whole", day))
		b.Logf("%g --base:    %s", share, pull("whole", day, "--base", "copy"))
		noError(b, os.Remove(filepath.Join(dir, "whole")))
		b.Logf("%g --changes: %s", share, pull("copy", day, "--base", "copy", "--changes", "changes"))
		if !slices.Equal(must.Get(os.ReadFile(filepath.Join(dir, "since"))), must.Get(os.ReadFile(filepath.Join(dir, "changes")))) {
			b.Fatal("the two ways gave different changes")
		}
		noError(b, c.DeleteSnapshot(b.Context(), fmt.Sprint(i)))
	}
}

// exportCPU returns the seconds that the export nodes have used.
func exportCPU(b *testing.B, c *client.Client) (seconds float64) {
	time.Sleep(2 * time.Second) // for the nodes' reports
	for _, n := range must.Get(c.Status(b.Context())).Nodes {
		if n.Role == "export" {
			seconds += n.CPUSeconds
		}
	}
	return seconds
}

// settledExportCPU is exportCPU once the observers have caught up.
func settledExportCPU(b *testing.B, c *client.Client) float64 {
	for before := exportCPU(b, c); ; {
		now := exportCPU(b, c)
		if now-before <= 0.2 {
			return now
		}
		before = now
	}
}

package e2e

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/wait"
	"github.com/quarrytide/tidemark/internal/tools/bench"
	"github.com/quarrytide/tidemark/internal/tools/latency"
)

// The nights here are held to the gates on answers only: a shared machine says nothing about latency.

func TestNightWithACrash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "--split-bytes=262144")
	cfg := bench.DefaultConfig()
	cfg.Ledger.Rows, cfg.Ranges = 20_000, 6
	cfg.Load.Reads, cfg.Load.PlainReads, cfg.Load.Writes = 300, 0.5, 1000
	cfg.Load.Mix = bench.Mix{Transfer: 6, Update: 1, Insert: 1, Delete: 1, Append: 1}
	cfg.Partners = bench.Partners{
		Count: 8, Start: "mixed", Spread: 4 * time.Second, Format: "mixed", Plain: 2,
		Slow: 5 * time.Second, Drops: 5, LinkMBps: 4, Compare: true,
	}
	cfg.Warmup, cfg.Baseline, cfg.Window = 0, time.Second, time.Second

	admin, began := client.Config{URLs: c.URLs(), Key: c.AdminKey()}, time.Now()
	r, err := bench.Run(t.Context(), cfg, bench.Env{
		Cluster: admin,
		Disturb: bench.Outage{Nodes: c.Nodes()[:1], After: time.Second, For: 2 * time.Second, Logf: t.Logf}.Crash,
	})
	if err != nil {
		t.Fatal(err)
	}
	_ = r.Print(t.Output())
	if !r.Correct || !r.Gate("cleanup").Passed || len(r.Copies) != 9 {
		t.Error("the night went wrong")
	}
	if len(r.Faults) != 1 || r.Disk == nil || r.Disk.Before == 0 {
		t.Errorf("faults at %v, files %+v", r.Faults, r.Disk)
	}
	if reads := r.Traffic["plain reads"].Night; reads.Failed*2 >= reads.Requests {
		t.Error("most plain reads failed")
	}
	if writes := r.Traffic["writes"].Night; writes.Failed*2 >= writes.Requests {
		t.Error("most writes failed, so the copies prove little")
	}
	// The bench tells a restart from an old report of CPU time by this.
	api := must.Get(client.New(admin))
	defer api.Close()
	await(t, "only the node that crashed to have started in the night", func() bool {
		return !slices.ContainsFunc(must.Get(api.Status(t.Context())).Nodes, func(n client.Node) bool {
			return n.StartedAt.IsZero() || n.StartedAt.After(began) != (n.URL == c.Nodes()[0].URL)
		})
	})
}

func TestBenchSeesTheLossOfAnExportNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	lost := must.Get(c.AddExportNode(t.Context()))
	cfg := bench.DefaultConfig()
	cfg.Ledger.Rows, cfg.Load.Reads, cfg.Load.Writes, cfg.Faults.Losses = 5000, 200, 200, 1
	cfg.Partners.Count, cfg.Partners.Hold = 2, 2*time.Second
	cfg.Warmup, cfg.Baseline, cfg.Window = 0, time.Second, time.Second
	r, err := bench.Run(t.Context(), cfg, bench.Env{
		Cluster: client.Config{URLs: c.URLs(), Key: c.AdminKey()},
		Disturb: func(ctx context.Context, _ func(func())) error { // the bench is not told when, as on several machines
			defer lost.Kill()
			return wait.For(ctx, time.Second)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	_ = r.Print(t.Output())
	if !r.Correct || !r.Gate("faults").Passed || len(r.Faults) != 1 || r.StorageNodes != 1 || r.ExportNodes != 1 || r.Cores["export"].Count != 1 {
		t.Error("the night went wrong")
	}
}

func TestBenchCommandGoesOnWithItsTable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for run := range 2 {
		cmd := command(t, c, strings.Fields(`bench --json --rows 5000 --key-shape composite --reads 200 --writes 500
			--partners 3 --warmup 0 --baseline 1s --window 500ms`)...)
		cmd.Stderr = t.Output()
		out, _ := cmd.Output() // it also fails for a missed latency gate, or a void night
		var r bench.Report
		if err := json.Unmarshal(out, &r); err != nil {
			t.Fatal(err)
		}
		if want := map[latency.Verdict]int{"passed": 0, "failed": 1, "void": 4}[r.Verdict]; r.Verdict == "" || cmd.ProcessState.ExitCode() != want {
			t.Errorf("the verdict %q gave the exit code %d", r.Verdict, cmd.ProcessState.ExitCode())
		}
		if !r.Correct || len(r.Copies) != 3 || (r.LoadTime > 0) != (run == 0) {
			t.Fatalf("run %d: %d copies, loading took %v s, gates %+v", run, len(r.Copies), r.LoadTime, r.Gates)
		}
	}
}

func TestSettlementNightIsRightThroughEachOutage(t *testing.T) {
	needLongTests(t)
	for outage, gate := range map[string]string{
		"--kill-zone 1":      "serving again",
		"--cut-zone 2 --tls": "serving again",
		"--rolling-restart --round-trip 1ms --steal all=1ms/50ms --night-steal meta=2ms/50ms,hot=2ms/50ms": "no request failed",
	} {
		t.Run(strings.Fields(outage)[0][len("--"):], func(t *testing.T) {
			t.Parallel()
			cmd := exec.CommandContext(t.Context(), binary(t), strings.Fields(`bench --json --dev 3 --export-nodes 2 --zones 3 --settlement
				--rows 20000 --partners 8 --slices 6 --format mixed --reads 200 --writes 300
				--warmup 0 --baseline 1s --window 1s --kill-after 1s --kill-for 6s `+outage)...)
			cmd.Env, cmd.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), t.Output()
			out, _ := cmd.Output() // it also fails for a missed gate on time
			var r bench.Report
			must.Do(json.Unmarshal(out, &r))
			if !r.Correct || len(r.Copies) != 16 || r.Instants != 1 || len(r.Deadlines) != 3 || r.Gate(gate).Detail == "" || !r.Gate("cleanup").Passed {
				t.Errorf("%d copies of %d instants, gates %+v", len(r.Copies), r.Instants, r.Gates)
			}
		})
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	tmp := t.TempDir()
	cmd := exec.CommandContext(t.Context(), binary(t), "demo")
	cmd.Env, cmd.Stderr = append(os.Environ(), "TMPDIR="+tmp), t.Output()
	out, err := cmd.Output()
	if err != nil || strings.Count(string(out), "✓") != 4 || strings.Contains(string(out), "node 0") {
		t.Errorf("%v\n%s", err, out)
	}
	if left, err := os.ReadDir(tmp); err != nil || len(left) > 0 {
		t.Errorf("the demo left %v behind: %v", left, err)
	}
}

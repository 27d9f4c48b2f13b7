package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/tools/bench"
	"github.com/quarrytide/tidemark/internal/tools/latency"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

func TestReadsStayQuickBesidePartnersOnTheSameCores(t *testing.T) {
	const variable = "TIDEMARK_LATENCY_TEST"
	if os.Getenv(variable) == "" {
		t.Skipf("set %s=1 to run this, on a quiet machine", variable)
	}
	c := startWatched(t, localcluster.Config{Nodes: 3, ExportNodes: 1})
	cfg := bench.DefaultConfig()
	cfg.Ledger.Rows, cfg.Load.Reads, cfg.Load.Writes = 1_000_000, 1000, 200
	cfg.Partners.Count, cfg.Partners.Start = 40, "rush"
	cfg.Warmup, cfg.Baseline, cfg.Window = 5*time.Second, 20*time.Second, 5*time.Second
	r, err := bench.Run(t.Context(), cfg, bench.Env{Cluster: client.Config{URLs: c.URLs(), Key: c.AdminKey()}})
	noError(t, err)
	_ = r.Print(t.Output())
	if !r.Correct {
		t.Fatal("the night went wrong")
	}
	known.Sometimes(t, "read-latency", func() error {
		if r.Verdict == latency.Failed {
			return known.Broken("the night missed a gate")
		}
		return nil
	})
}

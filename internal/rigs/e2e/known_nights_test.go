package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/tools/bench"
)

// passesGates runs a night that must give right answers. The promise is that it passes the gates whose names have a prefix.
func passesGates(t *testing.T, prefix, flags string) func() error {
	t.Helper()
	if os.Getenv("TIDEMARK_LATENCY_TEST") == "" {
		t.Skip("set TIDEMARK_LATENCY_TEST=1 to run this, on a quiet machine of 32 cores")
	}
	night := exec.CommandContext(t.Context(), binary(t), append([]string{"bench", "--json"}, strings.Fields(flags)...)...)
	night.Stderr = t.Output()
	out, _ := night.Output() // a night that fails still has a report
	var r bench.Report
	noError(t, json.Unmarshal(out, &r))
	if !r.Correct {
		t.Fatalf("the night went wrong: %+v", r.Gates)
	}
	return func() error {
		for _, g := range r.Gates {
			if strings.HasPrefix(g.Name, prefix) && !g.Passed {
				return known.Broken("%s: %s", g.Name, g.Detail)
			}
		}
		return nil
	}
}

func TestEveryPartnerMeetsItsDeadlineThoughAZoneIsLost(t *testing.T) {
	known.Sometimes(t, "late-slices", passesGates(t, "deadlines", `--dev 9 --export-nodes 3 --zones 3 --settlement --writes 5000 --reads 2000
		--kill-zone 1 --kill-after 15s --kill-for 30s --warmup 0 --baseline 5s --after 5s
		--storage-cpus 0-11 --export-cpus 12-21 --load-cpus 22-25 --partner-cpus 26-31`))
}

func TestTransactionsCommitAfterEveryNodeHasStalled(t *testing.T) {
	known.Sometimes(t, "backlog-after-stall", passesGates(t, "commits", `--dev 16 --node-procs 1 --clients 8 --rows 200000 --reads 8000 --writes 4000 --hot 4000
		--night-steal all=950ms/1000ms --control 5s --warmup 2s --baseline 5s --after 15s --storage-cpus 24-29 --load-cpus 30-31 --partner-cpus 24-29`))
}

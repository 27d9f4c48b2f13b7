package e2e

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

func TestPromisesHoldUnderAFewFaults(t *testing.T) {
	t.Parallel()
	runFaults(t, binary(t), 1, 0, "kill", "isolate", "empty-disk")
}

// It runs alone, since seven nodes and their clients fill two cores.
func TestPromisesHoldWhenExportNodesFail(t *testing.T) {
	runFaults(t, binary(t), 3, 2, "export-kill", "export-isolate")
}

// It leaves out the kinds that differ little from these, and those that need the right to mount or clocks that can be stepped.
func TestPromisesHoldWhenNodesOfBothRolesFail(t *testing.T) {
	needLongTests(t)
	runFaults(t, binary(t), 4, 2,
		"export-pause", "export-flap", "export-empty-disk", "export-old-disk-image", "export-drain-and-add", "kill-all", "empty-disk")
}

func TestPromisesHoldUnderEveryKindOfFault(t *testing.T) {
	needLongTests(t)
	steppable, err := faults.Build(t.Context(), t.TempDir())
	noError(t, err)
	verdict := runFaults(t, steppable, 2, 0)
	if os.Getenv("CI") == "true" && !slices.ContainsFunc(verdict.Faults, func(f history.Fault) bool { return f.EvictsPins }) {
		t.Error("no disk was filled: CI must be able to mount a small one")
	}
}

// runFaults injects each kind of fault once.
func runFaults(t *testing.T, executable string, seed uint64, exportNodes int, kinds ...string) history.Verdict {
	if runtime.GOOS != "linux" {
		t.Skip("partitions need Linux")
	}
	cfg := faults.Config{Dir: t.ArtifactDir(), Seed: seed, Rate: 200, Log: t.Output()}
	verdict, err := faults.Inject(t.Context(), cfg, faults.Local{Binary: executable, Nodes: 5, ExportNodes: exportNodes, Kinds: kinds})
	noError(t, err)
	faults.Report(t.Output(), verdict)
	if len(verdict.Broken) > 0 {
		t.Errorf("to try again: go run ./cmd/faults --seed %d --rate %d --export-nodes %d --duration 0 --faults=%s",
			seed, cfg.Rate, exportNodes, strings.Join(kinds, ","))
	}
	if min(verdict.Committed, verdict.Failed, verdict.Repeats, verdict.Reads, verdict.Fetches, verdict.Refusals, len(verdict.Faults)) == 0 ||
		min(verdict.StreamWrites, verdict.BaseRequests) == 0 || verdict.Changes == 0 {
		t.Error("some kind of operation never happened, so its promises were not checked")
	}
	return verdict
}

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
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

func TestPromisesHoldThroughLostZonesAndALongReboot(t *testing.T) {
	needLongTests(t)
	t.Parallel()
	runSuite(t, faults.Config{Seed: 8}, faults.Local{Binary: binary(t), ExportNodes: 3, Zones: 3})
}

// The other runs have pieces so small that each is decoded in one batch. This one also has a partner that runs pull.
func TestPromisesHoldWithLargePieces(t *testing.T) {
	needLongTests(t)
	runSuite(t, faults.Config{Seed: 5, Command: binary(t)},
		faults.Local{Binary: binary(t), ExportNodes: 2, Kinds: []string{"kill", "export-kill"}, NodeFlags: []string{"--split-bytes", "4MiB"}})
}

func TestPromisesHoldWithRegularData(t *testing.T) {
	needLongTests(t)
	if runtime.GOOS != "linux" {
		t.Skip("the suite needs Linux")
	}
	verdict, err := faults.Inject(t.Context(), faults.Config{Dir: t.ArtifactDir(), Seed: 1, Rate: 500, Regular: true, Log: t.Output()},
		faults.Local{Binary: binary(t), Nodes: 4, ExportNodes: 1, Kinds: []string{"export-kill"}})
	noError(t, err)
	faults.Report(t.Output(), verdict)
	if len(verdict.Broken) > 0 || verdict.RegularCopies == 0 {
		t.Error("to try again: go run ./cmd/faults --regular --seed 1 --nodes 4 --export-nodes 1 --wait-limit 0 --duration 0 --faults export-kill")
	}
}

func TestPromisesHoldWithWideRowsOnFullCores(t *testing.T) {
	const variable = "TIDEMARK_STARVED_TEST"
	if os.Getenv(variable) == "" || runtime.GOOS != "linux" {
		t.Skipf("set %s=1 to run this, on four cores under Linux, for about seven minutes", variable)
	}
	for range 2 {
		go func() {
			for t.Context().Err() == nil {
				continue
			}
		}()
	}
	verdict, err := faults.Inject(t.Context(), faults.Config{Dir: t.ArtifactDir(), Seed: 70108, Rate: 500, Wide: true, Command: binary(t), Log: t.Output()}, faults.Local{
		Binary: binary(t), Nodes: 5, ExportNodes: 2, Kinds: []string{"export-pause", "export-isolate"}, NodeFlags: []string{"--split-bytes", "16MiB", "--memory-limit", "512MiB"},
	})
	noError(t, err)
	faults.Report(t.Output(), verdict)
	late := verdict.Broken[history.Unharmed]
	delete(verdict.Broken, history.Unharmed)
	if len(verdict.Broken) > 0 {
		t.Error("another promise was broken")
	}
	known.Sometimes(t, "starved-suite", func() error {
		if len(late) > 0 {
			return known.Broken("%s", late[0])
		}
		return nil
	})
}

// Both Ctrl-C and timeout(1) signal a whole process group.
func TestARunThatIsInterruptedStillSettlesAndChecksEverything(t *testing.T) {
	needLongTests(t)
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shelters the nodes")
	}
	t.Parallel()
	suite, log := filepath.Join(t.TempDir(), "faults"), filepath.Join(t.ArtifactDir(), "output")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", suite, "../../../cmd/faults").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	out := must.Get(os.Create(log))
	defer out.Close()
	cmd := exec.CommandContext(t.Context(), suite, "--binary", binary(t), "--dir", filepath.Join(t.ArtifactDir(), "run"),
		"--seed", "6", "--rate", "50", "--nodes", "4", "--export-nodes", "0", "--faults", "pause", "--duration", "1h")
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, out, localcluster.Sheltered()
	noError(t, cmd.Start())
	awaitWithin(t, 3*time.Minute, "a fault", func() bool { return strings.Contains(readText(t, log), "pause: ") })
	noError(t, syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM))
	if err := cmd.Wait(); err != nil {
		t.Errorf("%v:\n%s", err, readText(t, log))
	}
}

// runFaults injects each kind of fault once.
func runFaults(t *testing.T, executable string, seed uint64, exportNodes int, kinds ...string) history.Verdict {
	return runSuite(t, faults.Config{Seed: seed}, faults.Local{Binary: executable, ExportNodes: exportNodes, Kinds: kinds})
}

func runSuite(t *testing.T, cfg faults.Config, local faults.Local) history.Verdict {
	if runtime.GOOS != "linux" {
		t.Skip("partitions need Linux")
	}
	cfg.Dir, cfg.Rate, cfg.Log, local.Nodes = t.ArtifactDir(), 200, t.Output(), 5
	verdict, err := faults.Inject(t.Context(), cfg, local)
	noError(t, err)
	faults.Report(t.Output(), verdict)
	if len(verdict.Broken) > 0 {
		t.Errorf("to try again: go run ./cmd/faults --seed %d --rate %d --export-nodes %d --zones %d --duration 0 --faults=%s --node-flags=%q",
			cfg.Seed, cfg.Rate, local.ExportNodes, local.Zones, strings.Join(local.Kinds, ","), strings.Join(local.NodeFlags, " "))
	}
	if min(verdict.Committed, verdict.Failed, verdict.Repeats, verdict.Reads, verdict.Views, verdict.Fetches, verdict.Refusals, len(verdict.Faults)) == 0 ||
		min(verdict.StreamWrites, verdict.BaseRequests) == 0 || min(verdict.Changes, verdict.ColumnChanges) == 0 {
		t.Error("some kind of operation never happened, so its promises were not checked")
	}
	return verdict
}

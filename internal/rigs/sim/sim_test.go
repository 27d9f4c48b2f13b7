package sim

import (
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

var (
	seeds = flag.Uint64("seeds", 64, "how many seeds to run")
	seed  = flag.Uint64("seed", 0, "run only this seed, and print its log entries")
)

// rare lists what the seeds must reach between them, or passing would prove little.
var rare = []string{
	"a commit one tick after an instant",
	"a commit one tick before an instant",
	"a crash loses saved batches",
	"a crash undoes a split",
	"a late copy of a command",
	"a live coordinator is taken for dead",
	"a pin is abandoned after its seal",
	"a pin is abandoned before its cut",
	"a request for a commit is overruled",
	"a request is heard twice",
	"a preview is left to the log",
	"a preview waits for its turn",
	"a read finds its row in doubt",
	"a read is answered from a preview",
	"an unhurried commit is lost with its leader",
	"a proposal is lost with its leader",
	"a proposal outlives its leader",
	"a replica moves",
	"a split carries a transaction",
	"a split carries history",
	"a waiter loses its leader",
	"a window of timestamps runs out",
	"an export ends: budget",
	"an export ends: lease",
	"an export ends: released",
	"an export of a named snapshot",
	"an instant is read from a replica",
	"an instant is read from an observer",
	"an observer is dropped",
	"an observer is seeded with history",
	"an observer splits",
	"the export node goes back to an old disk",
	"an orphan turns out to have committed",
	"pins share history",
	"progress releases a range",
	"answer: committed", "answer: condition_failed", "answer: overflow", "answer: conflict", "answer: unavailable", "answer: outcome_unknown",
	"one phase: ok", "one phase: moved", "one phase: wait", "one phase: stale", "one phase: failed", "one phase: repeated",
	"prepare: moved", "prepare: wait", "prepare: die", "prepare: stale", "prepare: failed", "prepare: repeated",
	"decide: moved", "decide: wait", "decide: failed", "decide: repeated",
	"findings: ok",
	"look: ok", "look: moved", "look: wait", "look: stale", "a read undoes a write", "a read bars a one-phase write",
	"commit: moved", "commit: waits",
	"abort: moved",
	"arm: moved", "arm: refused",
	"seal: moved", "seal: waits", "seal: refused",
	"split: moved", "split: refused",
}

func TestSimulation(t *testing.T) {
	quick.SkipUnlessLong(t)
	simulate(t, Run, rare)
}

func TestWideRows(t *testing.T) {
	quick.SkipUnlessLong(t)
	simulate(t, RunWide, []string{"an instant is read beside cold cells", "a split carries history", "an observer is seeded with history", "pins share history"})
}

func TestRetiring(t *testing.T) {
	quick.SkipUnlessLong(t)
	simulate(t, RunRetiring, []string{"freeze: ok", "freeze: refused", "freeze: moved", "neighbours are retired together", "a successor inherits pieces"})
}

func simulate(t *testing.T, run func(uint64, io.Writer) (Result, error), rare []string) {
	if *seed != 0 {
		if _, err := run(*seed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	var (
		next    atomic.Uint64
		workers sync.WaitGroup
		mu      sync.Mutex
		marks   = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for s := next.Add(1); s <= *seeds; s = next.Add(1) {
				result, err := run(s, nil)
				if err != nil {
					t.Errorf("seed %d: %v\nreplay it with: go test ./internal/rigs/sim -run %s -seed %d", s, err, t.Name(), s)
				}
				mu.Lock()
				for what, count := range result.Marks {
					marks[what] += count
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()

	for _, what := range slices.Sorted(maps.Keys(marks)) {
		t.Logf("%9d  %s", marks[what], what)
	}
	for _, what := range rare {
		if marks[what] == 0 {
			t.Errorf("no seed reached %q", what)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for s := range uint64(2) {
		first, _ := Run(s, nil)
		again, _ := Run(s, nil)
		if first.Digest != again.Digest || !maps.Equal(first.Marks, again.Marks) {
			t.Errorf("seed %d ran in two ways", s)
		}
	}
}

package e2e

import (
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The paused node stands for a dead machine. This test has the real tmpfs, and package doublefaults has the other stories.
func TestAMarkerOutlastsACrashButNotARestoredFolder(t *testing.T) {
	needLongTests(t)
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has markers")
	}
	t.Parallel()
	r := newRig(t, 3)
	dead, crashing, image := r.Nodes()[0], r.Nodes()[1], t.TempDir()
	successions := func() int { return strings.Count(readText(t, crashing.Log), "this process succeeds the last") }
	r.awaitWhole()
	time.Sleep(2 * time.Second) // for the marker to have every confirmation
	noError(t, dead.Pause())
	crashing.Kill()
	noError(t, errors.Join(faults.CopyFolder(image, crashing.Dir), crashing.Start()))
	r.insist(crashing, "POST", "/v1/txn", addToAll()).is(200)
	must.Equal(t, "the successions after a crash", successions(), 1)

	crashing.Kill()
	noError(t, errors.Join(faults.Restore(crashing.Dir, image), dead.Resume()))
	startNodes(t, crashing)
	r.holdsBalances(2)
	must.Equal(t, "the successions once the folder is restored", successions(), 1)
}

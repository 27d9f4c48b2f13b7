package store

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// Pebble caches sums on the nodes of its tree of files. An estimate can copy a node's list of them while the compaction picker fills one in.
// Only the race detector shows that, so this runs a test that estimates during compactions under it.
func TestAnEstimateDoesNotRaceWithCompactions(t *testing.T) {
	if os.Getenv("TIDEMARK_RACE_TEST") == "" {
		t.Skip("set TIDEMARK_RACE_TEST=1 to run it; it needs a C compiler")
	}
	known.Sometimes(t, "estimate-race", func() error {
		out, err := exec.CommandContext(t.Context(), "go", "test", "-race", "-count=20", "-run=^TestBucketsThatEndOutOfOrderAreUnlinkedUnread$", ".").CombinedOutput()
		switch {
		case bytes.Contains(out, []byte("DATA RACE")) && bytes.Contains(out, []byte("findAnnotation")):
			return known.Broken("%s", out)
		case err != nil:
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}

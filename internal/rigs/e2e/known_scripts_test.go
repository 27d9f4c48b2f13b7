package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// scripted returns the promise that a script checks on nodes of its own. The script exits with 1 if that is broken, and with 2 if it cannot tell.
func scripted(t *testing.T, name string) func() error {
	const variable = "TIDEMARK_SCRIPT_TESTS"
	if os.Getenv(variable) == "" {
		t.Skipf("set %s=1 to run this, with a hundred ports free from $PORT", variable)
	}
	return func() error {
		script := exec.CommandContext(t.Context(), "python3", "-B", filepath.Join("testdata", "known", name))
		script.Env = append(os.Environ(), "TIDEMARK_BIN="+must.Get(build()))
		output, err := script.CombinedOutput()
		if exit, failed := errors.AsType[*exec.ExitError](err); failed && exit.ExitCode() == 1 {
			return known.Broken("%s", output)
		} else if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
}

func TestAMajorityStartsThoughMostOfItHasNewAddresses(t *testing.T) {
	known.Sometimes(t, "proposal-waits-without-kill", scripted(t, "proposal-waits-without-kill.py"))
}

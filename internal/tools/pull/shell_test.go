package pull

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAShellWithoutPipefailIsNeverUsed(t *testing.T) {
	lax := []string{"/bin/sh", "-c", `echo "Illegal option -o pipefail" >&2; exit 2`}
	missing := []string{filepath.Join(t.TempDir(), "bash")}
	_, err := findStrictShell(t.Context(), [][]string{lax, missing})
	must.Equal(t, "whether it is refused", errors.Is(err, errNoStrictShell), true)

	shell := must.Get(findStrictShell(t.Context(), append([][]string{lax, missing}, shells...)))
	must.Equal(t, "whether a failed filter fails the script", exec.Command(shell[0], append(shell[1:], "-c", "false | true")...).Run() != nil, true)
}

func TestATemporaryFileIsPrivateAndHasNoName(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	for _, create := range []func() (*os.File, error){createUnnamed, createAndUnlink} {
		f := must.Get(create())
		must.Equal(t, "its mode", must.Get(f.Stat()).Mode(), 0o600)
		must.Equal(t, "the names in its folder", len(must.Get(os.ReadDir(dir))), 0)
		must.Equal(t, "closing it", f.Close(), nil)
	}
}

package e2e

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const (
	pullToLake   = "tidemark pull ledger -o $PWD/lake/ --format parquet"
	verifyLake   = "tidemark verify lake/ --public-key key"
	barrier      = "incomplete.parquet"
	secondFolder = "$PWD/lake/.ledger.staged/exchange/table"
)

func needStrace(t *testing.T) {
	if out, err := exec.Command(needTool(t, "strace"), "true").CombinedOutput(); err != nil {
		t.Skipf("strace does not work here: %s", out)
	}
}

// parquetFilesUnder returns the names that DIR/**/*.parquet finds.
func parquetFilesUnder(dir string) (names []string) {
	must.Do(filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(e.Name(), ".parquet") {
			names = append(names, e.Name())
		}
		return err
	}))
	return names
}

func TestAPullThatIsKilledAtAnyStepLeavesOneWholeCopyAndIsCompletedWithNoCluster(t *testing.T) {
	t.Parallel()
	needStrace(t)
	f, first, second := newPullFixture(t, smallParts), t.TempDir(), t.TempDir()
	mustRun(t, f.shell(t, first, pullToLake+"; tidemark public-key > key"))
	f.change(t)
	takeSnapshotOf(t, f.client, "ledger", "tuesday")
	const pull = pullToLake + " --snapshot tuesday"
	mustRun(t, f.shell(t, second, pull))
	older, newer := parquetFilesUnder(first), parquetFilesUnder(second)

	kill := func(call, path string) string { return " -P " + path + " -e inject=" + call + ":signal=KILL" }
	var dirs []string
	for name, c := range map[string]struct {
		faults string
		shown  []string // nil if the folder is to have a barrier
	}{
		"among the links":     {kill("linkat", secondFolder+"/"+newer[1]), older},
		"at the exchange":     {kill("renameat2", secondFolder), older},
		"among the old parts": {kill("unlinkat", secondFolder+"/"+older[1]), newer},
		"at the manifest":     {kill("/^rename", "$PWD/lake/manifest.json.part"), newer},
		"with no hard links":  {" -P " + secondFolder + "/" + newer[0] + " -e inject=linkat:error=EPERM" + kill("/^rename", "$PWD/lake/ledger/"+newer[1]), nil},
	} {
		dir := must.Get(filepath.EvalSymlinks(t.TempDir()))
		noError(t, os.CopyFS(dir, os.DirFS(first)))
		mustRun(t, f.shell(t, dir, "if strace -f -o /dev/null"+c.faults+" "+pull+"; then exit 1; fi; test ! -e lake/manifest.json"))
		shown, found := must.Get(fs.Glob(os.DirFS(dir+"/lake/ledger"), "*")), parquetFilesUnder(dir)
		if c.shown == nil {
			must.Equal(t, name+": the first file", shown[0], barrier)
		} else {
			must.Equal(t, name+": the table's files", shown, c.shown)
		}
		must.Equal(t, name+": the files of lake/*/*.parquet", len(must.Get(filepath.Glob(dir+"/lake/*/*.parquet"))), len(shown))
		must.Equal(t, name+": lake/**/*.parquet is whole or fails", slices.Equal(found, c.shown) || slices.Contains(found, barrier), true)
		dirs = append(dirs, dir)
	}

	f.cluster.Kill()
	for _, dir := range dirs {
		mustRun(t, f.shell(t, dir, "if "+pull+" --retry-for 100ms; then exit 1; fi; "+verifyLake))
		must.Equal(t, "all Parquet files", parquetFilesUnder(dir), newer)
		must.Equal(t, "the copy is the new one", textOfParts(t, dir+"/lake/ledger") == string(f.content()), true)
	}
}

func TestATablesFolderThatCannotMoveIsStillReplacedWhole(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t, smallParts)
	takeSnapshotOf(t, f.client, "ledger", "monday")
	f.change(t)
	const start, whole = "tidemark public-key > key; mkdir -p lake/ledger; ", "; " + verifyLake + `; test -z "$(find lake -name '.*')"; if grep monday lake/manifest.json; then exit 1; fi`
	t.Run("the working directory", func(t *testing.T) {
		mustRun(t, f.shell(t, t.TempDir(), start+pullToLake+" --snapshot monday; (cd lake/ledger; tidemark pull ledger -o ../ --format parquet; ls part-*)"+whole))
	})
	for name, fault := range map[string]string{"no exchange": "-P " + secondFolder + " -e inject=renameat2:error=EINVAL", "no locks": "-e inject=flock:error=ENOLCK"} {
		t.Run(name, func(t *testing.T) {
			needStrace(t)
			mustRun(t, f.shell(t, t.TempDir(), start+pullToLake+" --snapshot monday; strace -f -o calls "+fault+" "+pullToLake+"; grep INJECTED calls"+whole))
		})
	}
	t.Run("a mount point", func(t *testing.T) {
		dir := t.TempDir()
		if out, err := exec.Command("unshare", "-m", "mount", "-t", "tmpfs", "none", dir).CombinedOutput(); err != nil {
			t.Skipf("this user cannot mount: %s", out)
		}
		noError(t, os.WriteFile(dir+"/script", []byte(start+"mount -t tmpfs none lake/ledger; "+pullToLake+" --snapshot monday; "+pullToLake+whole), 0o600))
		mustRun(t, f.shell(t, dir, "unshare -m sh -e script"))
	})
}

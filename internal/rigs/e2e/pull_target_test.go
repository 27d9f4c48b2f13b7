package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// shell returns a script that runs in dir, where it finds tidemark and the table's bytes, as the file "want".
func (f *pullFixture) shell(t *testing.T, dir, script string) *exec.Cmd {
	t.Helper()
	noError(t, os.WriteFile(filepath.Join(dir, "want"), f.content(), 0o644))
	cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
	cmd.Dir, cmd.Env = dir, command(t, f.cluster).Env
	cmd.Env = append(cmd.Env, "PATH="+filepath.Dir(binary(t))+":"+os.Getenv("PATH"))
	return cmd
}

func mustRun(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
}

func TestPullTreatsItsTargetAsCpWould(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	for name, script := range map[string]string{
		"appended to stdout": `echo old > all; tidemark pull ledger -o /dev/stdout --json >> all; { echo old; cat want; } | cmp - all`,
		"amid other output":  `{ echo a; tidemark pull ledger -o /dev/fd/3; echo z; } > all 3>&1; { echo a; cat want; echo z; } | cmp - all`,
		"no such descriptor": `for n in 3 4 5 6 99; do tidemark pull ledger -o /dev/fd/$n 2>&1 | grep -q "not passed"; done`,
		"a link to stdout":   `ln -s /dev/stdout link; echo old > all; tidemark pull ledger -o link >> all; { echo old; cat want; } | cmp - all`,
		"a named pipe":       `mkfifo pipe; tidemark pull ledger -o pipe & cmp pipe want; wait $!; test -p pipe`,
		"the null device":    `tidemark pull ledger -o /dev/null; test -c /dev/null`,
		"a full device":      `if tidemark pull ledger -o /dev/full; then exit 1; fi`,
		"a link":             `echo old > file; ln -s file link; tidemark pull ledger -o link; test -L link; cmp file want`,
		"links to nothing":   `mkdir -p a/b; ln -s a/b b; ln -s ../file b/next; ln -s b/next link; tidemark pull ledger -o link; test -L link; cmp a/file want`,
		"a loop of links":    `ln -s link link; if tidemark pull ledger -o link; then exit 1; fi; test -L link`,
		"a new file":         `umask 027; tidemark pull ledger -o file; ls -l file | grep -q '^-rw-r-----'`,
	} {
		t.Run(name, func(t *testing.T) { mustRun(t, f.shell(t, t.TempDir(), script)) })
	}

	t.Run("as a user with few rights", func(t *testing.T) {
		if os.Getuid() != 0 {
			t.Skip("only root can make another user's files")
		}
		const nobody = 65534
		dir, err := os.MkdirTemp("", "rights") // t.TempDir is closed to other users
		noError(t, err)
		t.Cleanup(func() { _ = os.RemoveAll(dir) })
		mustRun(t, f.shell(t, dir, `chmod 755 .; cp "$(command -v tidemark)" .
			mkdir -m 755 closed; mkdir -m 777 open home; mkdir -m 1777 sticky; mkdir -m 733 dropbox
			for dir in closed open sticky; do echo old > $dir/file; chmod 666 $dir/file; done
			echo old > open/readonly; chmod 444 open/readonly
			echo old > open/writeonly; chmod 622 open/writeonly`))
		pulls := f.shell(t, dir, `export XDG_CACHE_HOME=$PWD/home
			for dir in closed open sticky dropbox; do ./tidemark pull ledger -o $dir/file; cmp $dir/file want; done
			for dir in closed sticky; do test ! -O $dir/file; done
			./tidemark pull ledger -o open/writeonly
			if ./tidemark pull ledger -o open/readonly; then exit 1; fi; grep -qx old open/readonly`)
		pulls.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		mustRun(t, pulls)
		mustRun(t, f.shell(t, dir, `cmp open/writeonly want; ! find . -name '*.part*' | grep .`))
	})

	// strace makes flock behave as it does on some shared mounts.
	for name, injected := range map[string]string{"flock is missing": "error=ENOLCK", "flock always succeeds": "retval=0"} {
		t.Run(name, func(t *testing.T) {
			if out, err := exec.Command(needTool(t, "strace"), "true").CombinedOutput(); err != nil {
				t.Skipf("strace does not work here: %s", out)
			}
			dir := t.TempDir()
			pull := "strace -f --seccomp-bpf -o /dev/null -e trace=flock -e inject=flock:" + injected + " tidemark pull ledger -o file --parallel 1 "
			first, said := f.shell(t, dir, pull+"--limit-rate 60kB"), new(bytes.Buffer)
			first.Stderr = said
			noError(t, first.Start())
			await(t, "the first pull to write", func() bool {
				info, err := os.Stat(filepath.Join(dir, "file.part"))
				return err == nil && info.Size() > 0
			})
			mustRun(t, f.shell(t, dir, pull+"--limit-rate 500kB"))
			if err := first.Wait(); err == nil || !strings.Contains(said.String(), "taken over") {
				t.Errorf("the first pull gave %v, and said %q", err, said)
			}
			mustRun(t, f.shell(t, dir, `cmp file want; ! ls file.*`))
		})
	}
}

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Each script ends in a reader that takes any bytes, and commits at the end of its input.
func TestAFailedPullFailsTheReaderBehindAnyFilter(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	const reader = "sh -c 'touch started; cat >copy; touch committed'"
	const thirdReader = "perl -e 'open F, q(<&=3); open S, q(>started); 1 while <F>; open C, q(>committed)'"
	scripts := map[string]string{
		"drops the marker":                          "grep -a '^[0-9]*,' | " + reader,
		"holds all its input":                       "sort | " + reader,
		"dies at the marker":                        "sed '/pull failed/Q' | cat | " + reader,
		"ignores the error":                         `while read -r line; do :; done | ` + reader,
		"starts late":                               "touch started; sleep 1; sed '/pull failed/Q' | " + reader,
		"has an orphan":                             "mkfifo fifo; (" + reader + " <fifo &); sort >fifo",
		"has a pipeline that waits for the failure": "touch started; { cat >/dev/null; echo header; } | { read -r header && cat | " + reader + "; }",
		"follows another pipeline":                  "{ sleep 1; touch started; sleep 1; } | cat; sort | " + reader,
		"writes to another descriptor":              "sort | " + thirdReader + " 3<&0 </dev/null",
		"is substituted for a file":                 `bash -c "` + thirdReader + ` 3< <(exec sort <&4) </dev/null" 4<&0`,
		"has a named pipe":                          "mkfifo fifo; " + reader + " <fifo & sort >fifo; wait $!",
	}
	failures := map[string]func(t *testing.T, pull *os.Process){
		"SIGTERM": func(t *testing.T, pull *os.Process) { noError(t, pull.Signal(syscall.SIGTERM)) },
		"SIGKILL": func(t *testing.T, pull *os.Process) { noError(t, pull.Kill()) },
	}
	// run returns the folder of a command once all of its processes have ended.
	run := func(t *testing.T, script string, fail func(*testing.T, *os.Process)) string {
		pull := command(t, f.cluster, "pull", "ledger", "--format", "csv", "--limit-rate", "20kB", "--exec", script)
		pull.Dir, pull.Stdout, pull.WaitDelay = t.TempDir(), new(bytes.Buffer), 0 // so Wait waits for all that can write there
		pull.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		noError(t, pull.Start())
		await(t, "the command to start", func() bool { _, err := os.Stat(filepath.Join(pull.Dir, "started")); return err == nil })
		fail(t, pull.Process)
		must.Equal(t, "whether the pull succeeded", pull.Wait() == nil, false)
		return pull.Dir
	}
	wantNoCommit := func(t *testing.T, dir string) {
		_, err := os.Stat(filepath.Join(dir, "committed"))
		must.Equal(t, "whether the reader committed", err == nil, false)
	}
	for filter, script := range scripts {
		for how, fail := range failures {
			t.Run(filter+"/"+how, func(t *testing.T) {
				t.Parallel()
				if strings.Contains(script, thirdReader) {
					needTool(t, "perl")
					needTool(t, "bash")
				}
				wantNoCommit(t, run(t, script, fail))
			})
		}
	}

	t.Run("the guard has died before", func(t *testing.T) {
		t.Parallel()
		wantNoCommit(t, run(t, "sort | "+reader, func(t *testing.T, pull *os.Process) {
			guard := guardOf(t, pull.Pid)
			noError(t, syscall.Kill(guard, syscall.SIGKILL))
			await(t, "the guard to end", func() bool { return syscall.Kill(guard, 0) != nil })
			noError(t, pull.Signal(syscall.SIGTERM))
		}))
	})

	// The signal kills the filter, and misses a reader in another session, as under su.
	t.Run("the whole group is signalled", func(t *testing.T) {
		t.Parallel()
		needTool(t, "setsid")
		pipe := filepath.Join(t.TempDir(), "pipe")
		wantNoCommit(t, run(t, "sort | { readlink /proc/self/fd/0 >'"+pipe+"'; exec setsid "+reader+"; }", func(t *testing.T, pull *os.Process) {
			guard, name := must.Get(procfs.NewProc(guardOf(t, pull.Pid))), strings.TrimSpace(readText(t, pipe))
			await(t, "the guard to hold the pipe", func() bool {
				files, _ := guard.FileDescriptorTargets()
				return slices.Contains(files, name)
			})
			noError(t, syscall.Kill(-pull.Pid, syscall.SIGKILL))
		}))
	})

	noCommit := func(dir string) func() error {
		return func() error {
			if _, err := os.Stat(filepath.Join(dir, "committed")); err == nil {
				return known.Broken("the reader committed")
			}
			return nil
		}
	}
	t.Run("the whole group is signalled as a pipeline starts", func(t *testing.T) {
		t.Parallel()
		needTool(t, "setsid")
		known.Sometimes(t, "filter-loses-marker", noCommit(run(t, "sleep 2; sort | setsid "+reader, func(t *testing.T, pull *os.Process) {
			noError(t, syscall.Kill(-pull.Pid, syscall.SIGKILL))
		})))
	})

	// The guard cannot hold a socket open, any more than it can the far end of ssh.
	t.Run("the reader is behind a socket", func(t *testing.T) {
		t.Parallel()
		needTool(t, "perl")
		const sortInto = `perl -MSocket -e 'socketpair(A, B, AF_UNIX, SOCK_STREAM, 0); if (fork) { open STDOUT, ">&A"; exec "sort" } open STDIN, "<&B"; exec @ARGV' `
		known.Bug(t, "filter-loses-marker", noCommit(run(t, sortInto+reader, failures["SIGTERM"])))
	})

	t.Run("a script that captures output can clean up", func(t *testing.T) {
		t.Parallel()
		dir := run(t, "out=$(touch started; cat 2>&1 >copy) || touch alert", failures["SIGKILL"])
		_, err := os.Stat(filepath.Join(dir, "alert"))
		noError(t, err)
	})

	t.Run("a script with a here-document can clean up", func(t *testing.T) {
		t.Parallel()
		dir := run(t, "sh <<EOF\nsleep 1; touch started; sleep 2; touch prepared\nEOF\ncat >copy || mv prepared alert", failures["SIGKILL"])
		_, err := os.Stat(filepath.Join(dir, "alert"))
		noError(t, err)
	})

	// dash keeps a program's redirected input open, and so looks like a shell that reads the pipe itself.
	t.Run("a script that redirects a named pipe can clean up", func(t *testing.T) {
		t.Parallel()
		needTool(t, "dash")
		dir := run(t, `exec dash -c "mkfifo fifo; exec 3<&0; sort <&3 >fifo & `+reader+` <fifo || touch alert"`, failures["SIGKILL"])
		wantNoCommit(t, dir)
		known.Bug(t, "guard-kills-shell", func() error {
			if _, err := os.Stat(filepath.Join(dir, "alert")); err != nil {
				return known.Broken("the script did not clean up")
			}
			return nil
		})
	})

	t.Run("the pipes of a pull that succeeds end as usual", func(t *testing.T) {
		t.Parallel()
		out, _ := f.run(t, 0, "pull", "ledger", "--exec", "sleep 1 | cat && cat | cat")
		must.Equal(t, "whether it is the table", out == string(f.content()), true)
	})

	t.Run("a slow reader gets the marker first, and the script can clean up", func(t *testing.T) {
		t.Parallel()
		dir := run(t, "cat | { touch started; sleep 2; cat >copy; false; } || echo failed | cat >alert", failures["SIGKILL"])
		must.Equal(t, "whether the copy has the marker", bytes.Contains(must.Get(os.ReadFile(filepath.Join(dir, "copy"))), []byte("tidemark pull failed")), true)
		must.Equal(t, "the alert", string(must.Get(os.ReadFile(filepath.Join(dir, "alert")))), "failed\n")
	})
}

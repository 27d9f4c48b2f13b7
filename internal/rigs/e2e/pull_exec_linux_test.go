package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestPullExec(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)

	t.Run("the command reads the export", func(t *testing.T) {
		out, _ := f.run(t, 0, "pull", "ledger", "--exec", "cat")
		must.Equal(t, "whether it is the table", out == string(f.content()), true)
	})

	t.Run("both must succeed", func(t *testing.T) {
		for script, why := range map[string]string{
			"cat >/dev/null; exit 7": "the command failed: exit status 7",
			"exit 7":                 "the command failed: exit status 7",
			"head -n 1":              "the command ended before it had read the whole export",
			fmt.Sprintf("head -c %d >/dev/null", len(f.content())-20_000): "the command ended before it had read the whole export",
		} {
			if _, said := f.run(t, 1, "pull", "ledger", "--exec", script); !strings.Contains(said, why) {
				t.Errorf("with %q it said %q", script, said)
			}
		}
	})

	t.Run("without an export the command never runs", func(t *testing.T) {
		out, _ := f.run(t, 1, "pull", "missing", "--exec", "echo ran")
		must.Equal(t, "the output", out, "")
	})

	t.Run("the marker passes through zstd", func(t *testing.T) {
		needTool(t, "zstd")
		dir := t.TempDir()
		has := func(name string) func() bool {
			return func() bool { _, err := os.Stat(filepath.Join(dir, name)); return err == nil }
		}
		pull := command(t, f.cluster, "pull", "ledger", "--zstd", "--limit-rate", "20kB", "--exec", "zstd -dc | cat >copy; touch ended")
		pull.Dir = dir
		noError(t, pull.Start())
		await(t, "the command to start", has("copy"))
		noError(t, pull.Process.Kill())
		_ = pull.Wait()
		await(t, "the command to end", has("ended"))
		must.Equal(t, "whether the text has the marker", bytes.Contains(must.Get(os.ReadFile(filepath.Join(dir, "copy"))), []byte("tidemark pull failed")), true)
	})

	// cat accepts any bytes, so only a read error can fail it.
	for name, withGuard := range map[string]bool{"pull is killed": false, "pull and its guard are killed": true} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			pull := command(t, f.cluster, "pull", "ledger", "--limit-rate", "20kB", "--exec", "cat >copy; echo $? >new; mv new status")
			pull.Dir = dir
			noError(t, pull.Start())
			await(t, "the command to start", func() bool { _, err := os.Stat(filepath.Join(dir, "copy")); return err == nil })
			if withGuard {
				noError(t, syscall.Kill(guardOf(t, pull.Process.Pid), syscall.SIGKILL))
			}
			noError(t, pull.Process.Kill())
			_ = pull.Wait()
			var status []byte
			await(t, "the command to end", func() (ended bool) {
				status, _ = os.ReadFile(filepath.Join(dir, "status"))
				return len(status) > 0
			})
			must.Equal(t, "the exit code of cat", string(status), "1\n")
			marked := bytes.Contains(must.Get(os.ReadFile(filepath.Join(dir, "copy"))), []byte("tidemark pull failed"))
			must.Equal(t, "whether the stream has the marker", marked, !withGuard)
		})
	}
}

// guardOf finds the child of a pull that leads a process group of its own.
func guardOf(t *testing.T, pull int) int {
	for _, p := range must.Get(procfs.AllProcs()) {
		if stat, err := p.Stat(); err == nil && stat.PPID == pull && stat.PGRP == p.PID {
			return p.PID
		}
	}
	t.Fatal("the pull has no guard")
	return 0
}

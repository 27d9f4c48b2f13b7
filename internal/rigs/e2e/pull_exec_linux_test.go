package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func keepsAccessTimes(t *testing.T) bool {
	var mount unix.Statfs_t
	noError(t, unix.Statfs(os.TempDir(), &mount))
	return mount.Flags&unix.ST_NOATIME == 0
}

func TestPullExec(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)

	t.Run("the command reads the export", func(t *testing.T) {
		for _, script := range []string{"cat", "cat | cat", "cat /dev/stdin", "false || cat"} {
			out, _ := f.run(t, 0, "pull", "ledger", "--exec", script)
			must.Equal(t, "whether "+script+" prints the table", out == string(f.content()), true)
		}
	})

	t.Run("it may map its input, as polars does", func(t *testing.T) {
		python, err := exec.LookPath("python3")
		if err != nil || !keepsAccessTimes(t) {
			t.Skip("it needs python3, and a file system that keeps access times")
		}
		out, _ := f.run(t, 0, "pull", "ledger", "--exec", python+` -c 'import mmap, sys; sys.stdout.buffer.write(mmap.mmap(0, 0, prot=mmap.PROT_READ))'`)
		must.Equal(t, "whether it prints the table", out == string(f.content()), true)
	})

	t.Run("it reads each container", func(t *testing.T) {
		for _, flags := range [][]string{{"--zstd"}, {"--format", "parquet"}} {
			want, _ := f.run(t, 0, append([]string{"pull", "ledger", "-o", "-", "--json"}, flags...)...)
			copied := filepath.Join(t.TempDir(), "copy")
			f.run(t, 0, append([]string{"pull", "ledger", "--exec", "cat >" + copied}, flags...)...)
			must.Equal(t, "how it begins", readText(t, copied)[:4], want[:4])
			last := must.Get(f.client.Deliveries(t.Context(), client.DeliveryFilter{Limit: 1}))[0]
			f.run(t, 0, "verify", copied, "--export", last.Export)
		}
	})

	t.Run("every stage must succeed", func(t *testing.T) {
		const failed, early = "the command failed: exit status 7", "the command ended before it had read the whole export"
		for script, why := range map[string]string{
			"cat >/dev/null; exit 7": failed,
			"exit 7":                 failed,
			"(cat; exit 7) | cat >/dev/null && echo published":       failed,
			"cat | (cat; exit 7) | cat >/dev/null; echo published":   failed,
			"(exit 7); cat >/dev/null; echo published":               failed,
			"rows=$( (cat; exit 7) | wc -l; echo 0); echo published": failed,
			"true":                 early,
			"head -n 1 >/dev/null": early,
			fmt.Sprintf("head -c %d >/dev/null", len(f.content())-1): early,
		} {
			if out, said := f.run(t, 1, "pull", "ledger", "--exec", script); out != "" || !strings.Contains(said, why) {
				t.Errorf("with %q it printed %q, and said %q", script, out, said)
			}
			last := must.Get(f.client.Deliveries(t.Context(), client.DeliveryFilter{Limit: 1}))[0]
			must.Equal(t, "whether the delivery to "+script+" is verified", last.Verified, false)
		}
	})

	t.Run("without an export the command never runs", func(t *testing.T) {
		out, _ := f.run(t, 1, "pull", "missing", "--exec", "echo ran")
		must.Equal(t, "the output", out, "")
	})

	// start begins a pull whose working and temporary files are all in its folder. Waiting for it waits for every program of its command too.
	start := func(t *testing.T, script string, flags ...string) *exec.Cmd {
		pull := command(t, f.cluster, append([]string{"pull", "ledger", "--exec", script}, flags...)...)
		pull.Dir, pull.Stdout, pull.WaitDelay = t.TempDir(), new(bytes.Buffer), 0
		pull.Env = append(pull.Env, "TMPDIR="+pull.Dir)
		noError(t, pull.Start())
		return pull
	}

	for name, fail := range map[string]func(pull *os.Process, export string) error{
		"pull is stopped": func(pull *os.Process, _ string) error { return pull.Signal(syscall.SIGTERM) },
		"pull is killed":  func(pull *os.Process, _ string) error { return pull.Kill() },
		"the export ends": func(_ *os.Process, export string) error { return f.client.DeleteExport(t.Context(), export) },
	} {
		t.Run("nothing runs or is left if "+name+" midway", func(t *testing.T) {
			earlier := must.Get(f.client.Deliveries(t.Context(), client.DeliveryFilter{}))
			pull := start(t, "touch started; cat >copy", "--limit-rate", "20kB", "--parallel", "1")
			var all []client.Delivery
			await(t, "the download to begin", func() bool {
				all = must.Get(f.client.Deliveries(t.Context(), client.DeliveryFilter{}))
				return len(all) > len(earlier) && all[0].SentBytes > 0
			})
			noError(t, fail(pull.Process, all[0].Export))
			must.Equal(t, "whether the pull succeeded", pull.Wait() == nil, false)
			must.Equal(t, "the files in its folder", len(must.Get(os.ReadDir(pull.Dir))), 0)
		})
	}

	t.Run("a command that outlives pull reads the whole table", func(t *testing.T) {
		pull := start(t, "touch started; while [ ! -e killed ]; do sleep 0.05; done; cat | cat")
		await(t, "the command to start", func() bool { _, err := os.Stat(filepath.Join(pull.Dir, "started")); return err == nil })
		noError(t, pull.Process.Kill())
		noError(t, os.WriteFile(filepath.Join(pull.Dir, "killed"), nil, 0o600))
		must.Equal(t, "whether the pull succeeded", pull.Wait() == nil, false)
		must.Equal(t, "whether it is the table", fmt.Sprint(pull.Stdout) == string(f.content()), true)
	})

	t.Run("an interrupted script can clean up", func(t *testing.T) {
		pull := start(t, "trap 'echo cleaned; exit 1' TERM; touch started; while :; do sleep 0.05; done")
		await(t, "the command to start", func() bool { _, err := os.Stat(filepath.Join(pull.Dir, "started")); return err == nil })
		noError(t, pull.Process.Signal(syscall.SIGTERM))
		must.Equal(t, "whether the pull succeeded", pull.Wait() == nil, false)
		must.Equal(t, "the output", fmt.Sprint(pull.Stdout), "cleaned\n")
	})
}

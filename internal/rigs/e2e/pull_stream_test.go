package e2e

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
)

// breakStream returns all that a reader gets from a pull that is broken after its first bytes.
// Until then nothing more is read, so the pull is soon blocked in the middle of a write.
func (f *pullFixture) breakStream(t *testing.T, snapshot string, stop func(pull *exec.Cmd), flags ...string) []byte {
	t.Helper()
	_, err := f.client.CreateSnapshot(t.Context(), client.SnapshotRequest{Name: snapshot, Tables: []string{"ledger"}})
	noError(t, err)
	cmd := command(t, f.cluster, append([]string{"pull", "ledger", "-o", "-", "--parallel", "1", "--snapshot", snapshot}, flags...)...)
	stream, stdout, err := os.Pipe()
	noError(t, err)
	defer stream.Close()
	cmd.Stdout = stdout
	noError(t, cmd.Start())
	noError(t, stdout.Close())

	first := make([]byte, 100)
	_, err = io.ReadFull(stream, first)
	noError(t, err)
	stop(cmd)
	rest, err := io.ReadAll(stream)
	noError(t, err)
	if cmd.ProcessState == nil {
		_ = cmd.Wait()
	}
	if cmd.ProcessState.Success() {
		t.Fatal("the pull succeeded")
	}
	return append(first, rest...)
}

func TestAPullWhoseReaderHasGoneSaysWhyAndLeavesNoExport(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	for flag, why := range map[string]string{"--parallel=1": "broken pipe", "--snapshto=nightly": "unknown flag"} {
		reader, writer, err := os.Pipe()
		noError(t, errors.Join(err, reader.Close()))
		var messages strings.Builder
		cmd := command(t, f.cluster, "pull", "ledger", "-o", "-", flag)
		cmd.Stdout, cmd.Stderr = writer, &messages
		if err := cmd.Run(); cmd.ProcessState.ExitCode() < 1 || !strings.Contains(messages.String(), why) {
			t.Errorf("with %s, it ended with %v, and said %q", flag, err, &messages)
		}
		noError(t, writer.Close())
	}
	await(t, "the export to end", func() bool {
		exports, err := f.client.Exports(t.Context())
		return err == nil && !slices.ContainsFunc(exports, func(e client.Export) bool { return e.State == "active" })
	})
}

func TestAFailedStreamFailsItsReader(t *testing.T) {
	t.Parallel()
	env := append(os.Environ(), startPostgres(t)...)
	for _, tool := range []string{"perl", "jq", "zstd", "python3"} {
		needTool(t, tool)
	}
	f := newPullFixture(t)
	read := func(t *testing.T, reader string, stream []byte) ([]byte, error) {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", reader)
		cmd.Env, cmd.Stdin = env, bytes.NewReader(stream)
		return cmd.CombinedOutput()
	}
	_, err := read(t, "psql -c 'CREATE TABLE ledger (id bigint, memo text)'", nil)
	noError(t, err)
	const psql = `perl -pe 's/^\\\./"$&"/; s/\0/\xff/' | psql -c "COPY ledger FROM STDIN (FORMAT csv, HEADER, ENCODING 'UTF8')"`

	const python = `env -i "$(command -v python3)" -c 'import csv, sys; list(csv.DictReader(sys.stdin))'` // as cron runs it

	signal := func(sig syscall.Signal) func(*testing.T, string, *exec.Cmd) {
		return func(t *testing.T, _ string, pull *exec.Cmd) { noError(t, pull.Process.Signal(sig)) }
	}
	breaks := map[string]func(t *testing.T, snapshot string, pull *exec.Cmd){
		"SIGINT": signal(syscall.SIGINT), "SIGKILL": signal(syscall.SIGKILL),
		"SIGKILL-unread": func(t *testing.T, _ string, pull *exec.Cmd) {
			time.Sleep(time.Second) // for the pipe to fill
			noError(t, pull.Process.Kill())
			_ = pull.Wait()
		},
		"SIGTERM-unread": func(t *testing.T, _ string, pull *exec.Cmd) {
			noError(t, pull.Process.Signal(syscall.SIGTERM))
			_ = pull.Wait() // it must end although nothing reads
		},
		"ended": func(t *testing.T, snapshot string, _ *exec.Cmd) {
			exports, err := f.client.Exports(t.Context())
			noError(t, err)
			export := exports[slices.IndexFunc(exports, func(e client.Export) bool { return e.Snapshot == snapshot })]
			noError(t, f.client.DeleteExport(t.Context(), export.ID))
			for _, url := range f.cluster.URLs() {
				node := newClient(t, f.cluster, client.Config{URLs: []string{url}})
				await(t, "a node to hear of the end", func() bool {
					_, err := node.Pieces(t.Context(), export.ID, 0)
					return err != nil
				})
			}
		},
	}
	for name, tc := range map[string]struct {
		flags   []string
		readers []string
	}{
		"csv":    {[]string{"--format", "csv"}, []string{psql, "psql -c 'COPY ledger FROM STDIN CSV HEADER'", "PGCLIENTENCODING=LATIN1 psql -c 'COPY ledger FROM STDIN CSV HEADER'", python}},
		"ndjson": {nil, []string{"jq empty"}},
		"zstd":   {[]string{"--format", "csv", "--zstd"}, []string{"zstd -t"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			whole, _ := f.run(t, 0, append([]string{"pull", "ledger", "-o", "-"}, tc.flags...)...)
			unauthorized, _ := f.run(t, 1, append([]string{"pull", "ledger", "-o", "-", "--key", "wrong"}, tc.flags...)...)
			unusable, _ := f.run(t, 1, append([]string{"pull", "ledger", "-o", "-", "--ca-file", "moved.pem"}, tc.flags...)...)
			misspelt, _ := f.run(t, 2, append([]string{"pull", "ledger", "--snapshto", "nightly", "-o", "-"}, tc.flags...)...)
			streams := map[string][]byte{"unauthorized": []byte(unauthorized), "unusable": []byte(unusable), "misspelt": []byte(misspelt)}
			for how, stop := range breaks {
				streams[how] = f.breakStream(t, name+how, func(pull *exec.Cmd) { stop(t, name+how, pull) }, tc.flags...)
			}
			for _, reader := range tc.readers {
				if out, err := read(t, reader, []byte(whole)); err != nil {
					t.Errorf("%s refused a whole stream: %v\n%s", reader, err, out)
				}
				for how, stream := range streams {
					if out, err := read(t, reader, stream); err == nil {
						t.Errorf("%s took a stream after %s, which ends %q:\n%s", reader, how, stream[max(0, len(stream)-100):], out)
					}
				}
			}
			if name != "zstd" {
				return
			}
			for how, stream := range streams {
				for _, reader := range []string{strings.TrimSpace(psql), python} {
					if out, err := read(t, "zstd -dc | "+reader, stream); err == nil {
						t.Errorf("%s took the text of a zstd stream after %s:\n%s", reader, how, out)
					}
				}
			}
		})
	}
}

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const (
	// maxKills bounds how often the pull of one copy is killed, so that every copy is finished.
	maxKills = 4
	// commandRate is low enough that most kills come in the middle of a download.
	commandRate = "200KB"
	// exitExpired is the command's exit code when its export has ended.
	exitExpired = 3
)

// pulled is what the pull command prints.
type pulled struct {
	ID          string `json:"export_id"`
	TS          uint64 `json:"snapshot_ts,string"`
	Rows, Bytes int64
	Checksum    string
	ResumedFrom int64 `json:"resumed_from"`
}

// commandPartner takes one copy after another with the pull command, which it keeps killing and starting again. Another does so with sync.
func (w *workload) commandPartner(ctx context.Context, rng *rand.Rand) {
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { w.syncPartner(ctx, rand.New(rand.NewPCG(w.seed, math.MaxUint64))) })
	for sleep(ctx, between(rng, 0, 2*time.Second)) {
		w.copyWithCommand(rng, anyExport(rng))
	}
}

func (w *workload) copyWithCommand(rng *rand.Rand, x history.Export) {
	if err := w.pullWithCommand(rng, x); err != nil {
		w.record.Complain(history.Progress, "the pull command: %v", err)
	}
}

// pullWithCommand makes one copy, and records the file as one fetch of the whole export.
func (w *workload) pullWithCommand(rng *rand.Rand, x history.Export) error {
	path := filepath.Join(w.dir, fmt.Sprintf("pull-%d.%s", w.serial.Add(1), x.Format))
	x.Start, x.Lease, x.Idle = w.record.Now(), longLease, longLease
	var result pulled
	if done, err := w.runAndKill(rng, x.Start, &result, "pull", w.tableName(x.Table), "-o", path); !done {
		return err
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	x.End, x.ID, x.TS, x.Rows, x.Bytes, x.Checksum = w.record.Now(), result.ID, result.TS, result.Rows, result.Bytes, result.Checksum
	f := history.Fetch{
		Call:   history.Call{Span: x.Span, Status: http.StatusOK},
		Export: x.ID, How: history.ByCommand, Bytes: int64(len(file)), CRC: crc32.ChecksumIEEE(file), Whole: true, Until: x.Bytes,
	}
	if result.ResumedFrom > 0 {
		f.How = history.ByResumedCommand
	}
	w.record.Add(history.Event{Export: &x})
	w.record.Add(history.Event{Fetch: &f})
	// The command does not fail if an outage keeps it from deleting its export.
	w.must(w.finish, request{method: http.MethodDelete, path: "/v1/exports/" + x.ID})
	if _, err := os.Stat(path + ".part"); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s.part is left beside a finished copy", path)
	}
	return os.Remove(path)
}

// runAndKill kills a command a few times, and then lets it end, and decodes what it prints. done is false, with no error, if its export has ended.
func (w *workload) runAndKill(rng *rand.Rand, start time.Duration, result any, args ...string) (done bool, _ error) {
	for kills := rng.IntN(maxKills + 1); ; kills-- {
		life := time.Duration(0)
		if kills > 0 {
			life = between(rng, time.Millisecond, 3*time.Second)
		}
		out, err := w.runCommand(args, life)
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == exitExpired {
			w.record.Add(history.Event{CommandExpiry: &history.Call{Span: history.Span{Start: start, End: w.record.Now()}, Message: err.Error()}})
			return false, nil
		} else if err != nil {
			return false, err
		} else if out != nil {
			err = json.Unmarshal(out, result)
			return err == nil, err
		}
	}
}

// runCommand runs one once, and kills it after life unless that is zero. A run that was killed gives neither its output nor an error.
func (w *workload) runCommand(args []string, life time.Duration) ([]byte, error) {
	limits := []string{"--json", "--lease", longLease.String(), "--idle", longLease.String(), "--limit-rate", commandRate}
	cmd := exec.CommandContext(w.finish, w.command, slices.Concat(args, limits)...)
	cmd.Env = append(os.Environ(), "TIDEMARK_URL="+strings.Join(w.shuffledNodes(), ","), "TIDEMARK_KEY="+w.key)
	var out, messages bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &messages
	cmd.SysProcAttr = localcluster.Sheltered()
	runtime.LockOSThread() // the kernel ties a child to the thread that forked it
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	if life > 0 {
		defer time.AfterFunc(life, func() { _ = cmd.Process.Kill() }).Stop() // it may have ended by itself
	}
	switch err := cmd.Wait(); {
	case life > 0 && !cmd.ProcessState.Exited() && w.finish.Err() == nil:
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("%v: %w: %s", args, err, &messages)
	}
	return out.Bytes(), nil
}

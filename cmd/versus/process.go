//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarrytide/tidemark/internal/system/host"
)

// launcher starts programs on the partners' cores, from a thread that lives there. Were they to begin
// on the live load's cores, forty at once would hold it up, and that would pass for the server's latency.
type launcher chan<- func()

func newLauncher(ctx context.Context, cpus host.Cores) (launcher, error) {
	jobs, thread := make(chan func()), make(chan int)
	go func() {
		runtime.LockOSThread()
		thread <- syscall.Gettid()
		for job := range jobs {
			job()
		}
	}()
	return jobs, cpus.ConfineThread(ctx, <-thread)
}

func (l launcher) start(cmd *exec.Cmd) error { return l.do(cmd.Start) }

// do runs a job on the partners' cores.
func (l launcher) do(job func() error) error {
	result := make(chan error)
	l <- func() { result <- job() }
	return <-result
}

// output runs a command, and puts what it complained of into the error. It returns the standard
// output, unless the command has its own.
func output(cmd *exec.Cmd, start func(*exec.Cmd) error) (string, error) {
	var out, complaints strings.Builder
	cmd.Stderr = &complaints
	if cmd.Stdout == nil {
		cmd.Stdout = &out
	}
	err := start(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", filepath.Base(cmd.Path), err, strings.TrimSpace(complaints.String()))
	}
	return out.String(), nil
}

// cpuTime returns what some processes and their children, living or not, have used.
func cpuTime(pids []int) (time.Duration, error) {
	const tick = 10 * time.Millisecond
	all, err := procfs.AllProcs()
	var used time.Duration
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && (slices.Contains(pids, stat.PID) || slices.Contains(pids, stat.PPID)) { // an error means that it has ended
			used += time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tick
		}
	}
	return used, err
}

// once runs a load unless a marker file says that an earlier run finished it.
func once(marker string, load func() error) error {
	if _, err := os.Stat(marker); err == nil {
		return nil
	}
	if err := load(); err != nil {
		return err
	}
	return os.WriteFile(marker, nil, 0o644)
}

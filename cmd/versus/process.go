//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

// confine moves this process, and so those that it starts from now on, to some cores.
func confine(ctx context.Context, cpus string) error {
	_, err := output(exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", cpus, strconv.Itoa(os.Getpid())))
	return err
}

// asPartner returns a command that runs on the partners' cores.
func (cfg *config) asPartner(ctx context.Context, command ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", cfg.partnerCPUs}, command...)...)
}

// output runs a command, and puts what it complained of into the error.
func output(cmd *exec.Cmd) (string, error) {
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(exit.Stderr))
	}
	return string(out), err
}

// cpuTime returns what a process and its children, living or not, have used.
func cpuTime(pid int) (time.Duration, error) {
	const tick = 10 * time.Millisecond
	all, err := procfs.AllProcs()
	var used time.Duration
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && (stat.PID == pid || stat.PPID == pid) { // an error means that it has ended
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

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

package host

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
)

// Cores is a list of cores as Linux's taskset takes it, such as "0-3,8". The empty list leaves a program where it is.
type Cores string

// Command returns a command line that runs another one on the cores.
func (c Cores) Command(args ...string) []string {
	if c == "" {
		return args
	}
	return slices.Concat([]string{"taskset", "--cpu-list", string(c)}, args)
}

// Check reports whether programs can be run on the cores.
func (c Cores) Check(ctx context.Context) error {
	return c.taskset(ctx, "--cpu-list", string(c), "true")
}

// Confine moves this process to the cores, and so also those that it starts from now on.
func (c Cores) Confine(ctx context.Context) error {
	return c.taskset(ctx, "--all-tasks", "--cpu-list", "--pid", string(c), strconv.Itoa(os.Getpid()))
}

// ConfineThread moves one thread to the cores.
func (c Cores) ConfineThread(ctx context.Context, thread int) error {
	return c.taskset(ctx, "--cpu-list", "--pid", string(c), strconv.Itoa(thread))
}

func (c Cores) taskset(ctx context.Context, args ...string) error {
	if c == "" {
		return nil
	}
	if out, err := exec.CommandContext(ctx, "taskset", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("cannot use the cores %q: %w: %s", c, err, strings.TrimSpace(string(out)))
	}
	return nil
}

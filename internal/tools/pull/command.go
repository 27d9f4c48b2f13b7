package pull

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/client"
)

// The death of a pipe's writer looks like the end of the data. So a command starts only once the whole export is verified
// in a file, which is its input. Nothing that then happens to the pull can shorten what it reads.

// Command is a shell script that reads an export.
type Command struct {
	Script         string
	Stdout, Stderr io.Writer
}

// ToCommand pulls into a temporary file, and then runs a command on that. It keeps no state, like [Job.ToWriter].
// It succeeds only if the command has read all of the file, and no stage of it has failed.
func (j Job) ToCommand(ctx context.Context, c Command) (_ Result, err error) {
	shell, err := findStrictShell(ctx, shells)
	if err != nil {
		return Result{}, err
	}
	input, err := createUnnamed()
	if err != nil {
		return Result{}, inputError(err)
	}
	defer input.Close()

	s := j.newStream(input, marker{}) // nobody reads the file after a failure
	export, err := j.createForStream(ctx)
	defer func() { s.end(ctx, export, err) }()
	if err != nil {
		return Result{}, err
	}
	result, err := s.fill(ctx, input, export)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return Result{}, inputError(err)
	} else if err != nil {
		return Result{}, err
	}

	var stored atomic.Bool
	stored.Store(true)
	defer j.keep(ctx, s.latest(export), &stored)() // however long the command takes
	return result, c.run(ctx, shell, input, j.Container)
}

func inputError(err error) error {
	return fmt.Errorf("cannot keep the command's input in %s; set TMPDIR to a folder with room for the whole copy: %w", os.TempDir(), err)
}

// fill writes the whole stream to an empty file.
func (s *stream) fill(ctx context.Context, f *os.File, export client.Export) (Result, error) {
	if s.Container == Plain { // the others' length is not known yet
		if err := checkRoom(f, export.Bytes); err != nil {
			return Result{}, err
		}
	}
	return s.deliver(ctx, f, export, s.open(f))
}

// run gives the command a whole copy, and waits for it.
func (c Command) run(ctx context.Context, shell []string, input *os.File, container Container) error {
	size, err := input.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return err
	}
	opens := watchOpens(input)
	defer opens.close()
	accessed := watchAccess(input)

	if err := c.execute(ctx, shell, input, nil); err != nil {
		return err
	}

	// The command shares the file's offset, so that tells how far it has read. But it tells nothing of one that has opened /dev/stdin,
	// has mapped the file and left the offset alone, or reads Parquet, which starts at the end. Their exit code decides.
	offset, err := input.Seek(0, io.SeekCurrent)
	untold := opens.seen() || offset == 0 && accessed() || offset > 0 && container == Parquet
	if err == nil && offset < size && !untold {
		return errors.New("the command ended before it had read the whole export; if it needs only the size or the end, put 'cat |' before it")
	}
	return err
}

// Prepare finds a shell, and returns a function that runs the command with no input, and with some more variables. That fails if any stage does.
func (c Command) Prepare(ctx context.Context) (run func(ctx context.Context, env []string) error, _ error) {
	shell, err := findStrictShell(ctx, shells)
	return func(ctx context.Context, env []string) error { return c.execute(ctx, shell, nil, env) }, err
}

func (c Command) execute(ctx context.Context, shell []string, input io.Reader, env []string) error {
	process := exec.CommandContext(ctx, shell[0], slices.Concat(shell[1:], []string{"-c", "--", c.Script})...)
	process.Stdin, process.Stdout, process.Stderr, process.Env = input, c.Stdout, c.Stderr, append(os.Environ(), env...)
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	if err := process.Start(); err != nil {
		return fmt.Errorf("the command did not start: %w", err)
	}
	return awaitExit(ctx, process)
}

// watchAccess returns a function that reports whether a file has been read or mapped since. It says no where the file system keeps no access times.
func watchAccess(f *os.File) (accessed func() bool) {
	err := unix.Futimes(int(f.Fd()), []unix.Timeval{{}, unix.NsecToTimeval(time.Now().UnixNano())})
	return func() bool {
		var info unix.Stat_t
		return err == nil && unix.Fstat(int(f.Fd()), &info) == nil && info.Atim.Sec > 0
	}
}

// awaitExit waits only briefly after an interrupt, and never kills a script that is cleaning up.
func awaitExit(ctx context.Context, process *exec.Cmd) error {
	exited := make(chan error, 1)
	go func() { exited <- process.Wait() }()
	select {
	case err := <-exited:
		if err == nil {
			return nil
		} else if ctx.Err() == nil {
			return fmt.Errorf("the command failed: %w", err)
		}
	case <-ctx.Done():
		select {
		case <-exited: //nolint:errcheck // the interrupt says more than how the command took it
		case <-time.After(readerGrace):
		}
	}
	return context.Cause(ctx)
}

// createAndUnlink returns a temporary file that only this user could open, and that has no name any more.
func createAndUnlink() (*os.File, error) {
	f, err := os.CreateTemp("", "tidemark-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

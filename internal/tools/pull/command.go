package pull

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The death of a pipe's writer looks like the end of the data. But when one end of a Unix socket is closed with bytes
// unread, Linux fails the other end's read with ECONNRESET. So a command reads from a socket, and this end leaves one byte
// unread until the whole export has been verified. The kernel closes it however the process ends.

const inputName = "the command's input"

// Command is a shell script that reads an export.
type Command struct {
	Script         string
	Stdout, Stderr io.Writer
}

// ToCommand is [Job.ToWriter] into a command, which it starts only once there is an export.
// It succeeds only if the command has read all of that and exited with 0. It waits for the command, unless it is interrupted.
func (j Job) ToCommand(ctx context.Context, c Command) (_ Result, err error) {
	export, err := j.createForStream(ctx)
	if err != nil {
		if export.ID != "" {
			j.release(ctx, &export, nil)
		}
		return Result{}, err
	}
	ours, theirs, err := socketWithAByteUnread()
	if err != nil {
		j.release(ctx, &export, nil)
		return Result{}, fmt.Errorf("cannot make the command's input: %w", err)
	}
	defer ours.Close()
	s := j.newStream(ours, j.markerBeforeError(ours))
	defer func() { s.end(ctx, export, err) }()
	process := exec.Command("/bin/sh", "-c", c.Script)
	process.Stdin, process.Stdout, process.Stderr = theirs, c.Stdout, c.Stderr
	if err = s.open(ours); err == nil { // first, or a kill in between would leave the marker outside any frame
		err = process.Start()
	}
	_ = theirs.Close() // so that writes fail once the command has gone
	if err != nil {
		return s.deliver(ctx, ours, export, err)
	}
	exited := make(chan error, 1)
	go func() { exited <- process.Wait() }()

	result, err := s.deliver(ctx, ours, export, nil)
	if err == nil {
		err = endWhole(ours)
	}
	if err != nil {
		_ = ours.Close()
	}
	var sent atomic.Bool
	sent.Store(err == nil)
	defer j.keep(ctx, export, &sent)() // however long the command takes
	select {
	case failure := <-exited:
		return result, verdict(err, failure, ours)
	case <-ctx.Done():
	}
	select {
	case <-exited: //nolint:errcheck // the interrupt says more than how the command took it
	case <-time.After(readerGrace):
		_ = process.Process.Signal(syscall.SIGTERM)
	}
	return Result{}, context.Cause(ctx)
}

// verdict takes the errors of the pull and of the command, which has exited.
func verdict(pulled, exited error, ours *os.File) error {
	write, _ := errors.AsType[*fs.PathError](pulled)
	readerLeft := write != nil && write.Path == inputName || pulled == nil && closedUnread(ours)
	switch {
	case pulled != nil && !readerLeft:
		return pulled
	case exited != nil:
		return fmt.Errorf("the command failed: %w", exited)
	case readerLeft:
		return errors.New("the command ended before it had read the whole export")
	}
	return nil
}

// socketWithAByteUnread returns the two ends of a socket, the first of which has one byte to read.
func socketWithAByteUnread() (ours, theirs *os.File, err error) {
	syscall.ForkLock.RLock() // no child may inherit them, and macOS cannot say so in the same call
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err == nil {
		unix.CloseOnExec(fds[0])
		unix.CloseOnExec(fds[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	ours, theirs = os.NewFile(uintptr(fds[0]), inputName), os.NewFile(uintptr(fds[1]), inputName)
	if _, err = theirs.Write([]byte{0}); err == nil {
		err = unix.Shutdown(fds[1], unix.SHUT_WR) // whatever the command wrote there would look like a failure
	}
	if err != nil {
		return nil, nil, errors.Join(err, ours.Close(), theirs.Close())
	}
	return ours, theirs, nil
}

// endWhole lets the reader see an ordinary end.
func endWhole(ours *os.File) error {
	if _, err := ours.Read(make([]byte, 1)); err != nil {
		return err
	}
	if err := unix.Shutdown(int(ours.Fd()), unix.SHUT_WR); !errors.Is(err, syscall.ENOTCONN) { // macOS says that once the reader has gone
		return err
	}
	return nil
}

// closedUnread reports whether the other end was closed with some of the export unread.
func closedUnread(ours *os.File) bool {
	code, err := unix.GetsockoptInt(int(ours.Fd()), unix.SOL_SOCKET, unix.SO_ERROR)
	return err == nil && syscall.Errno(code) == syscall.ECONNRESET
}

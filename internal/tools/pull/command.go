package pull

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The death of a pipe's writer looks like the end of the data. But when one end of a Unix socket is closed with bytes
// unread, Linux fails the other end's read with ECONNRESET. So a command reads from a socket, and this end leaves one byte
// unread until the whole export has been verified. The kernel closes it however the process ends.
// The later programs of a pipeline are the work of commandguard.go.

const inputName = "the command's input"

// gateScript runs its argument once it has read gateLine, so that no command begins before its guard knows of it.
const gateScript, gateLine = `read -r tidemark_gate && [ "$tidemark_gate" = go ] && exec /bin/sh -c "$0"`, "go\n"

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
	s, guard := j.newStream(ours, marker{}), startCommandGuard(ours) // the guard writes the marker, whoever fails
	defer func() { s.end(ctx, export, err) }()
	shell := exec.Command("/bin/sh", "-c", gateScript, c.Script)
	shell.Stdin, shell.Stdout, shell.Stderr = theirs, c.Stdout, c.Stderr
	tag := "TIDEMARK_PULL_ID=" + rand.Text()
	shell.Env = append(os.Environ(), tag)
	err = shell.Start()
	_ = theirs.Close() // so that writes fail once the command has gone
	if err != nil {
		guard.dismiss()
		return Result{}, err
	}
	guard.watch(j.failedInputOf(processOf(shell.Process.Pid), tag))
	exited := make(chan error, 1)
	go func() { exited <- shell.Wait() }()

	first := bytes.NewBufferString(gateLine) // one write, or a kill in between would leave the marker outside any frame
	if err = s.open(first); err == nil {
		_, err = first.WriteTo(ours)
	}
	fail := sync.OnceFunc(guard.fail)
	stop := context.AfterFunc(ctx, fail) // at once, before the guard takes a filter's death for an ordinary end
	result, err := s.deliver(ctx, ours, export, err)
	if !stop() {
		err = context.Cause(ctx)
	}
	if err == nil {
		err = endWhole(ours)
	}
	if err == nil {
		guard.dismiss()
	} else {
		fail()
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
		_ = shell.Process.Signal(syscall.SIGTERM)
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
	err = unix.SetNonblock(fds[0], true) // so that closing it ends a write that waits, which must not follow the guard's
	ours, theirs = os.NewFile(uintptr(fds[0]), inputName), os.NewFile(uintptr(fds[1]), inputName)
	if err == nil {
		_, err = theirs.Write([]byte{0})
	}
	if err == nil {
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

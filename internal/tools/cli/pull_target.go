package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/tools/pull"
)

const stdoutFD, noFD = 1, -1

// target is what pull's -o names.
type target struct {
	path   string
	fd     int  // if it names a descriptor of this process, such as /dev/stdout; otherwise noFD
	stream bool // it is not a file that can be replaced: a descriptor, a named pipe or a device
}

func findTarget(name string) (target, error) {
	if name == "-" {
		return target{path: name, fd: stdoutFD, stream: true}, nil
	}
	info, err := os.Stat(name)
	if strings.HasSuffix(name, "/") || err == nil && info.IsDir() {
		return target{}, usageErrorf("%s is a folder; give -o the name of a file, or end it with a slash to write into the folder", name)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return target{}, err
	}
	for _, link := range pull.Links(name) {
		dir, base := filepath.Split(link)
		if fd, err := strconv.ParseUint(base, 10, 31); err == nil && listsDescriptors(dir) {
			return target{path: name, fd: int(fd), stream: true}, nil
		}
	}
	return target{path: name, fd: noFD, stream: err == nil && !info.Mode().IsRegular()}, nil
}

// listsDescriptors reports whether a folder is /dev/fd, by any name.
func listsDescriptors(dir string) bool {
	folder, err := filepath.EvalSymlinks(dir + ".")
	for _, name := range []string{"/dev/fd", "/proc/self/fd"} {
		if own, ownErr := filepath.EvalSymlinks(name); err == nil && ownErr == nil && folder == own {
			return true
		}
	}
	return false
}

// receive runs a job into the target.
func (t target) receive(ctx context.Context, job pull.Job, stdout io.Writer) (pull.Result, error) {
	if !t.stream {
		return job.ToFile(ctx, t.path)
	}
	signal.Ignore(syscall.SIGPIPE) // a closed pipe becomes an error, and the export is deleted
	if t.fd == stdoutFD {
		return job.ToWriter(ctx, stdout)
	}
	stream, err := t.open(ctx)
	if err != nil {
		return pull.Result{}, err
	}
	result, err := job.ToWriter(ctx, stream)
	if err != nil {
		return result, err // a write may still be blocked, and would block Close
	}
	return result, stream.Close()
}

// open shares a descriptor, since opening its file again would lose the shell's >> and its position.
// A named pipe is waited for until it has a reader, or until an interrupt.
func (t target) open(ctx context.Context) (*os.File, error) {
	if t.fd != noFD {
		// Only the descriptors that this process opened for itself are closed on exec.
		if flags, err := unix.FcntlInt(uintptr(t.fd), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
			return nil, fmt.Errorf("cannot write %s: descriptor %d was not passed to tidemark", t.path, t.fd)
		}
		fd, err := syscall.Dup(t.fd)
		if err != nil {
			return nil, fmt.Errorf("cannot write %s: %w", t.path, err)
		}
		return os.NewFile(uintptr(fd), t.path), nil
	}
	var file *os.File
	opened := make(chan error, 1)
	go func() {
		var err error
		file, err = os.OpenFile(t.path, os.O_WRONLY, 0)
		opened <- err
	}()
	select {
	case err := <-opened:
		return file, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

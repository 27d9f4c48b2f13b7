// Package filelock keeps other processes out with a lock on a file, which exists only while it is needed. The holder can lend the lock to its children.
package filelock

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// grace is how long to wait for the lock of a process that has just been killed, which holds it until its last sync returns.
	grace = 2 * time.Second
	// A shell script can name the descriptors up to 9, and would close one by doing so.
	firstInherited = 30
)

// Lock is one that this process holds. The zero value holds nothing.
type Lock struct {
	path string
	file *os.File
	lent bool
}

// Take reports false if another process is known to hold the lock. Where the file cannot be made or locked, nobody is kept out.
func (l *Lock) Take(path string) bool {
	for deadline := time.Now().Add(grace); !l.try(path); time.Sleep(grace / 100) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (l *Lock) try(path string) bool {
	for l.file == nil {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666) // NFS locks only what is open for writing
		if errors.Is(err, fs.ErrPermission) {
			file, err = os.Open(path)
		}
		if err != nil {
			return true
		}
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		held := errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, syscall.EINTR)
		if !held && (err != nil || isAt(file, path)) { // the last holder removes the file, and a lock on a removed file keeps nobody out
			l.path, l.file = path, file
			break
		}
		_ = file.Close() // nothing was written
		if held {
			return false
		}
	}
	return true
}

func isAt(file *os.File, path string) bool {
	held, _ := file.Stat() // without it, they are not the same
	named, _ := os.Stat(path)
	return os.SameFile(held, named)
}

// Lend has the processes that start before end is called hold the lock too, with all that they start, even if this one is killed.
// Unless end is told to take the lock back, they also hold it after Release.
func (l *Lock) Lend() (end func(takeBack bool), _ error) {
	if l.file == nil {
		return func(bool) {}, nil
	}
	stop, err := Bequeath(l.file)
	return func(takeBack bool) {
		stop()
		l.lent = !takeBack
	}, err
}

// Bequeath has the processes that start before stop is called inherit a file or a socket.
func Bequeath(c syscall.Conn) (stop func(), _ error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, err
	}
	var inherited int
	var dupErr error
	err = raw.Control(func(fd uintptr) { inherited, dupErr = unix.FcntlInt(fd, unix.F_DUPFD, firstInherited) })
	return func() { _ = syscall.Close(inherited) }, errors.Join(err, dupErr)
}

// Release gives the lock up. The next holder takes over a file that it leaves.
func (l *Lock) Release() {
	if l.lent {
		_ = l.file.Close() // nothing was written
		l.file, l.lent = nil, false
		l.try(l.path) // to remove the file, if no child is left
	}
	if l.file == nil {
		return
	}
	if isAt(l.file, l.path) {
		_ = os.Remove(l.path)
	}
	_ = syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN) // for children too
	_ = l.file.Close()
	l.file = nil
}

package bootfile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/system/boottime"
)

// keptFor is how long a file stays after its last use.
const keptFor = time.Hour

// Open opens or creates the user's file of some name. It is empty unless this very file was made during this boot.
// Open fails while another process has it.
func Open(name string) (File, error) {
	return openIn(fmt.Sprint("/dev/shm/tidemark-", os.Geteuid()), name, boottime.Boot())
}

func openIn(dir, name, boot string) (File, error) {
	if err := makePrivate(dir); err != nil {
		return nil, err
	}
	f, err := lock(filepath.Join(dir, name), os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := emptyIfForeign(f, boot); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	sweep(dir)
	return file{f}, nil
}

// makePrivate makes a directory in memory that only this user can write, or checks that it is one.
func makePrivate(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var stat unix.Stat_t
	var system unix.Statfs_t
	switch err := errors.Join(unix.Lstat(dir, &stat), unix.Statfs(dir, &system)); {
	case err != nil:
		return fmt.Errorf("inspect %s: %w", dir, err)
	case system.Type != unix.TMPFS_MAGIC:
		return fmt.Errorf("%s is not on a tmpfs", dir)
	case stat.Mode&unix.S_IFMT != unix.S_IFDIR || int(stat.Uid) != os.Geteuid() || stat.Mode&0o022 != 0:
		return fmt.Errorf("%s is not a directory that only this user can write", dir)
	}
	return nil
}

func lock(path string, flag int) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another process has %s: %w", path, err), f.Close())
	}
	return f, nil
}

// A file begins with a hash of the boot and of its own inode and birth. So a copy does not match, nor does one that a container's checkpoint has brought back.
const originLen = sha256.Size

func emptyIfForeign(f *os.File, boot string) error {
	var stat unix.Statx_t
	if err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return os.NewSyscallError("statx", err)
	}
	if boot == "" {
		return errors.New("the machine's boot has no name")
	}
	origin, found := sha256.Sum256(fmt.Append(nil, boot, stat.Dev_major, stat.Dev_minor, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)), make([]byte, originLen)
	if _, err := f.ReadAt(found, 0); err == nil && bytes.Equal(found, origin[:]) {
		return nil
	}
	if err := f.Truncate(0); err != nil {
		return err
	}
	_, err := f.WriteAt(origin[:], 0)
	return err
}

// sweep removes the files that no process has, and that have not been written for a long time. One that it misses costs only a little memory.
func sweep(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || time.Since(info.ModTime()) < keptFor {
			continue
		}
		if f, err := lock(filepath.Join(dir, entry.Name()), 0); err == nil {
			_ = errors.Join(os.Remove(f.Name()), f.Close())
		}
	}
}

// file hides the origin.
type file struct{ f *os.File }

func (f file) ReadAt(p []byte, off int64) (int, error)  { return f.f.ReadAt(p, originLen+off) }
func (f file) WriteAt(p []byte, off int64) (int, error) { return f.f.WriteAt(p, originLen+off) }
func (f file) Close() error                             { return f.f.Close() }

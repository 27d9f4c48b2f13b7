package folder

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

func birthmarkOf(path string) (birthmark, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) { // an old kernel, or a container that forbids the call
		var plain unix.Stat_t
		err = unix.Stat(path, &plain)
		return birthmark{Inode: plain.Ino}, err
	}
	if stat.Mask&unix.STATX_BTIME == 0 {
		return birthmark{Inode: stat.Ino}, err
	}
	return birthmark{stat.Ino, time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()}, err
}

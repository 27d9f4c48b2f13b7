package folder

import (
	"time"

	"golang.org/x/sys/unix"
)

func birthOf(fd uintptr) (b birth) {
	var plain unix.Stat_t
	if unix.Fstat(int(fd), &plain) == nil {
		b.inode = plain.Ino
	}
	var stat unix.Statx_t
	if unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat) == nil && stat.Mask&unix.STATX_BTIME != 0 {
		b.nanos = time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()
	}
	return b
}

package folder

import "golang.org/x/sys/unix"

func birthOf(fd uintptr) birth {
	var stat unix.Stat_t
	if unix.Fstat(int(fd), &stat) != nil {
		return birth{}
	}
	return birth{stat.Ino, stat.Btim.Nano()}
}

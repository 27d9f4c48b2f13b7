package folder

import "golang.org/x/sys/unix"

func birthmarkOf(path string) (birthmark, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return birthmark{stat.Ino, stat.Btim.Nano()}, err
}

package pull

import "golang.org/x/sys/unix"

func isMountPoint(path string) bool {
	var file unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &file) == nil && file.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

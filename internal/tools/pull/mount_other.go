//go:build !linux

package pull

// isMountPoint is false, since only Linux mounts single files.
func isMountPoint(string) bool { return false }

package governor

import (
	"bytes"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// FindFootprint returns the footprint of this process, whose files are in dir.
func FindFootprint(dir string) Footprint {
	var stat unix.Stat_t
	var allowed unix.CPUSet
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id") // containers on one machine have the same
	if err != nil || unix.Stat(dir, &stat) != nil || unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return Footprint{}
	}
	cores := make([]byte, unsafe.Sizeof(allowed))
	for core := range 8 * len(cores) {
		if allowed.IsSet(core) {
			cores[core/8] |= 1 << (core % 8)
		}
	}
	return Footprint{Machine: string(bytes.TrimSpace(boot)), Disk: stat.Dev, Cores: bytes.TrimRight(cores, "\x00")}
}

package boottime

import (
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// read makes a raw call, which is cheaper than [unix.ClockGettime] because the scheduler is not told of it.
func read() time.Duration {
	var now unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(os.NewSyscallError("clock_gettime", errno)) // every kernel that Go supports has this clock
	}
	return time.Duration(now.Nano())
}

func bootID() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	// A container may have its own origin for the clock. A kernel without this file gives it none.
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	return strings.Join(strings.Fields(string(id)+string(offsets)), " ")
}

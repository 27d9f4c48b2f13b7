package boottime

import (
	"os"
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

package boottime

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// read uses a clock that on macOS, unlike on Linux, goes on while the system is asleep.
func read() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now); err != nil {
		panic(os.NewSyscallError("clock_gettime", err)) // every release that Go supports has this clock
	}
	return time.Duration(now.Nano())
}

func bootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid") // it is empty on failure
	return id
}

package wait

import "golang.org/x/sys/unix"

// YieldThread lets the kernel run a thread that it has queued behind this one, although other cores were idle.
func YieldThread() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

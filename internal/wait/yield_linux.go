package wait

import "github.com/quarrytide/tidemark/internal/knob"

import "golang.org/x/sys/unix"

// YieldThread lets the kernel run a thread that it has queued behind this one, although other cores were idle.
func YieldThread() {
	if knob.Get("yield", 1) == 0 {
		return
	}
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
}

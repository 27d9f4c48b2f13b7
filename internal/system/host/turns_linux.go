package host

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// patientSlice is several times the kernel's usual time slice.
const patientSlice = 10 * time.Millisecond

// GiveWay says whether other processes' threads may take a core from this one's as soon as they wake, and not only when its time slice ends.
// From Linux 6.12 on, a thread that asks for a longer slice does that, and keeps its share of the CPU. Earlier kernels ignore the request.
func GiveWay(on bool) {
	threads, _ := os.ReadDir("/proc/self/task") // later threads inherit the slice
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		attr, err := unix.SchedGetAttr(id, 0)
		if err != nil || attr.Policy != unix.SCHED_NORMAL {
			continue
		}
		attr.Runtime = 0
		if on {
			attr.Runtime = uint64(patientSlice)
		}
		_ = unix.SchedSetAttr(id, attr, 0) // a refusal costs only latency
	}
}

package governor

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// machineIdleTime returns the total time for which the cores that this process may run on have had nothing to do.
func machineIdleTime() (idle time.Duration, known bool) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, false
	}
	stat, err := proc.Stat()
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += time.Duration((times.Idle + times.Iowait) * float64(time.Second))
		}
	}
	return idle, err == nil
}

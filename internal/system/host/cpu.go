// Package host measures the machine that this process runs on, and places programs on its cores.
package host

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CPU is the time that all of a machine's cores have spent since it started, in seconds.
type CPU struct {
	Busy, Idle float64
	Stolen     float64 // a virtual machine had work, but its host ran something else
}

// ReadCPU reads the machine's CPU time. It fails on a system without /proc.
func ReadCPU() (CPU, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return CPU{}, err
	}
	stat, err := fs.Stat()
	t := stat.CPUTotal
	return CPU{Busy: t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ, Idle: t.Idle + t.Iowait, Stolen: t.Steal}, err
}

// SharesSince returns the parts of the time since an earlier reading that were busy and stolen. They are NaN if no time has passed.
func (c CPU) SharesSince(earlier CPU) (busy, stolen float64) {
	busy, stolen = c.Busy-earlier.Busy, c.Stolen-earlier.Stolen
	total := busy + stolen + c.Idle - earlier.Idle
	return busy / total, stolen / total
}

// ProcessCPU returns the CPU time that this process has used.
func ProcessCPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// DiskReads returns how many bytes this process has read from disks, and not from the kernel's cache.
func DiskReads() int64 {
	const blockBytes = 512
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return blockBytes * usage.Inblock
}

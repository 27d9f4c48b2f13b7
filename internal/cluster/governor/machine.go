package governor

import (
	"time"

	"github.com/quarrytide/tidemark/internal/system/host"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// Machine is the cores and the timers of the machine that a governor protects.
type Machine interface {
	// ProcessCPU returns the CPU time that the process has used.
	ProcessCPU() time.Duration
	// DiskReads does what [host.DiskReads] does.
	DiskReads() int64
	// IdleTime returns for how long the process's cores have been idle in all, if that is known.
	IdleTime() (time.Duration, bool)
	// CPU returns the times of all of the machine's cores, or zeros if those are not known.
	CPU() host.CPU
	// Footprint returns the footprint of the process, whose files are in dir.
	Footprint(dir string) Footprint
	// GiveWay does what [host.GiveWay] does.
	GiveWay(on bool)
	// NewAlarm returns an alarm, which the caller closes.
	NewAlarm() wait.Alarm
}

// ThisMachine is the [Machine] that the process runs on.
type ThisMachine struct{}

// ProcessCPU implements [Machine].
func (ThisMachine) ProcessCPU() time.Duration { return host.ProcessCPU() }

// DiskReads implements [Machine].
func (ThisMachine) DiskReads() int64 { return host.DiskReads() }

// IdleTime implements [Machine].
func (ThisMachine) IdleTime() (time.Duration, bool) { return machineIdleTime() }

// CPU implements [Machine].
func (ThisMachine) CPU() host.CPU {
	cpu, _ := host.ReadCPU() // zeros without /proc
	return cpu
}

// Footprint implements [Machine].
func (ThisMachine) Footprint(dir string) Footprint { return FindFootprint(dir) }

// GiveWay implements [Machine].
func (ThisMachine) GiveWay(on bool) { host.GiveWay(on) }

// NewAlarm implements [Machine].
func (ThisMachine) NewAlarm() wait.Alarm {
	alarm, _ := wait.NewAlarm() // a late alarm is better than none
	return alarm
}

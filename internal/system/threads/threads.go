// Package threads fits the number of threads that run Go code to a node's waits for its disk.
//
// Go runs as many threads as there are cores, and one that waits for the disk mostly keeps its place among them. A node that reads thousands
// of rows a second from its disk would fall behind while a sixth of its cores were idle. So it is given spare threads.
// Other nodes get none, since the collector would use them to crowd the cores. See journal/spare-threads.md.
package threads

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A read that takes leastDiskWait has not come from the kernel's cache.
	leastDiskWait = 50 * time.Microsecond
	// A period is one of waiting if reads have held one part in waitingPart of the threads.
	waitingPart = 40
	// The spare threads come after so many periods of waiting in a row, and go after so many others. Each change stops the world.
	periodsToAdd, periodsToRemove = 3, 60
	period                        = time.Second
	mostSpare                     = 8
)

var (
	diskWait atomic.Int64 // a duration

	mu    sync.Mutex
	spare int
)

// Cores returns how many cores this process may keep busy. It is GOMAXPROCS without any spare threads.
func Cores() int {
	mu.Lock()
	defer mu.Unlock()
	return runtime.GOMAXPROCS(0) - spare
}

// NoteRead takes the time that one read of a file took.
func NoteRead(took time.Duration) {
	if took >= leastDiskWait {
		diskWait.Add(int64(took))
	}
}

// KeepSpare raises GOMAXPROCS while the process's reads wait for the disk, until ctx ends.
// It leaves alone a figure that the operator has set, and one that follows a CPU quota, which more threads would only use up sooner.
func KeepSpare(ctx context.Context, log *slog.Logger) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	var d demand
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		changed := d.note(time.Duration(diskWait.Swap(0)), Cores())
		if changed {
			count := setSpare(d.wanted)
			log.Info("the node has fitted its threads to its waits for the disk", "threads", count, "cores", Cores())
		}
	}
}

// setSpare returns how many threads there are then.
func setSpare(wanted bool) int {
	mu.Lock()
	defer mu.Unlock()
	cores := runtime.GOMAXPROCS(0) - spare
	switch {
	case wanted && cores == runtime.NumCPU():
		spare = min(cores, mostSpare)
		runtime.GOMAXPROCS(cores + spare)
	case spare > 0:
		spare = 0
		runtime.SetDefaultGOMAXPROCS() // so that it follows a quota again
	}
	return runtime.GOMAXPROCS(0)
}

// demand decides whether spare threads are wanted.
type demand struct {
	wanted  bool
	against int // periods in a row that have spoken for a change
}

// note takes the time that reads have waited in a period, and reports whether the decision has changed.
func (d *demand) note(waited time.Duration, cores int) (changed bool) {
	waiting := waited >= period*time.Duration(cores)/waitingPart
	if waiting == d.wanted {
		d.against = 0
		return false
	}
	d.against++
	if d.wanted && d.against < periodsToRemove || !d.wanted && d.against < periodsToAdd {
		return false
	}
	d.wanted, d.against = waiting, 0
	return true
}

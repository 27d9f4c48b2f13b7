package governor

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm sleeps on a timer that is a file, so that its goroutine is woken the way a request's is:
// by the network poller. Go's own timers take another path, and are up to a millisecond late.
type alarm struct {
	fd   int
	file *os.File // nil if the system would not give us one
}

func newAlarm() alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return alarm{}
	}
	return alarm{fd, os.NewFile(uintptr(fd), "alarm")}
}

func (a alarm) sleep(d time.Duration) {
	if a.file == nil || unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) != nil {
		time.Sleep(d)
		return
	}
	var expirations [8]byte
	_, _ = a.file.Read(expirations[:]) // an early return only makes one sample too low
}

func (a alarm) close() { a.file.Close() }

// yield lets the kernel run a thread that it has queued behind this one, although other cores were idle.
func yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

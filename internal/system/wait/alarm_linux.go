package wait

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm sleeps on a timer that is a file, so that its goroutine is woken the way a request's is:
// by the network poller. Go's own timers take another path, and are up to a millisecond late.
// One goroutine may sleep on it at a time.
type Alarm struct {
	fd   int
	file *os.File
}

// NewAlarm returns an alarm. With an error it returns one that works too, but on Go's timers.
func NewAlarm() (Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return Alarm{}, os.NewSyscallError("timerfd_create", err)
	}
	return Alarm{fd, os.NewFile(uintptr(fd), "alarm")}, nil
}

// Sleep returns after d.
func (a Alarm) Sleep(d time.Duration) {
	// A timer that is set to zero never rings.
	if d <= 0 || a.file == nil || a.ring(d) != nil {
		time.Sleep(d)
	}
}

func (a Alarm) ring(after time.Duration) error {
	raw, err := a.file.SyscallConn()
	if err != nil {
		return err
	}
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
	if err := unix.TimerfdSettime(a.fd, 0, &spec, nil); err != nil {
		return err
	}
	// Setting the timer again clears it, so it need not be read. Unlike a read, these calls do not wake Go's monitor thread: see package rawconn.
	return raw.Read(func(uintptr) bool { return unix.TimerfdGettime(a.fd, &spec) != nil || spec.Value.Nano() == 0 })
}

// Close frees the timer. The alarm must not be used again.
func (a Alarm) Close() { a.file.Close() }
